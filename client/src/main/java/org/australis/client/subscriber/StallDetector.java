package org.australis.client.subscriber;

import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.australis.core.io.Clock;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.exchange.FeedReceiver;
import org.australis.dataflow.exchange.LiveBroadcaster;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.feed.Segment;
import org.australis.protocol.feed.MissingInput;

/**
 * Decides whether a subscription is stalled or behind. The replicas report both. The one timeout, {@code max_delay} from the moment at
 * which the newest input was sent, covers the replicas that cannot report. No wall clock is read.
 */
final class StallDetector {
    /** A replica also reports a backlog during the first step after idle input, which ends within this many polls. */
    private static final int MIN_BACKLOG_POLL_COUNT = 4;

    /** Healthy output is younger than this, whatever the {@code max_delay}. */
    private static final long MIN_DELAYED_AGE_NANOS = 1500 * Timestamps.MILLISECOND;

    /** A new subscription reports the backlog of its start after this time, before it would first repeat its initial state. */
    private static final long INITIAL_BACKLOG_NANOS = 800 * Timestamps.MILLISECOND;

    /** A new subscription waits at most this long for a replica, since the stall may have begun long before. */
    private static final long MAX_INITIAL_SILENCE_NANOS = 3 * Timestamps.SECOND;

    private final Clock clock;
    private final long pollPeriodNanos;
    private final long creationNanos;
    private long startNanos;
    /** When the replicas last had no output that was due, while no origin is known. */
    private long lastIdleNanos;

    private long lastProducerCurrentNanos;

    private long newestOriginNanos = OriginTimeline.NO_ORIGIN;

    /** The newest origin of a segment that has changed the output. Input that a source sends again has a new origin too. */
    private long changeOriginNanos = OriginTimeline.NO_ORIGIN;

    private long inputOriginNanos = OriginTimeline.NO_ORIGIN;

    private long outputEnd = Timestamps.BEGINNING;
    /** The newest origin of a segment that has extended the output. A later version of a span can have a newer one. */
    private long outputEndOriginNanos = OriginTimeline.NO_ORIGIN;
    /** When a segment without a recent origin last extended the output, or new input was reported with a long delay. */
    private long lastBacklogNanos = Long.MIN_VALUE;

    private long deliveredOriginNanos = OriginTimeline.NO_ORIGIN;

    /** Whether the subscription has delivered recent output, or all that its replicas had. */
    private boolean hasCaughtUp;

    private List<MissingInput> stallCause = List.of();

    StallDetector(Clock clock, long pollPeriodNanos) {
        this.clock = clock;
        this.pollPeriodNanos = pollPeriodNanos;
        creationNanos = clock.monotonicNanos();
        startNanos = creationNanos;
        lastIdleNanos = startNanos;
        lastProducerCurrentNanos = startNanos;
    }

    /** Starts the timeout of a stall again, because the subscription has not been reading, or turns to other replicas. It stays as far behind. */
    void restartTimeout() {
        startNanos = clock.monotonicNanos();
        lastIdleNanos = Math.max(lastIdleNanos, Math.min(outputEndOriginNanos, deliveredOriginNanos));
        newestOriginNanos = OriginTimeline.NO_ORIGIN;
        changeOriginNanos = OriginTimeline.NO_ORIGIN;
        outputEndOriginNanos = OriginTimeline.NO_ORIGIN;
        outputEnd = Timestamps.BEGINNING;
    }

    void recordSegment(Segment segment, boolean hasChangedOutput, long originNanos, long maxDelayNanos) {
        if (hasChangedOutput || segment.isStable() || changeOriginNanos == OriginTimeline.NO_ORIGIN) {
            changeOriginNanos = Math.max(changeOriginNanos, originNanos);
        }
        newestOriginNanos = Math.max(newestOriginNanos, originNanos);
        if (segment.to() > outputEnd) {
            outputEnd = segment.to();
            outputEndOriginNanos = Math.max(outputEndOriginNanos, originNanos);
            if (segment.isStable()
                    ? isDelayed(originNanos, maxDelayNanos)
                    : originNanos < findOverdueNanos(maxDelayNanos)
                            && originNanos != OriginTimeline.NO_ORIGIN
                            && stallCause.isEmpty()) {
                lastBacklogNanos = clock.monotonicNanos();
            }
        }
    }

    /** Recent output that is still held back, beyond a backlog, does not make the subscription current. */
    void recordDeliveredOrigin(long originNanos) {
        deliveredOriginNanos = Math.max(deliveredOriginNanos, originNanos);
    }

