package org.australis.catalog.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.catalog.RingCluster.SECOND;
import static org.australis.core.time.Timestamps.MILLISECOND;

import java.util.concurrent.CompletableFuture;
import org.australis.catalog.InMemoryCatalog;
import org.australis.catalog.RingCluster;
import org.australis.catalog.metadata.RegionLatencyEntry;
import org.australis.protocol.admin.AdminMethods;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LatencyMonitorTest {
    private final RingCluster ring = new RingCluster(1, 12, 3);
    private final InMemoryCatalog catalog = new InMemoryCatalog();

    @BeforeEach
    void startCluster() {
        ring.startNodes(endpoint -> {
            endpoint.rpc()
                    .register(
                            AdminMethods.PING,
                            ping -> CompletableFuture.completedFuture(new AdminMethods.PingResponse(true, false)));
            new LatencyMonitor(endpoint, catalog.createView(endpoint.scheduler(), 0)).start();
        });
    }

    @Test
    void everyRegionIsMeasuredOnceEvenIfItsFirstNodeIsDown() {
        ring.world.getProcess("r03-n01").powerOff();
        ring.world.runFor(10 * SECOND);
        assertThat(catalog.getSnapshot().list(RegionLatencyEntry.KIND)).hasSize(12);
        assertThat(getTopology().isMeasured()).isTrue();
        assertThat(getTopology().getRoundTripNanos("r01", "r07")).isBetween(250 * MILLISECOND, 275 * MILLISECOND);
        assertThat(getTopology().listRegionsByDistance("r03").subList(0, 3))
                .startsWith("r03")
                .contains("r02", "r04");
        long version = catalog.getSnapshot().getVersion();
        ring.world.runFor(600 * SECOND);
        assertThat(catalog.getSnapshot().getVersion()).isEqualTo(version);
    }

    @Test
    void onlyALastingIncreaseIsRecorded() {
        ring.world.runFor(300 * SECOND);
        ring.world.getNetwork().setRoundTrip("r01", "r02", 90 * MILLISECOND);
        ring.world.runFor(130 * SECOND);
        assertThat(getTopology().getRoundTripNanos("r01", "r02")).isLessThan(23 * MILLISECOND);
        ring.world.runFor(300 * SECOND);
        assertThat(getTopology().getRoundTripNanos("r01", "r02")).isBetween(90 * MILLISECOND, 100 * MILLISECOND);
    }

    private RegionTopology getTopology() {
        return new RegionTopology(ring.config, catalog.getSnapshot());
    }
}
