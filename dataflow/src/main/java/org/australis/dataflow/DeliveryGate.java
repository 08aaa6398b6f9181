package org.australis.dataflow;

import java.lang.ref.SoftReference;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Supplier;
import org.australis.core.io.Environment;
import org.australis.core.io.HeapBudget;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.exchange.LiveBroadcaster;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.feed.Segment;
import org.australis.dataflow.feed.StopReason;
import org.australis.protocol.feed.MissingInput;
import org.jspecify.annotations.Nullable;

/**
 * Passes one feed's output to its broadcaster, and holds back stable output beyond a limit. Held live rows that reach the stage's
 * deadline are pushed as tentative, so a stalled disk delays only their stable version. A failure is announced after all stable output.
 */
final class DeliveryGate {
    /** Beyond this, held rows wait only for {@link #minWaitNanos}. */
    private static final long MAX_HELD_BYTES = 1 << 20;

    /**
     * Live output that waits for the limit. {@code segment} is null for a confirmation, whose rows the subscribers already have. They
     * fetch a segment that the collector has reclaimed.
     */
    private record HeldOutput(
            Span span,
            @Nullable Supplier<@Nullable Segment> segment,
            long byteCount,
            long retainedBytes,
            long digest,
            long originNanos,
            long heldNanos) {
        @Nullable
        Segment findSegment() {
            return segment == null ? null : segment.get();
        }
    }

    private final Environment environment;
    private final LiveBroadcaster broadcaster;
    private final MissingInput identity;
    private final long deadlineNanos;
    /** Rows that are computed near or after their deadline may use this part of the bound's slack for an ordinary fsync. */
    private final long minWaitNanos;

    private final ArrayDeque<HeldOutput> heldOutputs = new ArrayDeque<>();
    private final HeapBudget.Account account;
    private long heldBytes;
    private long limit;
    /** The end of the stable output, including what is held. */
    private long stableFrontier;

    private long overdueEnd = Timestamps.BEGINNING;
    private StopReason failure = StopReason.NONE;
    private boolean isCheckScheduled;

    /** {@code identity} names the fragment in labels, and {@code deadlineNanos} is the age of its input at which it must emit. */
    DeliveryGate(
            Environment environment,
            LiveBroadcaster broadcaster,
            long limit,
            MissingInput identity,
            long deadlineNanos,
            long maxDelayNanos) {
        this.environment = environment;
        this.broadcaster = broadcaster;
        account = environment.heap().openAccount(HeapBudget.Holder.FEED_HISTORY);
        this.limit = limit;
        this.identity = identity;
        this.deadlineNanos = deadlineNanos;
        minWaitNanos = Math.min(maxDelayNanos / 10, environment.timeouts().failureTimeoutNanos());
        stableFrontier = broadcaster.getStableFrontier();
    }

    LiveBroadcaster getBroadcaster() {
        return broadcaster;
    }

    void publishStable(Segment segment, long originNanos) {
        stableFrontier = Math.max(stableFrontier, segment.to());
        if (!broadcaster.selectForPush(segment, originNanos)) {
            announceStableFrontier(segment.to());
        } else if (segment.to() <= limit) {
            broadcaster.pushSegment(segment, originNanos);
        } else {
            holdOutput(new Span(segment.from(), segment.to()), segment, 0, originNanos);
        }
    }

    void publishConfirmation(Span span, long digest) {
        stableFrontier = Math.max(stableFrontier, span.to());
        if (span.to() <= limit) {
            broadcaster.publishConfirmation(span, digest);
        } else {
            holdOutput(span, null, digest, OriginTimeline.NO_ORIGIN);
        }
    }

    /** Pushes the segment at once, after a tentative copy of the held rows that the subscribers have in no version. */
    void pushTentative(Segment segment, long originNanos) {
        while (!heldOutputs.isEmpty() && heldOutputs.getLast().span().to() > broadcaster.getLiveFrontier()) {
            expireOutput();
        }
        broadcaster.pushSegment(segment, originNanos);
    }

    void announceStableFrontier(long frontier) {
        stableFrontier = Math.max(stableFrontier, frontier);
        broadcaster.announceStableFrontier(Math.min(stableFrontier, limit));
    }

