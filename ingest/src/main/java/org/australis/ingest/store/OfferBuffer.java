package org.australis.ingest.store;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.australis.core.batch.Batch;
import org.australis.core.io.HeapBudget;
import org.australis.core.time.Timestamps;
import org.australis.ingest.log.EncodedEntry;
import org.australis.ingest.log.LogEntry;
import org.jspecify.annotations.Nullable;

/**
 * The newest offers, in memory. The log usually gets an equal entry a moment later, so such an offer causes no file I/O.
 * A buffered offer overlaps no other offer and no entry of the log. Each call that throws has lost no offer.
 */
final class OfferBuffer {
    /** Also limits the number of offers, which each read passes over. */
    private static final long OFFER_OVERHEAD_BYTES = 1024;

    /** The buffers of a node may hold this fraction of its heap, and the newest offer of one of them. */
    private static final int QUOTA_DIVISOR = 12;

    private final OfferLog overflow;
    private final long maxBytes;
    private final SequencedMap<LogEntry.Segment, SegmentRows> offers = new LinkedHashMap<>();
    private final HeapBudget.Account account;

    /** No offer begins before it, so an older entry of a backlog needs no search. */
    private long minFrom;

    OfferBuffer(OfferLog overflow, HeapBudget heap, long maxBytes) {
        account = heap.openAccount(HeapBudget.Holder.INGEST_OFFERS);
        this.overflow = overflow;
        this.maxBytes = maxBytes;
    }

    /** Adds an offer. If the buffer has reached {@code maxBytes}, its oldest offers move to the overflow first. */
    void add(SegmentRows offer) {
        while (account.getBytes() >= maxBytes || (!offers.isEmpty() && account.isHolderOverQuota(QUOTA_DIVISOR))) {
            spillOffer(offers.firstEntry().getValue());
        }
        if (account.isHolderOverQuota(QUOTA_DIVISOR)) {
            writeOffer(offer);
            return;
        }
        minFrom = Math.min(
                offers.isEmpty() ? Timestamps.END : minFrom, offer.segment().from());
        offers.put(offer.segment(), offer);
        account.addBytes(computeWeight(offer));
    }

    /** Returns the decoded rows of an offer that has the same bytes as {@code entry}, or null. */
    @Nullable
    Batch findRows(EncodedEntry entry) {
        SegmentRows offer = entry.entry() instanceof LogEntry.Segment segment && segment.to() > minFrom
                ? offers.get(segment)
                : null;
        return offer != null && Arrays.equals(offer.encoded().bytes(), entry.bytes())
                ? offer.rows().findDecodedBatch()
                : null;
    }

    /** Returns the offers that may have rows in {@code [from, to)}. */
    List<SegmentRows> findOffers(long from, long to) {
        return offers.values().stream()
                .filter(offer -> offer.segment().mayHaveRowsIn(from, to))
                .toList();
    }

    /**
     * Drops the offer with the extent, row count and digest of a segment that the log has just got. Offers that overlap it
     * in another way move to the overflow, which compares them.
     */
    void releaseLogged(LogEntry.Segment logged) {
        if (offers.isEmpty() || logged.to() <= minFrom || removeOffer(logged)) {
            return;
        }
        offers.values().stream()
                .filter(offer -> offer.segment().from() < logged.to()
                        && offer.segment().to() > logged.from()
                        && offer.segment().streams().intersects(logged.streams()))
                .toList()
                .forEach(this::spillOffer);
    }

    List<LogEntry.Segment> listSegments() {
        return List.copyOf(offers.keySet());
    }

    void clear() {
        offers.clear();
        account.setBytes(0);
    }

    private void spillOffer(SegmentRows offer) {
        writeOffer(offer);
        removeOffer(offer.segment());
    }

    private void writeOffer(SegmentRows offer) {
        overflow.add(offer.segment(), offer.encoded(), offer.rows().findDecodedBatch());
    }

    private boolean removeOffer(LogEntry.Segment segment) {
        SegmentRows offer = offers.remove(segment);
        account.addBytes(offer == null ? 0 : -computeWeight(offer));
        return offer != null;
    }

    private static long computeWeight(SegmentRows offer) {
        return OFFER_OVERHEAD_BYTES
                + offer.encoded().bytes().length
                + offer.rows().estimateBytes();
    }
}
