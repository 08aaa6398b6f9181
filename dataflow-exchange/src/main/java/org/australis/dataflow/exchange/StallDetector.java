package org.australis.dataflow.exchange;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.feed.MissingInputs;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether no input can reach a consumer through one feed. The timeout runs from the origin of the newest input,
 * so the waits of a chain of stages overlap, and a second fault does not restart it.
 */
final class StallDetector {
    /** A stall that ends without new input, such as by a source's last heartbeat on a slow path, may be about to resume. */
    private static final long RECOVERY_NANOS = 2 * Timestamps.SECOND;

    /** Two heartbeat intervals. It applies while the bound is running out. */
    private static final long URGENT_SILENCE_NANOS = 200 * Timestamps.MILLISECOND;

    private static final long MAX_REPORT_AGE_NANOS = 450 * Timestamps.MILLISECOND;

    private long connectEndNanos = Long.MAX_VALUE;
    private long newestOriginNanos = OriginTimeline.NO_ORIGIN;
    private List<MissingInput> cause = List.of();
    private long lastStallNanos;
    private long lastBusyNanos = Long.MIN_VALUE / 2;
    private long lastLatencyNanos;
    private long lastArrivalNanos;

    StallDetector(long now) {
        lastArrivalNanos = now;
    }

    void recordOrigin(long originNanos, long now) {
        if (originNanos > newestOriginNanos) {
            newestOriginNanos = originNanos;
            lastArrivalNanos = now;
            lastLatencyNanos = now - originNanos;
            cause = List.of();
        }
    }

    long getNewestOriginNanos() {
        return newestOriginNanos;
    }

    void recordBusyProducer(long now) {
        lastBusyNanos = now;
    }

    /** Returns whether the newest input is older than {@code maxAgeNanos}, while a busy producer or a late segment shows that there is newer input. */
    boolean isBehind(long now, long maxAgeNanos) {
        long delayNanos = lastLatencyNanos > maxAgeNanos ? Math.max(lastBusyNanos, lastArrivalNanos) : lastBusyNanos;
        return now - (lastArrivalNanos - lastLatencyNanos) > maxAgeNanos && now - delayNanos < maxAgeNanos;
    }

    /** Returns null if no input has arrived yet, and a replica is still being connected to. */
    @Nullable
    List<MissingInput> findCause(long now, long maxDelayNanos, List<Upstream> upstreams, MissingInput producer) {
        connectEndNanos = Math.min(connectEndNanos, now + maxDelayNanos / 4);
        if (newestOriginNanos == OriginTimeline.NO_ORIGIN
                && now < connectEndNanos
                && cause.isEmpty()
                && upstreams.stream().anyMatch(Upstream::isConnecting)) {
            return null;
        }
        if (newestOriginNanos > now - FeedReceiver.HEDGE_SILENCE_NANOS) {
            cause = List.of();
            return cause;
        }
        boolean isUrgent =
                newestOriginNanos <= now - maxDelayNanos / 5 * 4 && newestOriginNanos >= now - 2 * maxDelayNanos;
        List<MissingInput> currentCause = findCurrentCause(upstreams, producer, isUrgent);
        if (!currentCause.isEmpty()) {
            cause = currentCause;
            lastStallNanos = now;
        } else if (now - lastStallNanos > RECOVERY_NANOS) {
            cause = List.of();
        }
        // Output that is not due yet is no evidence that the stall continues: it may wait for a deadline or for the
        // query's start.
        boolean isOverdue = newestOriginNanos != OriginTimeline.NO_ORIGIN && newestOriginNanos <= now - maxDelayNanos;
        return isOverdue ? cause : currentCause;
    }

    private List<MissingInput> findCurrentCause(List<Upstream> upstreams, MissingInput producer, boolean isUrgent) {
        long silenceNanos = isUrgent ? URGENT_SILENCE_NANOS : FeedReceiver.HEDGE_SILENCE_NANOS;
        List<MissingInput> reports = new ArrayList<>();
        List<MissingInput> silentInput = List.of();
        for (Upstream upstream : upstreams) {
            // The reports of a replica on a slow link are as outdated as its segments.
            if (isUrgent && upstream.getReportAgeNanos() > MAX_REPORT_AGE_NANOS) {
                continue;
            }
            if (upstream.isProducing(silenceNanos)) {
                // A replica that has just started reports a silence, so one that gets input takes precedence.
                if (upstream.getStalledOn().stream().noneMatch(input -> input.cause() == MissingInput.Cause.SILENT)) {
                    return upstream.getStalledOn();
                }
                silentInput = silentInput.isEmpty() ? upstream.getStalledOn() : silentInput;
            }
            if (upstream.isResponsive(silenceNanos) && !upstream.getStalledOn().isEmpty()) {
                reports.addAll(upstream.getStalledOn());
            }
        }
        if (!silentInput.isEmpty()) {
            return silentInput;
        }
        return reports.isEmpty() ? List.of(producer) : MissingInputs.merge(reports);
    }
}
