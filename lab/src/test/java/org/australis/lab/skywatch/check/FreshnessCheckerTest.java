package org.australis.lab.skywatch.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.lab.skywatch.check.SyntheticHistory.QUERY;
import static org.australis.lab.skywatch.check.SyntheticHistory.createResult;
import static org.australis.lab.skywatch.check.SyntheticHistory.toNanos;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.australis.core.time.Timestamps;
import org.australis.lab.skywatch.check.SyntheticHistory.Row;
import org.australis.lab.skywatch.reference.InputView;
import org.australis.lab.skywatch.reference.QueryResult;
import org.australis.protocol.feed.FeedState;
import org.junit.jupiter.api.Test;

/** The query has a bound of 3 s. Region 2 is cut off from 20 s to 40 s, and the subscriber is in region 0. */
class FreshnessCheckerTest {
    private static final Outage OUTAGE = new Outage(
            toNanos(20),
            toNanos(20),
            toNanos(40),
            toNanos(40),
            List.of(List.of(2), List.of(0, 1)),
            false,
            toNanos(0.2));
    private static final Reachability REACHABILITY = Reachability.compute(OUTAGE, QUERY, 0, List.of(List.of(1, 2)));

    private final List<Long> latencyMillis = new ArrayList<>();

    /** Returns a text such as "LATE 7" for each violation, where 7 is the sky cell. */
    private List<String> findViolations(SyntheticHistory events, QueryResult complete, List<RequiredRows> required) {
        List<String> violations = new ArrayList<>();
        new FreshnessChecker(events.history, complete)
                .measureLatencies(required, toNanos(100), new FreshnessChecker.Listener() {
                    @Override
                    public void onAlert(long dueTime, long latency) {
                        latencyMillis.add(latency / Timestamps.MILLISECOND);
                    }

                    @Override
                    public void onStableRow(long dueTime, long latency) {}

                    @Override
                    public void onViolation(Violation violation) {
                        violations.add(violation.kind() + " " + violation.rows().getInts(0)[violation.row()]);
                    }
                });
        return violations;
    }

    private static List<RequiredRows> selectRows(QueryResult complete, QueryResult smallest, QueryResult largest) {
        Map<InputView, QueryResult> results = Map.of(
                InputView.COMPLETE,
                complete,
                REACHABILITY.createSmallestView(),
                smallest,
                REACHABILITY.createLargestViewBeforeHealing(),
                largest);
        return RequiredRows.selectAroundOutage(QUERY, REACHABILITY, toNanos(50), results::get);
    }

    @Test
    void measuresTheFirstReceiptAndFindsLateAndMissingRows() {
        QueryResult complete = createResult(new Row(1, 1), new Row(2, 2), new Row(3, 3), new Row(4, 4));
        SyntheticHistory events = new SyntheticHistory()
                .addStable(1.25, 0, 1, new Row(1, 1))
                .addTentative(5, 1, 3, new Row(2, 2))
                .addUndo(6.5, 1, 3)
                .addStable(6.5, 1, 4, new Row(2, 2), new Row(3, 3));
        assertThat(findViolations(events, complete, RequiredRows.selectAll(complete)))
                .containsExactly("LATE 3", "MISSING 4");
        assertThat(latencyMillis).containsExactly(250L, 3000L, 3500L);
    }

    @Test
    void requiresARowThatExistsOnlyOverTheReachableInput() {
        QueryResult reachable = createResult(new Row(1, 30));
        List<RequiredRows> required = selectRows(createResult(), reachable, reachable);
        assertThat(findViolations(new SyntheticHistory(), createResult(), required))
                .containsExactly("MISSING 1");
        assertThat(findViolations(
                        new SyntheticHistory().addTentative(31, 29, 30, new Row(1, 30)), createResult(), required))
                .isEmpty();
    }

    @Test
    void requiresRowsOfCutOffStreamsOnlyOutsideTheOutage() {
        QueryResult complete =
                createResult(new Row(1, 16.5), new Row(2, 17.5), new Row(3, 30), new Row(4, 49.5), new Row(5, 50.5));
        QueryResult largest = createResult(new Row(1, 16.5), new Row(2, 17.5));
        assertThat(findViolations(new SyntheticHistory(), complete, selectRows(complete, createResult(), largest)))
                .containsExactly("MISSING 1", "MISSING 5");
    }

    @Test
    void requiresRowsOfEveryViewThroughoutTheOutageAndTheCorrection() {
        QueryResult result = createResult(new Row(1, 18), new Row(2, 21), new Row(3, 39), new Row(4, 45));
        assertThat(findViolations(new SyntheticHistory(), result, selectRows(result, result, result)))
                .containsExactly("MISSING 1", "MISSING 2", "MISSING 3", "MISSING 4");
    }

