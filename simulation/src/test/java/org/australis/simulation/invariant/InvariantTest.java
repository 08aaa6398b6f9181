package org.australis.simulation.invariant;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.batch.Batch;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.MissingInput;
import org.australis.simulation.Simulation;
import org.australis.simulation.history.ClusterSample;
import org.australis.simulation.history.History;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.history.SubscriberHistory.Receipt;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Row;
import org.australis.simulation.workload.Topology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each invariant must reject a real history after one deliberate change. */
class InvariantTest {
    private static final QuerySpec QUERY = QuerySpec.of(QueryTemplate.TUMBLE, "regions = 'r1,r3'");

    private final History history = runRegionSplit(QUERY);
    private final SubscriberHistory subscriber = history.subscribers().getFirst();
    private final List<Receipt> receipts = subscriber.getReceipts();

    @Test
    void missingStableRowViolatesStableOutput() {
        findFirstWithRows(receipts, QueryEvent.Stable.class).rows().removeFirst();
        assertViolation("StableOutput", "expected");
    }

    @Test
    void missingIngestRowViolatesNoLoss() {
        findFirstWithRows(history.audit().getReceipts(), QueryEvent.Stable.class)
                .rows()
                .removeFirst();
        assertViolation("NoLoss", "the ingest logs");
    }

    @Test
    void missingUndoViolatesCorrection() {
        receipts.removeIf(receipt -> receipt.event() instanceof QueryEvent.Undo);
        assertViolation("Correction", "overlaps");
    }

    @Test
    void slowCorrectionViolatesCorrection() {
        long splitTime = findFirstWithRows(receipts, QueryEvent.Tentative.class).time();
        receipts.replaceAll(receipt -> receipt.time() > splitTime ? delay(receipt, 16 * SECOND) : receipt);
        assertViolation("Correction", "the last fault ended");
    }

    @Test
    void lateTentativeRowViolatesFreshness() {
        receipts.replaceAll(
                receipt -> receipt.event() instanceof QueryEvent.Tentative ? delay(receipt, 3 * SECOND) : receipt);
        assertViolation("Freshness", "was due");
    }

    @Test
    void revisionWithoutTheDeliveredRowsViolatesTentativeReplacement() {
        QueryEvent.Tentative event =
                (QueryEvent.Tentative) findFirstWithRows(receipts.reversed(), QueryEvent.Tentative.class)
                        .event();
        receipts.add(new Receipt(
                receipts.getLast().time(),
                new QueryEvent.Tentative(event.from(), event.to(), Batch.EMPTY, event.missing()),
                List.of()));
        assertViolation("TentativeReplacement", "lacks input");
    }

    @Test
    void rowThatNeverArrivesIsNoLateness() {
        removeTentativeRows();
        assertThat(Invariant.checkAll(history))
                .extracting(Violation::severity)
                .contains(Violation.Severity.MISSING_ROW);
    }

    @Test
    void omittedRowOfSitesThatAreNotNamedViolatesTentativeRows() {
        removeTentativeRows();
        assertViolation("TentativeRows", "omits row");
    }

    @Test
    void reachableFragmentThatIsNamedAsAbsentHidesNoRow() {
        List<MissingInput> label = List.of(MissingInput.ofFragment(MissingInput.Cause.ABSENT, QUERY.name(), 0, 0, 0));
        receipts.replaceAll(receipt -> receipt.event() instanceof QueryEvent.Tentative event
                ? new Receipt(
                        receipt.time(),
                        new QueryEvent.Tentative(event.from(), event.to(), Batch.EMPTY, label),
                        List.of())
                : receipt);
        assertViolation("TentativeRows", "omits row");
    }

    @Test
    void wrongSumOverTheNamedInputViolatesExactLabels() {
        findFirstWithRows(receipts, QueryEvent.Tentative.class)
                .rows()
                .getFirst()
                .values()
                .set(3, 0.125);
        assertViolation("ExactLabels", "the result without");
    }

    @Test
    void stagedQueryNamesExactlyWhatItLacks() {
        Simulation simulation = new Simulation(
                1,
                new Topology(4, 2, 1),
                List.of(QuerySpec.of(QueryTemplate.LONG_FRAME_CHAIN, "placement = 'staged'")));
        List.of("r1", "r2", "r3").forEach(simulation.getNetwork()::isolate);
        simulation.getSource(3).setSilent(true);
        simulation.runFor(20 * SECOND);
        simulation.getNetwork().heal();
        simulation.runFor(20 * SECOND);
        simulation.verify();
    }

