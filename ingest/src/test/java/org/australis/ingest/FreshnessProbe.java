package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;

/** Listens to one member's view, and measures how long after its end each live span becomes readable. */
final class FreshnessProbe implements PartitionView.Observer {
    static final long FRESHNESS_BOUND = 300 * Timestamps.MILLISECOND;

    private final IngestCluster cluster;
    private final String node;
    private final long startTime;
    private final SpanSet liveSpans = new SpanSet();
    private long maxDelay;
    private long maxOriginError;
    private int resetCount;

    FreshnessProbe(IngestCluster cluster, String node) {
        this.cluster = cluster;
        this.node = node;
        startTime = cluster.world.getTime();
        cluster.findView(node).addObserver(this);
    }

    /** Returns a probe on each member except {@code excludedMember}. */
    static List<FreshnessProbe> createForOtherMembers(IngestCluster cluster, String excludedMember) {
        return cluster.getEntry().members().stream()
                .filter(member -> !member.equals(excludedMember))
                .map(member -> new FreshnessProbe(cluster, member))
                .toList();
    }

    /** Checks that each segment sent since the start was readable, with its origin, within {@code bound} of its sending. */
    void verify(long bound) {
        assertThat(resetCount).isZero();
        assertThat(liveSpans.findGaps(startTime, cluster.world.getTime() - bound - 2 * TestSite.TICK))
                .isEmpty();
        assertThat(maxDelay).isLessThan(bound);
        assertThat(maxOriginError).isLessThan(TestSite.TICK + 20 * Timestamps.MILLISECOND);
    }

    @Override
    public void onArrival(PartitionView.LiveArrival arrival) {
        long from = arrival.span().from();
        long to = arrival.span().to();
        if (to > startTime) {
            long age = cluster.world.getProcess(node).getEnvironment().clock().monotonicNanos() - arrival.originNanos();
            liveSpans.add(from, to);
            maxDelay = Math.max(maxDelay, age);
            // A site sends a segment within one tick of its end.
            maxOriginError = Math.max(maxOriginError, Math.abs(cluster.world.getTime() - age - to));
        }
    }

    @Override
    public void onCommit() {}

    @Override
    public void onDiscard() {
        resetCount++;
    }
}
