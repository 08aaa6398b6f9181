package org.australis.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import org.australis.dataflow.RedoRole.Phase;
import org.australis.dataflow.RedoRole.Report;
import org.australis.dataflow.deployment.FragmentId;
import org.junit.jupiter.api.Test;

class RedoRoleTest {
    private static final FragmentId FRAGMENT = new FragmentId(1, 0, 0);

    private final RedoRole role = new RedoRole(0);

    @Test
    void laterReplicaStandsByUnlessItHasSpooledMuchMore() {
        update(0, createReport(1, Phase.BEHIND, 1), createReport(0, Phase.BEHIND, 11));
        assertThat(role.isStandby()).isFalse();
        update(0, createReport(1, Phase.BEHIND, 10), createReport(0, Phase.BEHIND, 11));
        assertThat(role.postponesFetches(true)).isTrue();
    }

    @Test
    void firstOfTwoStandbyReplicasResumes() {
        update(0, new Report(FRAGMENT, 0, Phase.BEHIND, 0, 1, true), new Report(FRAGMENT, 1, Phase.BEHIND, 0, 1, true));
        assertThat(role.isStandby()).isFalse();
    }

    @Test
    void standbyCopiesOnceThePeerHasCaughtUp() {
        update(0, createReport(1, Phase.BEHIND, 1), new Report(FRAGMENT, 0, Phase.BEHIND, 50, 1, false));
        assertThat(role.findCopySource(0, 0)).isNull();
        update(0, createReport(1, Phase.BEHIND, 1), new Report(FRAGMENT, 0, Phase.CURRENT, 90, 0, false));
        assertThat(role.findCopySource(0, 0)).isEqualTo("peer");
    }

    @Test
    void standbyResumesIfThePeerIsSilentOrStaysBlocked() {
        Report own = createReport(1, Phase.BEHIND, 1);
        update(0, own, createReport(0, Phase.BLOCKED, 1));
        assertThat(role.postponesFetches(true)).isTrue();
        role.update(own, 3 * SECOND);
        assertThat(role.isStandby()).isFalse();
        update(5 * SECOND, own, createReport(0, Phase.BLOCKED, 1));
        assertThat(role.isStandby()).isFalse();
    }

    @Test
    void standbyOfABlockedPeerFetchesOnlyIfInputIsAbsent() {
        update(0, createReport(1, Phase.BLOCKED, 1), createReport(0, Phase.BLOCKED, 1));
        assertThat(role.postponesFetches(true)).isFalse();
        assertThat(role.postponesFetches(false)).isTrue();
    }

    private void update(long now, Report own, Report peer) {
        role.recordPeerReport("peer", peer, now);
        role.update(own, now);
    }

    private static Report createReport(int replicaIndex, Phase phase, double backlog) {
        return new Report(FRAGMENT, replicaIndex, phase, 0, backlog, false);
    }
}
