package org.australis.dataflow.head;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import org.australis.core.io.Environment;
import org.australis.core.time.TimeGrid;
import org.australis.core.time.Timestamps;
import org.australis.ingest.log.StreamSet;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

/** The stable lane is at time 0, and the foremost lane has read stream 0 but not stream 1 up to 40 s. */
class StepPolicyTest implements LaneInput, LaneSet.Listener {
    private static final long LIVE_FRONTIER = 40 * SECOND;
    private static final long DEADLINE_NANOS = 2 * SECOND;
    private static final StreamSet PRESENT_STREAM = StreamSet.fromIndexes(0);
    private static final StreamSet LATE_STREAM = StreamSet.fromIndexes(1);

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final Environment environment = world.addProcess("node", "region").start();
    private StreamSet unavailableStreams = LATE_STREAM;

    @Test
    void delayedTrailingLaneKeepsItsPriorityWhileNewOutputLacksItsInput() {
        LaneSet lanes = createLanes(60 * SECOND);
        StepPolicy policy = createPolicy(lanes);
        Lane trailingLane = readLateInput(lanes);

        assertThat(policy.findPriority(trailingLane).isBacklog()).isFalse();
        assertThat(policy.mustYield(trailingLane, LIVE_FRONTIER)).isFalse();
        assertThat(policy.findPriority(lanes.getStableLane()).isBacklog()).isTrue();
    }

    @Test
    void trailingLaneYieldsOnceItsInputHasLeftTheLookback() {
        LaneSet lanes = createLanes(5 * SECOND);
        StepPolicy policy = createPolicy(lanes);

        assertThat(policy.mustYield(readLateInput(lanes), LIVE_FRONTIER)).isTrue();
    }

    @Test
    void slowReplayPausesLiveOutputOnlyIfNoConfirmationWouldEndIt() {
        assertThat(isPausedBySlowReplay(60 * SECOND)).isFalse();
        assertThat(isPausedBySlowReplay(Timestamps.END)).isTrue();
    }

    @Test
    void pauseLastsUntilTheStableLaneIsCurrent() {
        LaneSet lanes = createLanes(Timestamps.END);
        StepPolicy policy = createPolicy(lanes);
        runSlowReplay(policy);
        lanes.recordDeadline(PRESENT_STREAM, LIVE_FRONTIER, 60 * SECOND);

        lanes.skipStableOutput(50 * SECOND, 50 * SECOND);
        policy.monitorCatchUp(50 * SECOND, 60 * SECOND, 0, false);
        assertThat(policy.allowsForks()).isFalse();

        lanes.skipStableOutput(60 * SECOND, 60 * SECOND);
        policy.monitorCatchUp(60 * SECOND, 60 * SECOND, 0, false);
        assertThat(policy.allowsForks()).isTrue();
    }

    @Test
    void standbyPausesOnlyABusyLaneBesideASlowPeer() {
        assertThat(isPausedAsStandby(SECOND / 10, 3 * SECOND / 4)).isTrue();
        assertThat(isPausedAsStandby(SECOND / 10, SECOND / 4)).isFalse();
        assertThat(isPausedAsStandby(SECOND, 3 * SECOND / 4)).isFalse();
    }

    @Test
    void trailingLaneYieldsToOverdueInputOfTheForemostLane() {
        LaneSet lanes = createLanes(60 * SECOND);
        StepPolicy policy = createPolicy(lanes);
        Lane trailingLane = readLateInput(lanes);
        lanes.recordDeadline(PRESENT_STREAM, LIVE_FRONTIER, LIVE_FRONTIER + SECOND);

        assertThat(policy.mustYield(trailingLane, LIVE_FRONTIER)).isTrue();
    }

    @Test
    void trailingLaneEndsOnceItCouldOnlyRepeatOutput() {
        LaneSet lanes = createLanes(SECOND);
        unavailableStreams = StreamSet.EMPTY;
        runStep(lanes, lanes.getForemostLane(), 50 * SECOND);
        lanes.recordDeadline(LATE_STREAM, 39 * SECOND, LIVE_FRONTIER);
        assertThat(lanes.tryForkLane(LIVE_FRONTIER, true)).isTrue();
        Lane trailingLane = lanes.getLanes().get(1);

        runStep(lanes, trailingLane, LIVE_FRONTIER);
        runStep(lanes, trailingLane, LIVE_FRONTIER + SECOND / 2);
        assertThat(lanes.getLanes()).contains(trailingLane);

        runStep(lanes, trailingLane, LIVE_FRONTIER + SECOND);
        assertThat(lanes.getLanes()).hasSize(2).doesNotContain(trailingLane);
    }

