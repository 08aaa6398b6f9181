package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.ingest.log.EntryLog;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All disks hang, so no member is evicted, and the write queue of one becomes nearly full. */
class CongestedDiskTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void memberStoresNoInputUntilItsQueueHasDrained(int memberIndex) {
        IngestCluster cluster = new IngestCluster(24);
        TestSite site = cluster.startSite();
        SimulatedProcess member = cluster.getMember(memberIndex);
        List<SimulatedDisk> disks = cluster.getEntry().members().stream()
                .map(name -> cluster.world.getProcess(name).getDisk())
                .toList();
        disks.forEach(SimulatedDisk::hangSyncs);
        cluster.world.runFor(5 * SECOND);

        member.getDisk().setCongested(true);
        EntryLog log = cluster.findMember(member.getName()).getStore().getLog();
        long lastIndex = log.getLastIndex();
        long congestionTime = cluster.world.getTime();
        cluster.world.runFor(10 * SECOND);

        assertThat(log.getLastIndex()).isEqualTo(lastIndex);
        assertThat(getLiveFrontier(cluster, memberIndex)).isLessThanOrEqualTo(congestionTime);
        assertThat(getLiveFrontier(cluster, memberIndex == 0 ? 1 : 0)).isGreaterThan(congestionTime + 9 * SECOND);
        member.getDisk().setCongested(false);
        disks.forEach(SimulatedDisk::releaseSyncs);
        site.finishAndVerify();
        assertThat(cluster.getEntry().epoch()).isEqualTo(1);
    }

    private static long getLiveFrontier(IngestCluster cluster, int memberIndex) {
        return cluster.findView(cluster.getMember(memberIndex).getName())
                .getStreams()
                .getFirst()
                .getLiveFrontier();
    }
}
