package org.australis.dataflow.chain;

import java.util.ArrayList;
import java.util.List;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.step.EncodedBucket;
import org.australis.dataflow.step.WakeupTimer;

/**
 * Holds the tentative output of the last stage while its stable output meets the deadline. One head can be late while the other is
 * not, and a tree outlasts its use by some seconds.
 */
final class HeldOutput {
    private record Entry(Route route, EncodedBucket bucket, long originNanos) {}

    private final ChainContext context;
    private final OriginTimeline timeline;
    private final WakeupTimer timer;
    private final List<Entry> entries = new ArrayList<>();

    HeldOutput(ChainContext context) {
        this.context = context;
        timeline =
                new OriginTimeline(context.query().getEntry().stages().getLast().deadlineNanos());
        timer = new WakeupTimer(context.endpoint().environment(), context.updateRequester());
    }

    void addBucket(Route route, EncodedBucket bucket, long originNanos) {
        timeline.record(bucket.bucket().from(), bucket.bucket().to(), originNanos);
        entries.add(new Entry(route, bucket, originNanos));
        context.requestUpdate();
    }

    /** Returns whether some tentative output beyond {@code stableFrontier} has passed its deadline. */
    boolean isOverdue(long stableFrontier) {
        return timeline.getOverdueFrontier() > stableFrontier;
    }

    /** Publishes all output if some is overdue, except that which omits a fragment that has returned. {@code condition} is the replica's. */
    void publishDueOutput(LocalReplica replica, LaneMessage.Offer condition) {
        long stableFrontier = replica.getStableState().getOutputFrontier();
        timeline.advanceClock(context.getNowNanos());
        entries.removeIf(entry ->
                entry.bucket().bucket().to() <= stableFrontier || !entry.route().isMinimalAmong(condition.routes()));
        boolean isDue = isOverdue(stableFrontier);
        long byteCount = 0;
        for (Entry entry : entries) {
            byteCount += entry.bucket().segments().getFirst().estimateBytes();
            isDue |= condition.timeliness() != Timeliness.CURRENT && entry.originNanos() == OriginTimeline.NO_ORIGIN;
        }
        if (isDue || byteCount > context.logMemory().getWindowBytes()) {
            entries.forEach(entry -> replica.publishTentative(entry.bucket(), entry.originNanos()));
            entries.clear();
        } else {
            timer.requestWakeup(timeline.findNextDeadline(stableFrontier));
        }
    }
}
