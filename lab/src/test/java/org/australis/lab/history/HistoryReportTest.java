package org.australis.lab.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.australis.core.time.Timestamps;
import org.australis.lab.history.Violation.Promise;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A correct history of a split passes, and each deliberate change to it violates the matching promise. */
class HistoryReportTest {
    private static final Workload WORKLOAD = new Workload(7, 400, 3);
    private static final int SECOND_COUNT = 40;
    private static final int TICK_COUNT = 10 * SECOND_COUNT;
    private static final List<InputRow> INPUT = IntStream.range(0, TICK_COUNT)
            .boxed()
            .flatMap(tick -> generateTick(tick).stream())
            .sorted(Comparator.comparingLong(InputRow::time))
            .toList();
    private static final int SPLIT_SECOND = 5;
    private static final int HEAL_SECOND = 15;
    private static final List<Observation.Missing> MISSING =
            List.of(new Observation.Missing("absent", "r02", List.of("2", "3"), ""));

    @TempDir
    Path outputDirectory;

    private final List<String> progressLines = new ArrayList<>();
    private long restartTime = Long.MAX_VALUE;
    private CheckedQuery query = CheckedQuery.TUMBLING;
    private List<Observation> events = createEvents();
    private Fault fault = new Fault(
            FaultKind.SPLIT,
            List.of(),
            List.of("r02"),
            List.of("r01", "r03"),
            SPLIT_SECOND * SECOND,
            HEAL_SECOND * SECOND);

    @ParameterizedTest
    @EnumSource(value = CheckedQuery.class, names = "REGIONAL", mode = EnumSource.Mode.EXCLUDE)
    void correctHistoryPasses(CheckedQuery checkedQuery) {
        query = checkedQuery;
        events = createEvents();
        assertThat(events)
                .anyMatch(event -> event.type() == Observation.Type.TENTATIVE
                        && !event.rows().isEmpty());
        assertThat(findViolations()).isEmpty();
    }

    @Test
    void lostStableRowIsFound() {
        editRows(Observation.Type.STABLE, List::removeLast);
        assertViolation(Promise.STABLE_OUTPUT, "is no row");
    }

    @Test
    void repeatedStableRowIsFound() {
        editRows(Observation.Type.STABLE, rows -> rows.add(rows.getLast()));
        assertViolation(Promise.STABLE_OUTPUT, "expected no row");
    }

    @Test
    void reorderedStableRowsAreFound() {
        editRows(Observation.Type.STABLE, rows -> Collections.swap(rows, 0, 1));
        assertViolation(Promise.STABLE_OUTPUT, "row 0 is");
    }

    @Test
    void skippedStableSpanIsFound() {
        events.remove(2);
        assertViolation(Promise.STABLE_OUTPUT, "the stable frontier is 2.000 s");
    }

    @Test
    void unfinishedOutputIsFound() {
        events.removeLast();
        assertViolation(Promise.STABLE_OUTPUT, "stops at 39.000 s");
    }

    @Test
    void retractedStableSpanIsFound() {
        events.add(3, createSpan(Observation.Type.UNDO, 1, 3 * SECOND, List.of()));
        assertViolation(Promise.STABLE_OUTPUT, "retracts");
    }

    @Test
    void omittedUndoIsFound() {
        events.removeIf(event -> event.type() == Observation.Type.UNDO);
        assertViolation(Promise.UNDO_PROTOCOL, "has not been undone");
    }

    @Test
    void undoWithoutReplacementIsFound() {
        events.add(
                findIndex(Observation.Type.TENTATIVE) + 1,
                createSpan(Observation.Type.UNDO, SPLIT_SECOND, 6 * SECOND, List.of()));
        assertViolation(Promise.UNDO_PROTOCOL, "has not been replaced");
    }

    @ParameterizedTest
    @EnumSource(
            value = CheckedQuery.class,
            names = {"TUMBLING", "SESSIONS", "FRAMES", "PAIRS", "TOTALS"})
    void inventedTentativeRowIsFound(CheckedQuery checkedQuery) {
        query = checkedQuery;
        events = createEvents();
        editRows(Observation.Type.TENTATIVE, rows -> {
            List<Long> values = new ArrayList<>(rows.getFirst().values());
            values.set(2, values.get(2) + 1);
            rows.add(new ResultRow(rows.getFirst().time(), values));
        });
        assertViolation(Promise.TENTATIVE_TRUTH, "no subset");
    }

    @Test
    void repeatedTentativeRowIsFound() {
        editRows(Observation.Type.TENTATIVE, rows -> rows.add(rows.getFirst()));
        assertViolation(Promise.TENTATIVE_TRUTH, "gives 2 of");
    }

