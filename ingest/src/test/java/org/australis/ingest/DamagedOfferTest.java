package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import org.australis.core.batch.Batch;
import org.australis.ingest.log.EncodedEntry;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.store.PartitionStore;
import org.australis.ingest.store.SegmentRows;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;

class DamagedOfferTest {
    @Test
    void offerThatCannotBeComparedWithALoggedEntryIsDiscarded() {
        IngestCluster cluster = new IngestCluster(11);
        TestSite site = cluster.startSite();
        cluster.world.runFor(SECOND);
        SimulatedProcess backup = cluster.getMember(1);
        PartitionStore store = cluster.findMember(backup.getName()).getStore();
        long from = site.getBoundary() + 2 * SECOND;
        Batch rows = site.generateRows(from, from + SECOND);
        StreamSet streams = new StreamSet();
        streams.set(0, store.getCommitted().getStreams().size());
        store.offer(
                SegmentRows.encode(LogEntry.Segment.describe(streams, from, from + SECOND, rows), rows)
                        .encoded(),
                PartitionView.NO_ORIGIN);
        SimulatedDisk disk = backup.getDisk();
        // Later offers push it out of memory.
        long usedBytes = disk.getUsedBytes();
        for (long time = from + 60 * SECOND; disk.getUsedBytes() == usedBytes; time++) {
            store.offer(
                    EncodedEntry.encode(LogEntry.Segment.createEmpty(streams, time, time + 1, false)),
                    PartitionView.NO_ORIGIN);
        }
        disk.listFiles().stream()
                .filter(path -> path.contains("/offers/"))
                .forEach(path -> disk.corruptFile(path, disk.getFileSize(path) - 1));
        assertThat(disk.isCorrupted()).isTrue();

        cluster.world.runFor(5 * SECOND);

        site.finishAndVerify();
    }
}