    private void removeTentativeRows() {
        receipts.replaceAll(receipt -> receipt.event() instanceof QueryEvent.Tentative event
                ? new Receipt(
                        receipt.time(),
                        new QueryEvent.Tentative(event.from(), event.to(), Batch.EMPTY, event.missing()),
                        List.of())
                : receipt);
    }

    @Test
    void stableStateWithOldOutputViolatesStatus() {
        receipts.replaceAll(
                receipt -> receipt.event() instanceof QueryEvent.Status ? receipt : delay(receipt, 5 * SECOND));
        assertViolation("Status", "the output is behind");
    }

    @Test
    void stallWhileASiteIsReachableViolatesStatus() {
        receipts.replaceAll(receipt -> receipt.event() instanceof QueryEvent.Status status
                        && status.state() == FeedState.TENTATIVE
                ? new Receipt(
                        receipt.time(), new QueryEvent.Status(FeedState.STALLED, status.missing()), receipt.rows())
                : receipt);
        assertViolation("Status", "a site is reachable");
    }

    @Test
    void unknownQueryWithoutAFaultViolatesStatus() {
        subscriber
                .getNotFoundTimes()
                .add(InputData.getTickStart(history.samples().lastKey()));
        assertViolation("Status", "not found");
    }

    @Test
    void tentativeEventBetweenTwoSamplesViolatesCorrection() {
        Receipt tentative = findFirstWithRows(receipts, QueryEvent.Tentative.class);
        long time = InputData.getTickStart(history.samples().lastKey()) - SECOND / 2;
        int index =
                (int) receipts.stream().filter(receipt -> receipt.time() < time).count();
        receipts.add(index, new Receipt(receipts.get(index).time(), tentative.event(), tentative.rows()));
        assertViolation("Correction", "the last fault ended");
    }

    @Test
    void slowCorrectionDuringAnUnrelatedFaultViolatesIsolation() {
        ClusterSample healthy = history.samples().lastEntry().getValue();
        history.samples()
                .replaceAll((_, _) -> new ClusterSample(
                        healthy.activeProcesses(),
                        healthy.liveProcesses(),
                        Set.of(List.of("subscriber-r3", "r2-n1")),
                        healthy.componentIds(),
                        Set.of(),
                        healthy.catalog(),
                        Set.of(),
                        Set.of(),
                        true));
        assertViolation("Isolation", "reads nothing from a failed part");
    }

    @Test
    void missingStatusViolatesStall() {
        receipts.removeIf(receipt -> receipt.event() instanceof QueryEvent.Status);
        assertViolation("Stall", "only part of the input");
    }

    @Test
    void statusThatNamesAnotherSiteViolatesStall() {
        MissingInput otherSite = new MissingInput(MissingInput.Cause.ABSENT, "events", "r3", List.of("2"), "", 0);
        receipts.replaceAll(receipt -> receipt.event() instanceof QueryEvent.Status status
                        && !status.missing().isEmpty()
                ? new Receipt(receipt.time(), new QueryEvent.Status(status.state(), List.of(otherSite)), receipt.rows())
                : receipt);
        assertViolation("Stall", "without source-1");
    }

    @Test
    void doubleCountedTentativeRowViolatesStall() {
        assertDoubleCountIsFound();
    }

    @Test
    void tentativeSessionOfMoreRowsThanTheInputHasIsUnsafe() {
        History sessions = runRegionSplit(QuerySpec.of(QueryTemplate.SESSION, "regions = 'r1,r3'"));
        List<Object> values = findFirstWithRows(
                        sessions.subscribers().getFirst().getReceipts().stream()
                                .filter(receipt -> receipt.event() instanceof QueryEvent.Tentative event
                                        && event.missing().stream()
                                                .anyMatch(input -> input.cause() == MissingInput.Cause.ABSENT))
                                .toList(),
                        QueryEvent.Tentative.class)
                .rows()
                .getFirst()
                .values();
        values.set(values.size() - 1, Long.MAX_VALUE);

        assertThat(Invariant.checkAll(sessions)).extracting(Violation::severity).contains(Violation.Severity.SAFETY);
    }

