package org.australis.ingest.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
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
    private static final long OFFER_OVERHEAD_BYTES = 1024;

    /** The buffers of a node may hold this fraction of its heap, and the newest offer of one of them. */
    private static final int QUOTA_DIVISOR = 12;

    private final OfferLog overflow;
    private final long maxBytes;
    private final SequencedMap<LogEntry.Segment, SegmentRows> offers = new LinkedHashMap<>();
    private final HeapBudget.Account account;

    /** The offers by their start, so that a search passes over those of one time, however far the log is behind. */
    private final NavigableMap<Long, Map<LogEntry.Segment, SegmentRows>> offersByStart = new TreeMap<>();

    /** No offer is longer. */
    private long maxDuration;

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
        LogEntry.Segment segment = offer.segment();
        long duration = segment.to() - segment.from();
        // A negative duration has overflowed.
        maxDuration = Math.max(offers.isEmpty() ? 0 : maxDuration, duration < 0 ? Timestamps.END : duration);
        offersByStart
                .computeIfAbsent(segment.from(), _ -> new LinkedHashMap<>(2))
                .put(segment, offer);
        offers.put(offer.segment(), offer);
        account.addBytes(computeWeight(offer));
    }

    /** Returns the decoded rows of an offer that has the same bytes as {@code entry}, or null. */
    @Nullable
    Batch findRows(EncodedEntry entry) {
        SegmentRows offer =
                entry.entry() instanceof LogEntry.Segment segment && !offers.isEmpty() ? offers.get(segment) : null;
        return offer != null && Arrays.equals(offer.encoded().bytes(), entry.bytes())
                ? offer.rows().findDecodedBatch()
                : null;
    }

    /** Returns the offers that may have rows in {@code [from, to)}. */
    List<SegmentRows> findOffers(long from, long to) {
        return listOffers(from, to, segment -> segment.mayHaveRowsIn(from, to));
    }

    /**
     * Drops the offer with the extent, row count and digest of a segment that the log has just got. Offers that overlap it
     * in another way move to the overflow, which compares them.
     */
    void releaseLogged(LogEntry.Segment logged) {
        if (!offers.isEmpty() && !removeOffer(logged)) {
            listOffers(
                            logged.from(),
                            logged.to(),
                            segment -> segment.to() > logged.from()
                                    && segment.streams().intersects(logged.streams()))
                    .forEach(this::spillOffer);
        }
    }

    List<LogEntry.Segment> listSegments() {
        return List.copyOf(offers.keySet());
    }

    void clear() {
        offers.clear();
        offersByStart.clear();
        account.setBytes(0);
    }

    /** Returns the offers that satisfy {@code condition}, among at least those that overlap {@code [from, to)}, and none that begin later. */
    private List<SegmentRows> listOffers(long from, long to, Predicate<LogEntry.Segment> condition) {
        long minStart = maxDuration == Timestamps.END || from < Timestamps.BEGINNING + maxDuration
                ? Timestamps.BEGINNING
                : from - maxDuration;
        List<SegmentRows> result = new ArrayList<>();
        for (Map<LogEntry.Segment, SegmentRows> startOffers :
                offersByStart.subMap(minStart, to).values()) {
            startOffers.forEach((segment, offer) -> {
                if (condition.test(segment)) {
                    result.add(offer);
                }
            });
        }
        return result;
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
        if (offer == null) {
            return false;
        }
        account.addBytes(-computeWeight(offer));
        offersByStart.computeIfPresent(segment.from(), (_, startOffers) -> {
            startOffers.remove(segment);
            return startOffers.isEmpty() ? null : startOffers;
        });
        return true;
    }

    private static long computeWeight(SegmentRows offer) {
        return OFFER_OVERHEAD_BYTES
                + offer.encoded().bytes().length
                + offer.rows().estimateBytes();
    }
}