    @Test
    void wrongMissingSiteIsFound() {
        List<Observation.Missing> missing = List.of(new Observation.Missing("absent", "r02", List.of("2"), ""));
        events.replaceAll(event -> new Observation(
                event.elapsed(), event.type(), event.from(), event.to(), event.rows(), missing, event.state()));
        assertViolation(Promise.MISSING_INPUT, "it lacks");
    }

    @Test
    void reachableRowThatWaitsForTheCorrectionIsFound() {
        editRows(Observation.Type.TENTATIVE, List::clear);
        assertViolation(Promise.FRESHNESS, "arrived after");
    }

    @Test
    void slowCorrectionIsFound() {
        events.replaceAll(event -> new Observation(
                event.elapsed() + (event.elapsed() > HEAL_SECOND * SECOND ? 15 * SECOND : 0),
                event.type(),
                event.from(),
                event.to(),
                event.rows(),
                event.missing(),
                event.state()));
        assertViolation(Promise.CORRECTION, "not stable within 15.000 s");
        assertViolation(Promise.STATUS, "no event from 15.000 s");
    }

    @Test
    void unreportedSplitIsFound() {
        events.removeIf(event -> event.type() == Observation.Type.TENTATIVE || event.type() == Observation.Type.STATUS);
        assertViolation(Promise.STATUS, "input was cut off");
    }

    @Test
    void tentativeOutputWithoutAFaultIsFound() {
        fault = fault.withSpan(10 * SECOND, fault.end());
        assertViolation(Promise.ISOLATION, "no fault had begun");
    }

    @Test
    void violationIsPrintedWithItsFaultBeforeTheRunEnds() {
        editRows(Observation.Type.TENTATIVE, List::clear);
        findViolations();
        assertThat(progressLines.subList(0, progressLines.indexOf("end of input")))
                .anyMatch(line -> line.contains("FRESHNESS | tumbling_query@r01") && line.contains("SPLIT [r02]"));
    }

    @Test
    void queryMayRecoverBeforeTheLastNodeListens() {
        fault = new Fault(FaultKind.KILL_ALL, List.of("r01-n01"), List.of(), List.of(), fault.start(), 17 * SECOND);
        restartTime = 14 * SECOND;
        events.removeIf(event -> event.elapsed() < restartTime && event.type() == Observation.Type.TENTATIVE);
        events.removeIf(
                event -> event.type() == Observation.Type.UNDO && event.to() < Workload.START_TIME + restartTime);
        for (long elapsed = 6 * SECOND; elapsed < restartTime; elapsed += SECOND) {
            insertStatus("stalled", elapsed);
        }
        insertStatus("tentative", restartTime);
        assertThat(findViolations()).isEmpty();
    }

    @Test
    void tentativeStateWhileEveryNodeIsDownIsFound() {
        fault = new Fault(FaultKind.KILL_ALL, List.of("r01-n01"), List.of(), List.of(), fault.start(), 17 * SECOND);
        restartTime = 14 * SECOND;
        assertViolation(Promise.STATUS, "all input was cut off by KILL_ALL");
    }

    @Test
    void stableStatusWithOldOutputIsFound() {
        fault = new Fault(FaultKind.KILL_ALL, List.of("r01-n01"), List.of(), List.of(), fault.start(), 17 * SECOND);
        insertStatus("stable", 12 * SECOND);
        assertViolation(Promise.STATUS, "input was cut off by KILL_ALL");
        assertViolation(Promise.STATUS, "the stable output stops at 5.000 s");
    }

    @Test
    void stalledStatusWithReachableInputIsFound() {
        insertStatus("stalled", 12 * SECOND);
        assertViolation(Promise.STATUS, "input was reachable");
    }

    @Test
    void tentativeStateAfterTheCorrectionIsFound() {
        insertStatus("tentative", 33 * SECOND);
        assertViolation(Promise.CORRECTION, "was due");
    }

    @Test
    void partialSplitWithoutRelayIsFound() {
        fault = new Fault(
                FaultKind.PARTIAL_SPLIT, List.of(), List.of("r02"), List.of("r01"), fault.start(), fault.end());
        assertViolation(Promise.FRESHNESS, "arrived after");
    }

    @Test
    void rowThatNeverArrivesIsLate() {
        editRows(Observation.Type.STABLE, List::removeFirst);
        assertViolation(Promise.FRESHNESS, "did not arrive");
    }

    @Test
    void sessionLongerThanTheLookbackIsExpectedWhole() {
        InputLog input = new InputLog();
        for (int tick = 0; tick < 100; tick++) {
            input.addTick(List.of(new InputRow(Workload.getTickStart(tick), 0, 0, 1, 7, 0)), 0);
        }
        assertThat(new QueryOracle(CheckedQuery.SESSIONS, input).listExpectedRows(Timestamps.BEGINNING, Timestamps.END))
                .map(expected -> expected.row().values())
                .containsExactly(List.of(7L, 100L, 100L, Workload.START_TIME));
    }

