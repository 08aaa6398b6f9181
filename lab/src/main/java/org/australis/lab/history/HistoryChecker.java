package org.australis.lab.history;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.australis.core.time.Timestamps;

/** Checks a history while it is recorded, and discards the events that it has checked. Thread-safe. */
final class HistoryChecker {
    /** The checks stay this far behind the sources, so that all earlier events and faults have been recorded. */
    private static final long CHECK_DELAY = 3 * Timestamps.SECOND;

    private final History history;
    private final ViolationReporter reporter;
    private final Path eventDirectory;
    private final Map<CheckedQuery, QueryOracle> oracles = new ConcurrentHashMap<>();
    private final List<SubscriberChecker> checkers = new CopyOnWriteArrayList<>();

    HistoryChecker(History history, ViolationReporter reporter, Path outputDirectory) throws IOException {
        this.history = history;
        this.reporter = reporter;
        eventDirectory = Files.createDirectories(outputDirectory.resolve("events"));
    }

    void addSubscriber(SubscriberLog log) {
        QueryOracle oracle =
                oracles.computeIfAbsent(log.getQuery(), query -> new QueryOracle(query, history.getInput()));
        checkers.add(new SubscriberChecker(
                history, oracle, log, eventDirectory.resolve(log.getName() + ".txt"), reporter::reportViolation));
    }

    synchronized void checkNewEvents() {
        long horizon = history.getInput().getBoundary() - Workload.START_TIME - CHECK_DELAY;
        if (horizon > 0) {
            checkers.forEach(checker -> checker.checkUntil(horizon));
        }
    }

    /** Call it once, when the input and all faults have ended. */
    synchronized HistoryReport finishChecks() {
        checkers.parallelStream().forEach(SubscriberChecker::finishChecks);
        return new HistoryReport(history, checkers, reporter);
    }
}