    /** N2922: an overloaded node evicts the input of a late lane, which causes a fork that continues its output. */
    @Test
    void laneSkipsAfterTheHorizonAlthoughItWasForkedMeanwhile() {
        LaneSet lanes = createLanes(SECOND);
        lanes.recordDeadline(PRESENT_STREAM, LIVE_FRONTIER, 60 * SECOND);
        unavailableStreams = getStreams();
        assertThat(lanes.tryForkLane(10 * SECOND, false)).isTrue();
        assertThat(lanes.getForemostLane().getFrontier()).isEqualTo(LIVE_FRONTIER);

        assertThat(lanes.tryForkLane(16 * SECOND, false)).isTrue();

        assertThat(lanes.getForemostLane().getFrontier()).isEqualTo(60 * SECOND);
    }

    @Test
    void snapshotsOfAFailedLaneEndWhenTheLastTentativeLaneIsPromoted() {
        LaneSet lanes = createLanes(60 * SECOND);
        Lane trailingLane = readLateInput(lanes);
        lanes.discardLane(lanes.getForemostLane());
        assertThat(lanes.getSnapshots()).isNotEmpty();

        lanes.promoteLane(trailingLane);

        assertThat(lanes.getSnapshots()).isEmpty();
    }

    @Override
    public StreamSet getStreams() {
        return StreamSet.uniteSets(PRESENT_STREAM, LATE_STREAM);
    }

    @Override
    public long getStableFrontier() {
        return 0;
    }

    @Override
    public long getLiveFrontier() {
        return LIVE_FRONTIER;
    }

    @Override
    public long getVersionEnd() {
        return Timestamps.END;
    }

    @Override
    public Coverage findCoverage(long from, long limit) {
        return new Coverage(limit, unavailableStreams, unavailableStreams);
    }

    @Override
    public boolean tryFork(Lane parent, Lane child, Fork fork) {
        return true;
    }

    @Override
    public boolean trySnapshot(Lane lane, Lane snapshot) {
        return true;
    }

    @Override
    public void onDiscard(Lane lane) {}

    private boolean isPausedBySlowReplay(long lookback) {
        LaneSet lanes = createLanes(lookback);
        StepPolicy policy = createPolicy(lanes);
        runSlowReplay(policy);
        return policy.mustYield(lanes.getForemostLane(), LIVE_FRONTIER);
    }

    /** In each of 20 seconds, the peer gains {@code gain} on the foremost lane, whose steps take {@code liveStepNanos}. */
    private boolean isPausedAsStandby(long gain, long liveStepNanos) {
        LaneSet lanes = createLanes(Timestamps.END);
        StepPolicy policy = createPolicy(lanes);
        for (int second = 0; second < 20; second++) {
            policy.monitorPeerCatchUp(second * gain, LIVE_FRONTIER, second * liveStepNanos);
            world.runFor(SECOND);
        }
        return policy.mustYield(lanes.getForemostLane(), LIVE_FRONTIER);
    }

    /** The stable lane has input but does not advance for 20 s, while live steps take half a core. */
    private void runSlowReplay(StepPolicy policy) {
        for (int second = 0; second < 20; second++) {
            policy.monitorCatchUp(0, LIVE_FRONTIER, second * SECOND / 2, false);
            world.runFor(SECOND);
        }
    }

    private LaneSet createLanes(long lookback) {
        LaneSet lanes = new LaneSet(this, lookback, 0, 0, this, 0);
        lanes.recordDeadline(PRESENT_STREAM, 0, LIVE_FRONTIER);
        assertThat(lanes.tryForkLane(0, true)).isTrue();
        runStep(lanes, lanes.getForemostLane(), 30 * SECOND);
        runStep(lanes, lanes.getForemostLane(), LIVE_FRONTIER);
        return lanes;
    }

    private StepPolicy createPolicy(LaneSet lanes) {
        long nowNanos = environment.clock().monotonicNanos();
        DeadlineQueue deadlines = new DeadlineQueue(DEADLINE_NANOS);
        deadlines.addLiveSpan(PRESENT_STREAM, LIVE_FRONTIER - SECOND, LIVE_FRONTIER, nowNanos - DEADLINE_NANOS);
        deadlines.reportInput(lanes, nowNanos);
        return new StepPolicy(environment, lanes, deadlines, TimeGrid.FINEST, true);
    }

    /** Returns a lane that has read the late stream, and is 7 s behind the foremost lane. */
    private Lane readLateInput(LaneSet lanes) {
        unavailableStreams = StreamSet.EMPTY;
        lanes.recordDeadline(LATE_STREAM, 32 * SECOND, 33 * SECOND);
        assertThat(lanes.tryForkLane(LIVE_FRONTIER, true)).isTrue();
        Lane lane = lanes.getLanes().get(1);
        runStep(lanes, lane, 33 * SECOND);
        return lane;
    }

    private void runStep(LaneSet lanes, Lane lane, long to) {
        lane.beginStep(new StepPlan(lane.getCursor(), to, unavailableStreams, false, false));
        lanes.recordStep(lane, to, to);
    }
}