    private static List<InputRow> generateTick(int tick) {
        return IntStream.range(0, WORKLOAD.countSites())
                .boxed()
                .flatMap(site -> WORKLOAD.generateRows(site, tick).stream())
                .toList();
    }

    /** Returns one span per second for a subscriber in r01, which lacks the sites of r02 during the split. */
    private List<Observation> createEvents() {
        List<ExpectedRow> whole = query.evaluateInput(INPUT);
        List<ExpectedRow> partial = query.evaluateInput(INPUT.stream()
                .filter(row -> row.site() / 2 != 1 || row.time() < Workload.START_TIME + SPLIT_SECOND * SECOND)
                .toList());
        List<Observation> result = new ArrayList<>();
        for (int second = 0; second < SECOND_COUNT; second++) {
            long elapsed = (second + 1) * SECOND;
            if (second == HEAL_SECOND) {
                for (int corrected = SPLIT_SECOND; corrected < HEAL_SECOND; corrected++) {
                    result.add(createSpan(Observation.Type.UNDO, corrected, elapsed, List.of()));
                    result.add(createResult(Observation.Type.STABLE, corrected, elapsed, whole));
                }
                result.add(Observation.createNote(elapsed, Observation.Type.STATUS, "stable"));
            }
            boolean isSplit = second >= SPLIT_SECOND && second < HEAL_SECOND;
            result.add(createResult(
                    isSplit ? Observation.Type.TENTATIVE : Observation.Type.STABLE,
                    second,
                    elapsed,
                    isSplit ? partial : whole));
        }
        return result;
    }

    private static Observation createResult(Observation.Type type, int second, long elapsed, List<ExpectedRow> result) {
        Observation span = createSpan(type, second, elapsed, new ArrayList<>());
        Ranges.selectSpan(result, expected -> expected.row().time(), span.from(), span.to())
                .forEach(expected -> span.rows().add(expected.row()));
        return span;
    }

    private static Observation createSpan(Observation.Type type, int second, long elapsed, List<ResultRow> rows) {
        long from = second == 0 ? Timestamps.BEGINNING : Workload.START_TIME + second * SECOND;
        long to = second == SECOND_COUNT - 1 ? Timestamps.END : Workload.START_TIME + (second + 1) * SECOND;
        return new Observation(
                elapsed, type, from, to, rows, type == Observation.Type.TENTATIVE ? MISSING : List.of(), "");
    }

    private void insertStatus(String state, long elapsed) {
        events.add(Observation.createNote(elapsed, Observation.Type.STATUS, state));
        events.sort(Comparator.comparingLong(Observation::elapsed));
    }

    private int findIndex(Observation.Type type) {
        return events.stream().map(Observation::type).toList().indexOf(type);
    }

    private void editRows(Observation.Type type, Consumer<List<ResultRow>> edit) {
        edit.accept(events.get(findIndex(type)).rows());
    }

    /** Records the history tick by tick and checks it after each, as a run does. */
    private List<Violation> findViolations() {
        List<Violation> violations = new ArrayList<>();
        History history = new History(WORKLOAD, 0);
        HistoryChecker checker = createChecker(history, violations);
        SubscriberLog subscriber = new SubscriberLog(query, "r01", "r01");
        checker.addSubscriber(subscriber);
        events.forEach(subscriber::addObservation);
        List<History.Replica> replicas = List.of(
                new History.Replica(query, 0, 0, "r01-n01", "r01"), new History.Replica(query, 0, 0, "r02-n01", "r02"));
        for (int tick = 0; tick < TICK_COUNT; tick++) {
            long elapsed = (tick + 1) * Workload.TICK_DURATION;
            history.getInput().addTick(generateTick(tick), elapsed);
            if (elapsed == fault.start()) {
                history.beginFault(fault, elapsed, replicas);
            } else if (elapsed == restartTime) {
                history.beginRestart(elapsed);
            } else if (elapsed == fault.end()) {
                history.endFault(elapsed);
            }
            checker.checkNewEvents();
        }
        progressLines.add("end of input");
        assertThat(checker.finishChecks().hasPassed()).isEqualTo(violations.isEmpty());
        return violations;
    }

    private HistoryChecker createChecker(History history, List<Violation> violations) {
        try {
            ViolationReporter reporter = new ViolationReporter(
                    history,
                    outputDirectory.resolve("violations.tsv"),
                    violation -> {
                        violations.add(violation);
                        return "";
                    },
                    progressLines::add);
            return new HistoryChecker(history, reporter, outputDirectory);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void assertViolation(Promise promise, String expectedText) {
        assertThat(findViolations())
                .anyMatch(violation ->
                        violation.promise() == promise && violation.evidence().contains(expectedText));
    }
}
