package org.australis.ingest.store;

import org.australis.core.time.Timestamps;
import org.australis.ingest.PartitionView;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.StreamSpan;
import org.jspecify.annotations.Nullable;

/**
 * Decides which offers a disk without ample space drops: all that live readers no longer need. It remembers where the dropped ones were,
 * since the log can no longer be compared with them.
 */
final class OfferExpiry {
    /** An offer stays for one to two periods. */
    private static final long PERIOD_NANOS = PartitionView.ARRIVAL_HISTORY_NANOS + Timestamps.SECOND;

    private final OfferLog offers;
    private final StreamSet expiredStreams = new StreamSet();
    private long expiredFrom = Timestamps.END;
    private long expiredTo = Timestamps.BEGINNING;

    /** The offers at {@link #markNanos}: their last index, and their extent. */
    private long markedIndex;

    private @Nullable StreamSpan markedExtent;
    private long markNanos = Long.MIN_VALUE;

    OfferExpiry(OfferLog offers) {
        this.offers = offers;
    }

    /** Drops the offers of the previous period once that has ended, and returns whether there were any. */
    boolean tryExpireOffers(long nowNanos) {
        if (nowNanos - PERIOD_NANOS < markNanos) {
            return false;
        }
        StreamSpan extent = markedExtent;
        boolean hasExpiredOffers = extent != null && markedIndex >= offers.getFirstIndex();
        if (extent != null && hasExpiredOffers) {
            expiredStreams.or(extent.streams());
            expiredFrom = Math.min(expiredFrom, extent.from());
            expiredTo = Math.max(expiredTo, extent.to());
            offers.removeOffersBefore(markedIndex + 1);
        }
        markNanos = nowNanos;
        markedIndex = offers.getLog().getLastIndex();
        markedExtent = offers.findExtent();
        return hasExpiredOffers;
    }

    /** Returns whether an observer may have read other rows for the span of {@code segment} from an offer that has expired. */
    boolean mayOverlapExpiredOffer(LogEntry.Segment segment) {
        return segment.from() < expiredTo
                && segment.to() > expiredFrom
                && segment.streams().intersects(expiredStreams);
    }

    /** Call it when the observers have been discarded. */
    void forgetExpiredOffers() {
        expiredStreams.clear();
        expiredFrom = Timestamps.END;
        expiredTo = Timestamps.BEGINNING;
    }
}
