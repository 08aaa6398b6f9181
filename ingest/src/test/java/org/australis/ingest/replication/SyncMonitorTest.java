package org.australis.ingest.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class SyncMonitorTest {
    private static final long STALL_NANOS = 2 * SECOND;
    private static final OptionalLong FAST_PEER = OptionalLong.of(2 * MILLISECOND);

    @Test
    void syncOfABacklogGetsTheTimeThatItsBytesTake() {
        SyncMonitor monitor = new SyncMonitor(STALL_NANOS, () -> 0);
        monitor.recordWrite(32 << 20);
        monitor.recordSyncStart(0);

        assertThat(measureLag(monitor, FAST_PEER, 8 * SECOND)).isZero();
        assertThat(measureLag(monitor, FAST_PEER, 11 * SECOND)).isGreaterThan(STALL_NANOS);
    }

    @Test
    void writesBehindAHungSyncGiveItNoMoreTime() {
        SyncMonitor monitor = new SyncMonitor(STALL_NANOS, () -> 0);
        monitor.recordSyncStart(0);
        monitor.recordWrite(32 << 20);

        assertThat(measureLag(monitor, FAST_PEER, 3 * SECOND)).isGreaterThan(STALL_NANOS);
    }

    @Test
    void copyThatHearsNoOtherMemberDoesNotLag() {
        SyncMonitor monitor = new SyncMonitor(STALL_NANOS, () -> 0);
        monitor.recordSyncStart(0);

        assertThat(measureLag(monitor, OptionalLong.empty(), 30 * SECOND)).isZero();
    }

    private static long measureLag(SyncMonitor monitor, OptionalLong peerSyncNanos, long endNanos) {
        for (long now = 0; now <= endNanos; now += 100 * MILLISECOND) {
            monitor.updateLag(peerSyncNanos, now);
        }
        return monitor.getLagNanos(endNanos);
    }
}