    /** Returns why no input arrives, or an empty list if some does. {@code absenceSupplier} describes the last stage as absent. */
    List<MissingInput> updateStallCause(
            FeedReceiver receiver, long maxDelayNanos, Supplier<MissingInput> absenceSupplier) {
        long overdueNanos = findOverdueNanos(maxDelayNanos);
        boolean hasOrigin = newestOriginNanos != OriginTimeline.NO_ORIGIN;
        long timeoutNanos = hasOrigin || hasCaughtUp || receiver.hasProducingReplica()
                ? maxDelayNanos
                : Math.min(maxDelayNanos, MAX_INITIAL_SILENCE_NANOS);
        boolean isOverdue = (hasOrigin ? newestOriginNanos : startNanos) < findOverdueNanos(timeoutNanos);
        if (receiver.getInputOriginNanos() > inputOriginNanos) {
            inputOriginNanos = receiver.getInputOriginNanos();
            // A restarted replica also announces input whose output was delivered, with a slightly later origin.
            lastBacklogNanos = isDelayed(inputOriginNanos, maxDelayNanos)
                            && inputOriginNanos > newestOriginNanos + maxDelayNanos / LiveBroadcaster.MIN_LEAD_DIVISOR
                            && stallCause.isEmpty()
                    ? clock.monotonicNanos()
                    : lastBacklogNanos;
        }
        // Before its first output, a replica that is behind announces new input. One that awaits its start may not.
        boolean canTimeOut = hasOrigin
                || (inputOriginNanos != OriginTimeline.NO_ORIGIN
                        && receiver.isProducerBehind()
                        && receiver.isAtLiveFrontier());
        boolean wasStalled = !stallCause.isEmpty();
        List<MissingInput> report = Objects.requireNonNullElse(receiver.findReportedStall(absenceSupplier), stallCause);
        if (!report.isEmpty()) {
            // A replica that is silent or starting may deliver before any row is late.
            boolean isInputOverdue = receiver.hasResponsiveReplica()
                    ? isOverdue || (hasOrigin && changeOriginNanos < overdueNanos)
                    : isOverdue && inputOriginNanos < overdueNanos;
            stallCause = isInputOverdue || receiver.areAllStalledOnSources() || (!hasOrigin && !stallCause.isEmpty())
                    ? report
                    : List.of();
        } else if (!canTimeOut || !isOverdue || lastBacklogNanos >= overdueNanos || inputOriginNanos >= overdueNanos) {
            stallCause = List.of();
        } else if (stallCause.isEmpty()) {
            stallCause = List.of(absenceSupplier.get());
        }
        if (!wasStalled && !stallCause.isEmpty()) {
            // A replica that returns or restarts reports no stall at first. Output from before the stall is no sign of
            // its end.
            lastBacklogNanos = Long.MIN_VALUE;
        }
        return stallCause;
    }

    /**
     * Returns whether no input of the last {@code maxDelayNanos} has extended the delivered output, although output is due.
     *
     * @param hasBacklog whether stable output is known to exist that has not been delivered
     */
    boolean checkBehind(boolean isProducerBehind, boolean hasProducingReplica, boolean hasBacklog, long maxDelayNanos) {
        lastProducerCurrentNanos = isProducerBehind ? lastProducerCurrentNanos : clock.monotonicNanos();
        long overdueNanos = findOverdueNanos(maxDelayNanos);
        hasCaughtUp |= deliveredOriginNanos >= overdueNanos || (hasProducingReplica && !hasBacklog);
        // Before the first live output, nothing but a replica that gets input shows that no output is overdue.
        boolean isUnconfirmed = deliveredOriginNanos == OriginTimeline.NO_ORIGIN && !hasProducingReplica;
        if ((isUnconfirmed || (!hasCaughtUp && hasBacklog))
                && clock.monotonicNanos() - creationNanos >= INITIAL_BACKLOG_NANOS) {
            return true;
        }
        if (newestOriginNanos != OriginTimeline.NO_ORIGIN) {
            return Math.min(outputEndOriginNanos, Math.max(creationNanos, deliveredOriginNanos)) < overdueNanos;
        }
        if (lastBacklogNanos < overdueNanos && hasProducingReplica && !hasBacklog) {
            lastIdleNanos = clock.monotonicNanos();
        }
        return lastIdleNanos < overdueNanos
                || clock.monotonicNanos() - lastProducerCurrentNanos > MIN_BACKLOG_POLL_COUNT * pollPeriodNanos;
    }

    /** Returns whether news of {@code originNanos} took so long that the next can be overdue without any fault. */
    private boolean isDelayed(long originNanos, long maxDelayNanos) {
        return originNanos
                < findOverdueNanos(Math.min(maxDelayNanos, Math.max(maxDelayNanos / 2, MIN_DELAYED_AGE_NANOS)));
    }

    /** Returns the origin that is {@code maxDelayNanos} old by the next poll. */
    private long findOverdueNanos(long maxDelayNanos) {
        return clock.monotonicNanos() + pollPeriodNanos - maxDelayNanos;
    }
}
