package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.ingest.state.StreamProgress;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Both home members lose their disks just after the remote member has changed twice (N834). */
class NewMemberWitnessTest {
    @ParameterizedTest
    @CsvSource({"0, false", "150, false", "300, false", "600, false", "150, true", "300, true"})
    void partitionGetsNoRestoreTime(int crashDelayMillis, boolean restartsNewMember) {
        IngestCluster cluster = new IngestCluster(834);
        TestSite site = cluster.startSite();
        List<SimulatedProcess> homeMembers = List.of(cluster.getMember(0), cluster.getMember(1));
        List<SimulatedProcess> evictedMembers = List.of(evictRemoteMember(cluster), evictRemoteMember(cluster));
        cluster.world.runFor(crashDelayMillis * MILLISECOND);

        homeMembers.forEach(SimulatedProcess::eraseDisk);
        if (restartsNewMember) {
            cluster.world.runFor(20 * MILLISECOND);
            cluster.getMember(2).crash();
            cluster.getMember(2).restart();
        }
        homeMembers.forEach(SimulatedProcess::restart);
        evictedMembers.forEach(SimulatedProcess::resume);
        cluster.world.runFor(10 * SECOND);

        site.finishAndVerify();
        assertThat(cluster.findMember(cluster.listPrimaries().getFirst())
                        .getStore()
                        .getLogged()
                        .getStreams())
                .noneMatch(StreamProgress::isRestored);
    }

    private static SimulatedProcess evictRemoteMember(IngestCluster cluster) {
        SimulatedProcess member = cluster.getMember(2);
        member.pause();
        cluster.world.runUntil(() -> !cluster.getEntry().members().contains(member.getName()), 20 * SECOND);
        return member;
    }
}