    private void assertDoubleCountIsFound() {
        List<Object> values = findFirstWithRows(receipts, QueryEvent.Tentative.class)
                .rows()
                .getFirst()
                .values();
        values.set(1, (Long) values.get(1) + 1);
        assertViolation("TentativeRows", "any subset");
    }

    @Test
    void standstillAroundAHungDiskViolatesProgress() {
        ClusterSample healthy = history.samples().lastEntry().getValue();
        history.samples()
                .replaceAll((_, _) -> new ClusterSample(
                        healthy.activeProcesses(),
                        healthy.liveProcesses(),
                        Set.of(),
                        healthy.componentIds(),
                        Set.of(),
                        healthy.catalog(),
                        Set.of("r2-n1"),
                        Set.of(),
                        false));
        assertThat(Invariant.checkAll(history))
                .noneMatch(violation -> violation.invariant().equals("Progress"));
        receipts.replaceAll(receipt -> delay(receipt, 60 * SECOND));
        assertViolation("Progress", "the hung disk of [r2-n1]");
    }

    @ParameterizedTest
    @CsvSource({"55, false", "65, true"})
    void standstillOfOverAMinuteAfterTheLastFaultIsALongStall(int standstillSeconds, boolean isLongStall) {
        long standstillStart = InputData.getTickStart(history.samples().lastKey()) - 2 * SECOND;
        receipts.replaceAll(
                receipt -> receipt.time() > standstillStart ? delay(receipt, standstillSeconds * SECOND) : receipt);
        assertThat(hasLongStall()).isEqualTo(isLongStall);
    }

    /** The split lasts 30 s, so the frontier stands still for that much longer than it does without a fault. */
    @ParameterizedTest
    @CsvSource({"45, false", "65, true"})
    void longStallExcludesTheDurationOfAFault(int delaySeconds, boolean isLongStall) {
        long splitTime = findFirstWithRows(receipts, QueryEvent.Tentative.class).time();
        receipts.replaceAll(receipt -> receipt.time() > splitTime ? delay(receipt, delaySeconds * SECOND) : receipt);
        assertThat(hasLongStall()).isEqualTo(isLongStall);
    }

    @Test
    void standstillOfAReplayIsALongStall() {
        history.replays().getFirst().getReceipts().replaceAll(receipt -> delay(receipt, 65 * SECOND));
        assertThat(hasLongStall()).isTrue();
    }

    private boolean hasLongStall() {
        return Invariant.checkAll(history).stream()
                .anyMatch(violation -> violation.severity() == Violation.Severity.LONG_STALL);
    }

    @Test
    void lateStatusDoesNotHideAnUntrueRow() {
        receipts.removeIf(receipt -> receipt.event() instanceof QueryEvent.Status);
        assertDoubleCountIsFound();
        assertThat(Invariant.checkAll(history))
                .extracting(Violation::severity)
                .startsWith(Violation.Severity.SAFETY)
                .contains(Violation.Severity.FALSE_STABLE)
                .isSorted();
    }

    @Test
    void freshnessRequiresMostRowsOfASplit() {
        Set<Row> tentativeRows = TentativeVersion.listVersions(subscriber).stream()
                .filter(version -> !version.absentInput().isEmpty())
                .flatMap(version -> version.rows().stream())
                .collect(Collectors.toSet());
        assertThat(Freshness.listRequiredRows(history, subscriber).stream().filter(tentativeRows::contains))
                .hasSizeGreaterThan(tentativeRows.size() * 3 / 4);
    }

    private static History runRegionSplit(QuerySpec query) {
        Simulation simulation = new Simulation(1, new Topology(3, 2, 1), List.of(query));
        simulation.getNetwork().isolate("r2");
        simulation.runFor(30 * SECOND);
        return simulation.verify();
    }

    private static Receipt findFirstWithRows(List<Receipt> receipts, Class<? extends QueryEvent> eventType) {
        return receipts.stream()
                .filter(receipt ->
                        eventType.isInstance(receipt.event()) && !receipt.rows().isEmpty())
                .findFirst()
                .orElseThrow();
    }

    private static Receipt delay(Receipt receipt, long delayNanos) {
        return new Receipt(receipt.time() + delayNanos, receipt.event(), receipt.rows());
    }

    private void assertViolation(String invariantName, String expectedText) {
        assertThat(Invariant.checkAll(history))
                .anyMatch(violation -> violation.invariant().equals(invariantName)
                        && violation.description().contains(expectedText));
    }
}