    /** {@link StopReason#NONE} withdraws the failure. */
    void announceFailure(StopReason reason) {
        failure = reason;
        broadcaster.announceFailure(stableFrontier <= limit ? reason : StopReason.NONE);
    }

    void raiseLimit(long newLimit) {
        if (newLimit <= limit) {
            return;
        }
        limit = newLimit;
        while (!heldOutputs.isEmpty() && heldOutputs.getFirst().span().to() <= limit) {
            HeldOutput output = removeOutput();
            Segment segment = output.findSegment();
            if (output.segment() == null) {
                broadcaster.publishConfirmation(output.span(), output.digest());
            } else if (segment != null) {
                broadcaster.pushSegment(segment, output.originNanos());
            }
        }
        announceStableFrontier(stableFrontier);
        announceFailure(failure);
    }

    /** Returns a stored segment as a fetch may deliver it: a stable part beyond the limit is tentative. */
    List<Segment> labelFetchedSegment(Segment segment) {
        if (!segment.isStable() || segment.to() <= limit) {
            return List.of(segment);
        }
        Segment tentativePart = segment.slice(limit, Timestamps.END).withMissing(createLabel());
        return segment.from() < limit
                ? List.of(segment.slice(segment.from(), limit), tentativePart)
                : List.of(tentativePart);
    }

    /** Returns the label of the stable rows that were pushed as tentative and are still beyond the limit, or an empty list. */
    List<MissingInput> describeOverdueOutput() {
        return overdueEnd > limit ? createLabel() : List.of();
    }

    void close() {
        heldOutputs.clear();
        account.setBytes(0);
        broadcaster.close();
    }

    private List<MissingInput> createLabel() {
        return List.of(identity.withSince(limit));
    }

    private void holdOutput(Span span, @Nullable Segment segment, long digest, long originNanos) {
        long byteCount = segment == null ? 0 : segment.estimateBytes();
        heldBytes += byteCount;
        boolean isReclaimable =
                segment != null && (segment.isLarge() || account.isHolderOverQuota(LiveBroadcaster.QUOTA_DIVISOR));
        long retainedBytes = isReclaimable ? 0 : byteCount;
        account.addBytes(retainedBytes);
        heldOutputs.add(new HeldOutput(
                span,
                segment == null ? null : isReclaimable ? new SoftReference<>(segment)::get : () -> segment,
                byteCount,
                retainedBytes,
                digest,
                originNanos,
                environment.clock().monotonicNanos()));
        scheduleCheck(minWaitNanos);
    }

    private void scheduleCheck(long delayNanos) {
        if (!isCheckScheduled) {
            isCheckScheduled = true;
            environment.scheduler().schedule(delayNanos, this::expireDueOutputs);
        }
    }

    private void expireDueOutputs() {
        isCheckScheduled = false;
        while (!heldOutputs.isEmpty()) {
            long remainingNanos = computeDueNanos(heldOutputs.getFirst())
                    - environment.clock().monotonicNanos();
            if (remainingNanos > 0) {
                scheduleCheck(Math.min(remainingNanos, minWaitNanos));
                return;
            }
            expireOutput();
        }
    }

    private long computeDueNanos(HeldOutput output) {
        long earliestNanos = output.heldNanos() + minWaitNanos;
        long sendNanos = output.originNanos() == OriginTimeline.NO_ORIGIN ? output.heldNanos() : output.originNanos();
        return heldBytes > MAX_HELD_BYTES || output.segment() == null
                ? earliestNanos
                : Math.max(earliestNanos, sendNanos + deadlineNanos);
    }

    /** The subscribers fetch the span as stable once the limit has passed it. */
    private void expireOutput() {
        HeldOutput output = removeOutput();
        Segment segment = output.findSegment();
        if (segment != null) {
            overdueEnd = output.span().to();
            broadcaster.pushSegment(segment.withMissing(createLabel()), output.originNanos());
        }
    }

    private HeldOutput removeOutput() {
        HeldOutput output = heldOutputs.remove();
        heldBytes -= output.byteCount();
        account.addBytes(-output.retainedBytes());
        return output;
    }
}
