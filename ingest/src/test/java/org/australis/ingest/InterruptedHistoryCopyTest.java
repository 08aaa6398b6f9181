package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.Map;
import org.australis.ingest.log.EntryLog;
import org.australis.ingest.log.LogGap;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;

class InterruptedHistoryCopyTest {
    private static final long LOW_CAPACITY_BYTES = 200 << 20;

    @Test
    void answerFromBeforeTheInterruptionDoesNotProveALoss() {
        IngestCluster cluster = new IngestCluster(11, 2, 2, Map.of());
        TestSite site = cluster.startSite();
        site.finish();
        SimulatedProcess peer = cluster.getMember(0);
        SimulatedProcess holder = cluster.getMember(1);
        SimulatedProcess copier = cluster.getMember(2);
        eraseDisk(peer);
        peer.getDisk().setCapacity(LOW_CAPACITY_BYTES);
        cluster.world.runFor(5 * SECOND);

        // The peer sends its own entries and lacks the rest. The copier stops before it has asked the holder.
        eraseDisk(copier);
        cluster.world.runUntil(
                () -> cluster.findMember(copier.getName()) != null
                        && !cluster.findMember(copier.getName())
                                .getStore()
                                .getLog()
                                .getGaps()
                                .isEmpty(),
                10 * SECOND);
        EntryLog log = cluster.findMember(copier.getName()).getStore().getLog();
        List<LogGap> gaps = log.getGaps();
        cluster.world.runUntil(() -> !log.getGaps().equals(gaps), SECOND);
        copier.getDisk().setCapacity(LOW_CAPACITY_BYTES);
        cluster.world.runFor(SECOND / 4);

        peer.getDisk().setCapacity(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
        cluster.world.runUntil(() -> cluster.findMember(peer.getName()).isHistoryComplete(), 60 * SECOND);
        eraseDisk(holder);
        holder.getDisk().setCapacity(LOW_CAPACITY_BYTES);
        cluster.world.runFor(5 * SECOND);

        copier.getDisk().setCapacity(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
        cluster.world.runUntil(() -> cluster.findMember(copier.getName()).isHistoryComplete(), 60 * SECOND);

        assertThat(log.getGaps()).isEmpty();
    }

    private static void eraseDisk(SimulatedProcess process) {
        process.kill();
        process.eraseDisk();
        process.restart();
    }
}