    @Test
    void doesNotRequireARowThatTheBacklogMayRemoveWithinTheBound() {
        QueryResult reachable = createResult(new Row(1, 36.5), new Row(2, 37.5));
        assertThat(findViolations(
                        new SyntheticHistory(), createResult(), selectRows(createResult(), reachable, reachable)))
                .containsExactly("MISSING 1");
    }

    @Test
    void comparesValuesOnlyWhereTheViewsAgree() {
        QueryResult smallest = createResult(new Row(1, 50, 8, 25), new Row(2, 50, 8, 25));
        QueryResult largest = createResult(new Row(1, 70, 9, 25), new Row(2, 50, 8, 25));
        SyntheticHistory events =
                new SyntheticHistory().addTentative(26, 24, 25, new Row(1, 60, 9, 25), new Row(2, 60, 9, 25));
        assertThat(findViolations(events, largest, selectRows(largest, smallest, largest)))
                .containsExactly("INEXACT 2");
    }

    @Test
    void derivesTheReachableRegionsFromThePlacement() {
        assertThat(REACHABILITY.unreachableRegions()).containsExactly(2);
        assertThat(REACHABILITY.createSmallestView())
                .isEqualTo(new InputView(List.of(2), Timestamps.BEGINNING, toNanos(40.2)));
        assertThat(Reachability.compute(OUTAGE, QUERY, 2, List.of(List.of(1, 2)))
                        .unreachableRegions())
                .containsExactly(0, 1);
        List<List<Integer>> brokenChain = List.of(List.of(1, 2), List.of(0, 1));
        assertThat(Reachability.compute(OUTAGE, QUERY, 2, brokenChain))
                .isEqualTo(new Reachability(OUTAGE, QUERY, List.of(0, 1), false));
        assertThat(Reachability.compute(OUTAGE, QUERY.disableFallback(), 2, brokenChain)
                        .unreachableRegions())
                .containsExactly(0, 1, 2);
    }

    @Test
    void requiresTheRowsOfTheOwnRegionWithoutAChainFromFiveSecondsAfterTheCut() {
        Reachability reachability = Reachability.compute(OUTAGE, QUERY, 2, List.of(List.of(0, 1)));
        QueryResult local = createResult(new Row(1, 20.5), new Row(2, 30), new Row(3, 41));
        List<RequiredRows> required = RequiredRows.selectAroundOutage(
                QUERY,
                reachability,
                toNanos(50),
                view -> view.equals(reachability.createSmallestView()) ? createResult() : local);

        assertThat(findViolations(new SyntheticHistory().addStatus(23, FeedState.STALLED), local, required))
                .containsExactly("MISSING 1", "MISSING 2", "MISSING 3");
        assertThat(findViolations(
                        new SyntheticHistory()
                                .addTentative(24.9, 20, 24, new Row(1, 20.5))
                                .addTentative(33.1, 24, 33, new Row(2, 30))
                                .addTentative(42, 33, 42, new Row(3, 41)),
                        local,
                        required))
                .containsExactly("LATE 2");
        assertThat(findViolations(new SyntheticHistory().addTentative(25.1, 20, 24, new Row(1, 20.5)), local, required))
                .contains("LATE 1");
    }

    @Test
    void measuresPrecisionAndRecallOverTentativeSpans() {
        Row[] stableRows = {new Row(1, 1), new Row(2, 2), new Row(3, 2), new Row(4, 2)};
        SyntheticHistory events = new SyntheticHistory().addTentative(3, 1, 2, new Row(2, 5, 5, 2), new Row(9, 2));
        assertThat(new FreshnessChecker(events.history, createResult(stableRows)).measureAccuracy())
                .isEqualTo(new TentativeAccuracy(2, 3, 1));
    }

    @Test
    void findsRecoveryOnlyWhenTheOutputIsStableAndCurrent() {
        SyntheticHistory events = new SyntheticHistory()
                .addStable(20, 0, 20)
                .addStatus(22, FeedState.STALLED)
                .addStatus(30, FeedState.TENTATIVE)
                .addTentative(44, 20, 44)
                .addUndo(44, 20, 43)
                .addStable(44, 20, 43)
                .addUndo(48, 43, 44)
                .addStable(48, 43, 44)
                .addStable(49, 44, 48);
        StateHistory states = new StateHistory(events.history.listReceipts());
        assertThat(events.history.findRecoveryTime(toNanos(40))).isEqualTo(toNanos(49));
        assertThat(states.findStabilizationTime(toNanos(20), toNanos(40))).isEqualTo(toNanos(49));
        assertThat(states.findNotificationTime(toNanos(20))).isEqualTo(toNanos(22));
        assertThat(states.measureStalledNanos(0, toNanos(60))).isEqualTo(toNanos(8));
    }
}
