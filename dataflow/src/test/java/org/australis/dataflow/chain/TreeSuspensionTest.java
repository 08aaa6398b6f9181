package org.australis.dataflow.chain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.function.LongUnaryOperator;
import org.australis.core.io.Timeouts;
import org.junit.jupiter.api.Test;

class TreeSuspensionTest {
    private static final LaneTree TREE = new LaneTree(7, new Route(PlanFragment.FIRST, "head", List.of()), true, 0, 0);

    private TreeSuspension suspension = new TreeSuspension(TREE, Timeouts.DEFAULT, 0);
    private long nowNanos;
    private boolean hasSteadyLag;
    private boolean hasExpired;

    @Test
    void treePausesOnlyOnceItsOutputStaysLate() {
        assertThat(runSeconds(10, true, false, LongUnaryOperator.identity())).isFalse();
        assertThat(runSeconds(3, false, false, LongUnaryOperator.identity())).isFalse();
        assertThat(runSeconds(1, false, false, LongUnaryOperator.identity())).isTrue();
    }

    @Test
    void lateTreeResumesWhenAbsentInputStopsTheCorrection() {
        assertThat(runSeconds(5, false, true, LongUnaryOperator.identity())).isTrue();
        assertThat(runSeconds(4, false, true, _ -> 1)).isFalse();
    }

    @Test
    void lateTreeResumesWhenTheCorrectionStopsWithoutAKnownFault() {
        assertThat(runSeconds(10, false, false, _ -> 1)).isTrue();
        assertThat(runSeconds(10, false, false, _ -> 1)).isFalse();
    }

    @Test
    void lateTreeResumesWhenTheCorrectionFollowsALaggingSource() {
        assertThat(runSeconds(20, false, true, LongUnaryOperator.identity())).isTrue();
        hasSteadyLag = true;
        assertThat(runSeconds(1, false, true, LongUnaryOperator.identity())).isFalse();
    }

    @Test
    void pausedTreeExpiresIfTheCorrectionIsSlowerThanRealTime() {
        runSeconds(15, false, false, time -> time / 2);
        assertThat(hasExpired).isFalse();
        runSeconds(1, false, false, time -> time / 2);
        assertThat(hasExpired).isTrue();
    }

    @Test
    void requestedTreeDoesNotExpire() {
        suspension = new TreeSuspension(new LaneTree(TREE.id(), TREE.route(), false, 0, 0), Timeouts.DEFAULT, 0);

        assertThat(runSeconds(100, false, false, time -> time / 2)).isTrue();
        assertThat(hasExpired).isFalse();
    }

    @Test
    void pausedTreeWaitsForACorrectionThatGains() {
        runSeconds(100, false, false, time -> 2 * time);
        assertThat(hasExpired).isFalse();
    }

    @Test
    void lateTreeDoesNotExpireWhileAbsentInputStopsTheCorrection() {
        runSeconds(100, false, true, _ -> 1);
        assertThat(hasExpired).isFalse();
    }

    /** Returns whether the tree is suspended at the end. {@code resultFrontier} is a function of the time. */
    private boolean runSeconds(
            int secondCount, boolean isTimely, boolean lacksInput, LongUnaryOperator resultFrontier) {
        boolean isSuspended = false;
        for (int second = 0; second < secondCount; second++) {
            nowNanos += SECOND;
            List<Long> ids = List.of(TREE.id());
            LaneMessage.Demand demand = new LaneMessage.Demand(
                    ids,
                    isTimely ? ids : List.of(),
                    List.of(),
                    List.of(),
                    false,
                    false,
                    false,
                    resultFrontier.applyAsLong(nowNanos));
            isSuspended = suspension.checkSuspension(
                    demand,
                    new LocalReplica.Condition(Timeliness.BLOCKED, false, true, false, lacksInput, hasSteadyLag),
                    false,
                    nowNanos);
            hasExpired |= suspension.checkExpiry(demand, !isTimely, nowNanos);
        }
        return isSuspended;
    }
}
