package org.australis.lab.skywatch.check;

import java.util.List;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.time.Timestamps;
import org.australis.protocol.feed.FeedState;

/** Figures on the states that one subscription went through. Times are wall-clock nanoseconds. */
public record StateHistory(List<SubscriptionHistory.Receipt> receipts) {
    /** Returns how long the reported state was stalled within {@code [from, to)}. */
    public long measureStalledNanos(long from, long to) {
        long total = 0;
        long stallStart = Timestamps.END;
        for (SubscriptionHistory.Receipt receipt : receipts) {
            if (receipt.event() instanceof QueryEvent.Status status) {
                long time = Math.clamp(receipt.time(), from, to);
                total += stallStart == Timestamps.END ? 0 : time - stallStart;
                stallStart = status.state() == FeedState.STALLED ? time : Timestamps.END;
            }
        }
        return total + (stallStart == Timestamps.END ? 0 : to - stallStart);
    }

    /** Returns when a fallback head first served the subscription, or END. */
    public long findFallbackTime() {
        return receipts.stream()
                .filter(receipt -> receipt.event() instanceof QueryEvent.Status status && status.fallback())
                .mapToLong(SubscriptionHistory.Receipt::time)
                .findFirst()
                .orElse(Timestamps.END);
    }

    /** Counts the tentative events that cover time after {@code from} and were received before {@code to}. */
    public long countTentativeSpans(long from, long to) {
        return receipts.stream()
                .filter(receipt -> receipt.time() < to
                        && receipt.event() instanceof QueryEvent.Tentative tentative
                        && tentative.to() > from)
                .count();
    }

    /** Returns the first time from {@code from} on at which the subscriber knew that input was missing, or END. */
    public long findNotificationTime(long from) {
        return receipts.stream()
                .filter(receipt -> receipt.time() >= from && reportsMissingInput(receipt.event()))
                .mapToLong(SubscriptionHistory.Receipt::time)
                .findFirst()
                .orElse(Timestamps.END);
    }

    /**
     * Returns when the output was stable and current again after the last report of missing input in
     * {@code [from, to)}: {@code from} if there was no such report, and END if it never recovered.
     */
    public long findStabilizationTime(long from, long to) {
        long stabilizationTime = from;
        for (SubscriptionHistory.Receipt receipt : receipts) {
            if (receipt.time() >= from && receipt.time() < to && reportsMissingInput(receipt.event())) {
                stabilizationTime = Timestamps.END;
            } else if (stabilizationTime == Timestamps.END && receipt.current()) {
                stabilizationTime = receipt.time();
            }
        }
        return stabilizationTime;
    }

    private static boolean reportsMissingInput(QueryEvent event) {
        return event instanceof QueryEvent.Tentative
                || (event instanceof QueryEvent.Status status
                        && (status.state() == FeedState.STALLED || status.state() == FeedState.TENTATIVE));
    }
}
