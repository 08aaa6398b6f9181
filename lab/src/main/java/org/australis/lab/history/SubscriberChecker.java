package org.australis.lab.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Consumes one subscriber's events: it checks and counts them, and writes them to a file without their rows. */
final class SubscriberChecker {
    private final InputLog input;
    private final SubscriberLog log;
    private final Path eventFile;
    private final RecordChecker recordChecker;
    private final Optional<TimingChecker> timingChecker;
    private final Map<Observation.Type, Long> eventCounts = new EnumMap<>(Observation.Type.class);
    private final Map<Observation.Type, Long> rowCounts = new EnumMap<>(Observation.Type.class);

    SubscriberChecker(
            History history,
            QueryOracle oracle,
            SubscriberLog log,
            Path eventFile,
            Consumer<Violation> violationListener) {
        input = history.getInput();
        this.log = log;
        this.eventFile = eventFile;
        recordChecker = new RecordChecker(history.getWorkload(), oracle, log, violationListener);
        timingChecker = Optional.ofNullable(log.getRegion())
                .map(region -> new TimingChecker(history, oracle, log, region, violationListener));
    }

    /** Checks the events before the elapsed time {@code horizon}, as far as the input of their spans is complete. */
    void checkUntil(long horizon) {
        long inputEnd = Workload.truncateToSecond(input.getBoundary());
        long checkedTime = consumeEvents(horizon, inputEnd);
        timingChecker.ifPresent(checker -> checker.checkUntil(checkedTime));
    }

    /** Checks the remaining events, and what must hold at the end of the run. */
    void finishChecks() {
        consumeEvents(Long.MAX_VALUE, Long.MAX_VALUE);
        recordChecker.checkEnd();
        timingChecker.ifPresent(TimingChecker::finishChecks);
    }

    /** Returns the elapsed time before which every event has been consumed. */
    private long consumeEvents(long horizon, long inputEnd) {
        List<String> lines = new ArrayList<>();
        Observation event = log.peekObservation();
        while (event != null && event.elapsed() < horizon && event.to() <= inputEnd) {
            checkEvent(event);
            lines.add(event.toString());
            log.removeObservation();
            event = log.peekObservation();
        }
        try {
            if (!lines.isEmpty()) {
                Files.write(eventFile, lines, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return event == null ? horizon : Math.min(horizon, event.elapsed());
    }

    private void checkEvent(Observation event) {
        recordChecker.checkEvent(event);
        timingChecker.ifPresent(checker -> checker.checkEvent(event));
        eventCounts.merge(event.type(), 1L, Long::sum);
        rowCounts.merge(event.type(), (long) event.rows().size(), Long::sum);
    }

    long countEvents(Observation.Type type) {
        return eventCounts.getOrDefault(type, 0L);
    }

    long countRows(Observation.Type type) {
        return rowCounts.getOrDefault(type, 0L);
    }

    Optional<TimingChecker.Result> getTimingResult() {
        return timingChecker.map(TimingChecker::getResult);
    }
}
