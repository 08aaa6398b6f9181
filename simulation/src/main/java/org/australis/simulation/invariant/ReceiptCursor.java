package org.australis.simulation.invariant;

import java.util.List;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.time.Timestamps;
import org.australis.protocol.feed.FeedState;
import org.australis.simulation.history.SubscriberHistory;

/** Replays a subscriber's history to give its status and stable frontier at increasing times. */
final class ReceiptCursor {
    private final List<SubscriberHistory.Receipt> receipts;
    private int nextIndex;
    private boolean awaitsOutput;
    private long tentativeEventTime = Timestamps.BEGINNING;
    private long resumptionTime = Timestamps.BEGINNING;
    private long lastFallbackTime = Timestamps.BEGINNING;
    private QueryEvent.Status status = new QueryEvent.Status(FeedState.STABLE, List.of());
    private long stableFrontier;

    ReceiptCursor(SubscriberHistory subscriber) {
        receipts = subscriber.getReceipts();
        stableFrontier = subscriber.getQueryStart();
    }

    void advanceTo(long time) {
        while (nextIndex < receipts.size() && receipts.get(nextIndex).time() <= time) {
            SubscriberHistory.Receipt receipt = receipts.get(nextIndex++);
            lastFallbackTime = status.fallback() ? receipt.time() : lastFallbackTime;
            if (receipt.event() instanceof QueryEvent.Status newStatus) {
                awaitsOutput |= newStatus.state() == FeedState.STALLED;
            } else if (awaitsOutput) {
                awaitsOutput = false;
                resumptionTime = receipt.time();
            }
            switch (receipt.event()) {
                case QueryEvent.Status newStatus -> status = newStatus;
                case QueryEvent.Stable stable -> stableFrontier = stable.to();
                case QueryEvent.Tentative _ -> tentativeEventTime = receipt.time();
                default -> {}
            }
        }
    }

    /** Returns the last time at which the status named a fallback head, which is {@code END} while it does. */
    long getLastFallbackTime() {
        return status.fallback() ? Timestamps.END : lastFallbackTime;
    }

    QueryEvent.Status getStatus() {
        return status;
    }

    /** Returns when output last arrived after a STALLED status. */
    long getResumptionTime() {
        return resumptionTime;
    }

    /** Returns whether the state is stable and the stable frontier is at least {@code minFrontier}. */
    boolean isStableUpTo(long minFrontier) {
        return status.state() == FeedState.STABLE && stableFrontier >= minFrontier;
    }

    /** Returns when the last tentative event arrived. */
    long getTentativeEventTime() {
        return tentativeEventTime;
    }

    long getStableFrontier() {
        return stableFrontier;
    }
}
