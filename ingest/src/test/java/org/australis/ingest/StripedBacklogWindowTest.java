package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.ingest.IngestCluster.HOME;
import static org.australis.ingest.TestSite.TICK;

import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.australis.core.batch.RowHash;
import org.australis.core.io.Capacities;
import org.australis.core.time.Timestamps;
import org.junit.jupiter.api.Test;

/** N816: live input exceeds the credit of the replication stream, so the primary keeps sending blocks on stripes. */
class StripedBacklogWindowTest {
    private static final Capacities CAPACITIES =
            new Capacities(16_384, 256 << 10, 64 << 10, 32 << 20, 96 << 20, 256 << 20);

    private final IngestCluster cluster = new IngestCluster(816);

    @Test
    void queueThatHasEndedDoesNotThrottleTheBacklog() {
        for (String node : cluster.listNodeNames()) {
            cluster.world.getProcess(node).setCapacities(CAPACITIES);
            cluster.world.getProcess(node).restart();
        }
        TestSite liveSite = cluster.createSite(0, HOME);
        TestSite returningSite = cluster.createSite(1, HOME);
        for (int index = 1; index <= 10; index++) {
            cluster.network.setRoundTrip(HOME, cluster.getMember(2).getRegion(), index * 20L * MILLISECOND);
            cluster.world.runFor(SECOND);
        }
        // Until the measured round trip has risen, the new delay counts as a queue.
        cluster.world.runFor(25 * SECOND);
        cluster.network.isolate(returningSite.endpoint.name());
        CompletableFuture<Void> backlog = CompletableFuture.allOf(IntStream.range(0, 200)
                .mapToObj(tick -> sendTick(returningSite, 1, tick, 4000))
                .toArray(CompletableFuture<?>[]::new));

        // The last single entries arrive behind a queue.
        cluster.network.setBandwidth(2_000_000);
        for (int tick = 0; tick < 400 && !backlog.isDone(); tick++) {
            if (tick == 60) {
                cluster.network.setBandwidth(100_000_000);
                cluster.network.heal();
            }
            var _ = sendTick(liveSite, 0, tick, 12_000);
            cluster.world.runFor(TICK);
        }
        assertThat(backlog).isCompleted();
    }

    private static CompletableFuture<Void> sendTick(TestSite site, int siteIndex, long tick, int rowCount) {
        long from = tick * TICK;
        long[] values = new long[4 * rowCount];
        for (int row = 0; row < rowCount; row++) {
            values[4 * row] = from + row * (TICK / rowCount);
            values[4 * row + 1] =
                    Long.parseLong(IngestCluster.listStreamNames(siteIndex).getFirst());
            values[4 * row + 2] = siteIndex;
            values[4 * row + 3] = RowHash.mix(from + row);
        }
        return site.sender.send(
                IngestCluster.listStreamNames(siteIndex),
                tick == 0 ? Timestamps.BEGINNING : from,
                from + TICK,
                TestSite.buildRows(values));
    }
}
