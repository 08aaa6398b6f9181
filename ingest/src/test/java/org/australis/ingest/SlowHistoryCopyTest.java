package org.australis.ingest;

import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.Map;
import java.util.stream.LongStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.junit.jupiter.api.Test;

class SlowHistoryCopyTest {
    /** The entry has over 400 kB, and so takes over 4 s. */
    @Test
    void newMemberCopiesAnEntryThatTakesLongerThanTheStallTimeout() {
        IngestCluster cluster = new IngestCluster(11, 3, 1, Map.of());
        Batch rows = TestSite.buildRows(LongStream.range(0, 50_000)
                .flatMap(row -> LongStream.of(0, 0, 0, RowHash.mix(row)))
                .toArray());
        TestSite site = cluster.createSite(0, IngestCluster.HOME);
        cluster.await(site.sender.send(IngestCluster.listStreamNames(0), BEGINNING, SECOND, rows));
        cluster.world.runFor(SECOND);

        cluster.network.setBandwidth(100_000);
        cluster.getMember(1).crash();
        cluster.world.runUntil(() -> cluster.getEntry().epoch() == 2, 20 * SECOND);

        cluster.awaitConvergence(SECOND);
    }
}
