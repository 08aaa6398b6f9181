package org.australis.dataflow.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.core.io.Timeouts;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.dataflow.replay.ReplayRole.Backlog;
import org.australis.dataflow.replay.ReplayRole.State;
import org.junit.jupiter.api.Test;

/** Two replicas whose backlog of ten minutes has just committed. */
class ReplayRoleTest {
    private static final FragmentId FRAGMENT = new FragmentId(1, 0, 0);
    private static final long COMMITTED_FRONTIER = 600 * SECOND;
    private static final long TICK_NANOS = SECOND / 4;

    private final class Replica {
        final String node;
        final ReplayRole role;
        Backlog backlog = Backlog.COMMITTED;
        long frontier;

        Replica(String node) {
            this.node = node;
            role = new ReplayRole(FRAGMENT, node, Timeouts.DEFAULT, 0);
        }

        void updateRole() {
            role.applyProgress(new ReplayRole.Progress(backlog, frontier, COMMITTED_FRONTIER, 0), nowNanos);
        }
    }

    private final List<Replica> replicas = List.of(new Replica("a"), new Replica("b"));
    private final Replica leader;
    private final Replica standby;
    private long nowNanos = 600 * SECOND;
    private boolean isConnected = true;

    ReplayRoleTest() {
        runFor(SECOND / 2, () -> {});
        leader = replicas.stream()
                .filter(replica -> replica.role.getState() == State.REPLAYING)
                .findFirst()
                .orElseThrow();
        standby = replicas.stream()
                .filter(replica -> replica.role.isStandby())
                .findFirst()
                .orElseThrow();
    }

    @Test
    void standbyWaitsWhileTheFrontierOrTheJobsOfItsPeerAdvance() {
        runFor(5 * SECOND, () -> leader.frontier += SECOND);
        assertThat(standby.role.getState()).isEqualTo(State.STANDING_BY);
        runFor(5 * SECOND, leader.role::recordJobProgress);
        assertThat(standby.role.getState()).isEqualTo(State.STANDING_BY);
    }

    @Test
    void standbyTakesOverFromAPeerThatHasNotAdvancedForFourSeconds() {
        runFor(3 * SECOND, () -> {});
        assertThat(standby.role.getState()).isEqualTo(State.STANDING_BY);
        runFor(3 * SECOND / 2, () -> {});
        assertThat(standby.role.getState()).isEqualTo(State.REPLAYING);
    }

    @Test
    void standbyReplacesAPeerThatIsSlowerThanTwiceRealTime() {
        replayFor(25 * SECOND, 1, 10);

        assertThat(standby.role.getState()).isEqualTo(State.REPLAYING);
        assertThat(leader.role.getState()).isEqualTo(State.STANDING_BY);
        replayFor(45 * SECOND, 1, 10);
        assertThat(standby.frontier).isGreaterThan(450 * SECOND);
        assertThat(leader.role.getState()).isEqualTo(State.STANDING_BY);
    }

    @Test
    void fasterOfTwoSlowReplicasKeepsTheReplay() {
        replayFor(50 * SECOND, 1.5, 0.2);

        for (int second = 0; second < 200; second++) {
            replayFor(SECOND, 1.5, 0.2);
            assertThat(leader.role.getState()).isEqualTo(State.REPLAYING);
            assertThat(standby.role.getState()).isEqualTo(State.STANDING_BY);
        }
    }

    @Test
    void equallySlowReplicasChangeRolesOnce() {
        replayFor(25 * SECOND, 1, 1);

        for (int second = 0; second < 200; second++) {
            replayFor(SECOND, 1, 1);
            assertThat(standby.role.getState()).isEqualTo(State.REPLAYING);
            assertThat(leader.role.getState()).isEqualTo(State.STANDING_BY);
        }
    }

    @Test
    void standbyWaitsForAFastPeerAndForOneThatFollowsTheCommits() {
        replayFor(60 * SECOND, 3, 10);
        leader.frontier = COMMITTED_FRONTIER - 20 * SECOND;
        replayFor(60 * SECOND, 0.1, 10);

        assertThat(leader.role.getState()).isEqualTo(State.REPLAYING);
        assertThat(standby.role.getState()).isEqualTo(State.STANDING_BY);
    }

    @Test
    void standbyTakesOverFromASilentPeer() {
        isConnected = false;
        runFor(9 * SECOND / 4, () -> {});
        assertThat(standby.role.getState()).isEqualTo(State.REPLAYING);
    }

    @Test
    void preferredReplicaStandsByForOneThatIsFarAhead() {
        standby.role.endStandby(nowNanos);
        standby.frontier = 300 * SECOND;
        runFor(10 * SECOND, () -> standby.frontier += SECOND);
        assertThat(leader.role.getState()).isEqualTo(State.STANDING_BY);
        assertThat(standby.role.getState()).isEqualTo(State.REPLAYING);
    }

    @Test
    void standbyReplaysWhatFollowsTheCopyOfACurrentPeer() {
        leader.backlog = Backlog.NONE;
        leader.frontier = COMMITTED_FRONTIER;
        runFor(SECOND / 2, () -> {});
        assertThat(standby.role.findInstallableState()).isNotNull();
        standby.role.beginInstallation(nowNanos);
        assertThat(standby.role.findCopySource()).isEqualTo(leader.node);

        standby.frontier = COMMITTED_FRONTIER - 5 * SECOND;
        standby.role.recordInstallation(nowNanos);
        runFor(SECOND, () -> {});
        assertThat(standby.role.getState()).isEqualTo(State.REPLAYING);
    }

    @Test
    void standbyTakesOverFromACurrentPeerThatDeliversNoCopy() {
        leader.backlog = Backlog.NONE;
        leader.frontier = COMMITTED_FRONTIER;
        runFor(SECOND / 2, () -> {});
        standby.role.beginInstallation(nowNanos);
        runFor(5 * SECOND, () -> leader.frontier += TICK_NANOS);
        assertThat(standby.role.getState()).isEqualTo(State.REPLAYING);
    }

    /** A replica advances at its multiple of real time while it replays, and otherwise copies the other's frontier. */
    private void replayFor(long durationNanos, double leaderSpeed, double standbySpeed) {
        runFor(durationNanos, () -> {
            long maxFrontier = Math.max(leader.frontier, standby.frontier);
            for (Replica replica : replicas) {
                long advance = (long) (TICK_NANOS * (replica.equals(leader) ? leaderSpeed : standbySpeed));
                replica.frontier = replica.role.isStandby() ? maxFrontier : replica.frontier + advance;
            }
        });
    }

    private void runFor(long durationNanos, Runnable tickAction) {
        for (long endNanos = nowNanos + durationNanos; nowNanos < endNanos; nowNanos += TICK_NANOS) {
            tickAction.run();
            replicas.forEach(Replica::updateRole);
            for (int index = 0; isConnected && index < replicas.size(); index++) {
                Replica sender = replicas.get(index);
                replicas.get(1 - index).role.recordReport(sender.node, sender.role.createReport(), nowNanos);
            }
        }
    }
}
