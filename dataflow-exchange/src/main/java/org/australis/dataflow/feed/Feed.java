package org.australis.dataflow.feed;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.australis.core.io.Capacities;
import org.australis.core.io.HeapBudget;
import org.australis.core.io.Storage;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.protocol.feed.MissingInput;
import org.jspecify.annotations.Nullable;

/**
 * What is known of one fragment's output: a contiguous stable prefix and, beyond it, tentative segments and stable ones
 * that arrived early. The producer and each consumer hold one. Memory does not grow with the rows held.
 */
public final class Feed {
    /** The decoded size at which a reader's step ends. A block of 64 KiB can hold hundreds of megabytes of constant values. */
    static final long DECODING_STEP_BYTES = 4 << 20;

    /** A spilled segment has about the size of a block, and moving it takes a read and a write. */
    private static final int MAX_MOVED_SEGMENT_COUNT = 16;

    /** All feeds of a node may hold this fraction of its heap. Beyond it, each keeps that fraction of a block. */
    private static final int QUOTA_DIVISOR = 12;

    private final SegmentLog log;
    private final Overlay overlay;

    private final int stepRowCount;
    private final int prefetchBytes;
    private final int blockBytes;
    private HeapBudget.@Nullable Account account;
    private long liveFrontier;
    private long quotaBytes = Long.MAX_VALUE;
    private @Nullable Runnable deferralListener;

    public Feed(Storage storage, String directory, long start) {
        this(storage, directory, start, Capacities.DEFAULT);
    }

    /** Opens the feed in a directory. Stored stable segments that are contiguous from {@code start} are kept. */
    public Feed(Storage storage, String directory, long start, Capacities capacities) {
        this(storage, directory, start, start, capacities);
    }

    /** Opens a feed whose stable prefix has been synced up to {@code syncedEnd}. What it lacks of that is damaged. */
    public Feed(Storage storage, String directory, long start, long syncedEnd, Capacities capacities) {
        stepRowCount = capacities.stepRowCount();
        blockBytes = capacities.blockBytes();
        prefetchBytes = capacities.getPrefetchBytes();
        log = new SegmentLog(storage, directory + "/stable", start, syncedEnd, capacities.blockBytes());
        overlay = new Overlay(storage, directory + "/tentative", capacities.blockBytes());
        liveFrontier = log.getEnd();
    }

    /** Counts the rows in memory in {@code heap} until the feed is closed, and moves them to disk sooner while that is scarce. */
    public void limitMemory(HeapBudget heap) {
        account = heap.openAccount(HeapBudget.Holder.FEEDS);
    }

    /** Returns {@link Capacities#stepRowCount}. */
    public int getStepRowCount() {
        return stepRowCount;
    }

    public long getRetainedFrom() {
        return log.getStart();
    }

    public long getStableFrontier() {
        return log.getEnd();
    }

    /** Returns the end of the newest segment. */
    public long getLiveFrontier() {
        return liveFrontier;
    }

    /** Returns what the newest segment lacks. */
    public List<MissingInput> getMissingAtLiveFrontier() {
        Segment last = overlay.findLast();
        return last == null ? List.of() : last.missing();
    }

    /** Returns the start of the first stable segment beyond the stable frontier, or {@code Timestamps.END}. */
    public long findEarlyStableStart() {
        return overlay.findFirstStableStart();
    }

    /** Returns the parts of a span for which the feed has no segment. */
    public List<Span> findGaps(long from, long to) {
        return overlay.findGaps(Math.max(from, log.getEnd()), to);
    }

    /**
     * Merges a segment. Stable content is never replaced. Tentative content is replaced by stable content, and by content
     * over a strict superset of its input.
     *
     * @return the spans whose rows or absent input have changed, which includes spans that had no segment
     */
    public List<Span> accept(Segment segment) {
        if (segment.to() <= log.getEnd()) {
            return List.of();
        }
        boolean isNewest = segment.from() >= liveFrontier;
        liveFrontier = Math.max(liveFrontier, segment.to());
        Segment incoming = segment.slice(log.getEnd(), Timestamps.END);
        if (isNewest || overlay.isEmpty()) {
            store(incoming);
            return List.of(new Span(incoming.from(), incoming.to()));
        }
        SpanSet replaced = new SpanSet();
        SpanSet changed = new SpanSet();
        for (Span gap : overlay.findGaps(incoming.from(), incoming.to())) {
            replaced.add(gap.from(), gap.to());
            changed.add(gap.from(), gap.to());
        }
        for (Segment overlapping : overlay.findOverlapping(incoming.from(), incoming.to())) {
            Segment old = overlapping.slice(incoming.from(), incoming.to());

            if (old.lacksInputOf(incoming)
                    && !incoming.slice(old.from(), old.to()).lacksInputOf(old)) {
                replaced.add(old.from(), old.to());
                changed.add(old.from(), old.to());
            } else if (incoming.isStable() && !old.isStable()) {
                replaced.add(old.from(), old.to());
                // Complete input can still differ from what commits, after a change of the ingest primary.
                if (haveDifferentRows(old, incoming)) {
                    changed.add(old.from(), old.to());
                }
            }
        }
        for (Span span : replaced.toList()) {
            store(incoming.slice(span.from(), span.to()));
        }
        return changed.toList();
    }

    /**
     * Makes the segments of a span stable, if they are complete and their rows have the digest of the stable rows.
     *
     * @return whether the whole span is stable now
     */
    public boolean confirm(Span span, long digest) {
        if (span.from() < log.getEnd()
                || !overlay.findGaps(span.from(), span.to()).isEmpty()) {
            return span.to() <= log.getEnd();
        }
        long storedDigest = 0;
        for (Segment stored : overlay.findOverlapping(span.from(), span.to())) {
            if (!stored.getLabel().isComplete()) {
                return false;
            }
            storedDigest += stored.slice(span.from(), span.to()).computeDigest();
        }
        if (storedDigest != digest) {
            return false;
        }
        overlay.markStable(span.from(), span.to());
        extendStablePrefix();
        return true;
    }

    /** Returns the parts of the segments in {@code [from, to)}, in time order. Gaps are omitted. */
    public List<Segment> read(long from, long to) {
        List<Segment> segments = new ArrayList<>();
        log.read(from, to, segments);
        if (to > log.getEnd() && from < to) {
            for (Segment segment : overlay.findOverlapping(from, to)) {
                segments.add(segment.slice(from, to));
            }
        }
        return segments;
    }

    /**
     * Calls back, possibly at once, when the stable block at {@code from} and the blocks up to the callback's argument can
     * be read without waiting for the disk. That holds only during the callback. The feed may be trimmed or closed by then.
     */
    public void prefetch(long from, LongConsumer callback) {
        log.prefetch(from, prefetchBytes, callback);
    }

    /** Returns the time of the last row in {@code [from, limit)} of the stable block at {@code from}, if the feed still has that. */
    public OptionalLong findLastRowTimeOfBlock(long from, long limit) {
        if (log.isClosed() || from < log.getStart() || from >= log.getEnd()) {
            return OptionalLong.empty();
        }
        return read(from, Math.min(limit, log.findBlockEnd(from))).stream()
                .filter(segment -> segment.getRowCount() > 0)
                .reduce((_, later) -> later)
                .stream()
                .flatMap(segment -> segment.decodeParts().stream())
                .flatMapToLong(rows -> Arrays.stream(rows.times(), 0, rows.rowCount()))
                .max();
    }

    /** Returns a time in {@code (from, limit]} up to which the feed holds one block, or about {@code maxRowCount} rows. */
    public long findStepEnd(long from, long limit, int maxRowCount) {
        long cursor = from < log.getEnd() ? log.findBlockEnd(from) : from;
        if (cursor < log.getEnd() || cursor >= limit) {
            return Math.min(cursor, limit);
        }
        long rowCount = 0;
        for (Segment segment : overlay.findOverlapping(cursor, limit)) {
            rowCount += segment.getRowCount() + 1L;
            if (rowCount >= maxRowCount) {
                return Math.min(segment.to(), limit);
            }
        }
        return limit;
    }

    /**
     * Like {@link #findStepEnd}, for a reader that decodes the step. It also ends with the segment that takes the decoded size to
     * {@link #DECODING_STEP_BYTES}. Throws like {@link #read}.
     */
    public long findDecodingStepEnd(long from, long limit, int maxRowCount) {
        long end = findStepEnd(from, limit, maxRowCount);
        long byteCount = 0;
        for (Segment segment : read(from, end)) {
            byteCount += segment.estimateDecodedBytes();
            if (byteCount >= DECODING_STEP_BYTES) {
                return segment.to();
            }
        }
        return end;
    }

    /** Discards the stable segments before {@code time}. Under a quota, this may advance the stable frontier. */
    public void trim(long time) {
        log.trim(time);
        extendStablePrefix();
    }

    /**
     * Bounds the early stable segments that one call moves to the stable prefix. Where some remain, the feed calls
     * {@code listener}, which must arrange a later call of {@link #extendStablePrefix}.
     */
    public void setDeferralListener(Runnable listener) {
        deferralListener = listener;
    }

    /** Moves the stable segments that follow the stable prefix to it, as far as the quota allows. */
    public void extendStablePrefix() {
        int movedCount = 0;
        for (Segment next = overlay.findStartingAt(log.getEnd());
                next != null && next.isStable() && !isStablePrefixFull();
                next = overlay.findStartingAt(log.getEnd())) {
            if (deferralListener != null && movedCount++ == MAX_MOVED_SEGMENT_COUNT) {
                deferralListener.run();
                return;
            }
            appendStable(next.loadIntoMemory());
        }
        updateAccount();
    }

    /** Discards the segments from {@code time} on, which must not be before the stable frontier. */
    public void discardFrom(long time) {
        overlay.remove(time, Timestamps.END);
        liveFrontier = Math.min(liveFrontier, time);
    }

    /** Continues at {@code time} if the stable prefix ends before it. The owner needs nothing earlier any more. */
    public void skipTo(long time) {
        if (time > log.getEnd()) {
            log.skipTo(time);
            continueAtLogEnd();
        }
    }

    /** Like {@link #skipTo}, but keeps the stable prefix, and leaves a damaged span before {@code time}. */
    public void skipDamagedSpan(long time) {
        if (time > log.getEnd()) {
            log.appendGap(time);
            continueAtLogEnd();
        }
    }

    /** Returns the parts of {@code [from, to)} that are known to be unreadable, although they are in the stable prefix. */
    public List<Span> findDamagedSpans(long from, long to) {
        return log.findDamagedSpans(from, to);
    }

    /** Stores consecutive stable segments for a damaged span. */
    public void repair(List<Segment> segments) {
        log.repair(segments);
    }

    /** Verifies the next few blocks of the stable prefix, so that damage is found before a reader needs them. */
    public void scrubNextBlocks() {
        log.scrubNextBlocks();
    }

    /**
     * Limits the size of a consumer's feed. The stable prefix grows only up to the quota, and later segments wait beyond
     * it. If those exceed the rest of the quota, they are evicted, to be fetched again.
     */
    public void applyQuota(long newQuotaBytes) {
        quotaBytes = newQuotaBytes;
        if (!overlay.isEmpty() && log.countBytes() + overlay.getSpilledBytes() >= quotaBytes) {
            overlay.removeBefore(Timestamps.END);
        }
    }

    /** Returns about the size of the stable prefix that this process has stored and not trimmed. */
    public long countStableBytes() {
        return log.countBytes();
    }

    public boolean isStablePrefixFull() {
        return log.countBytes() >= quotaBytes;
    }

    /** Returns whether enough of the quota is free to make a fetch worth its start. */
    public boolean hasSpaceForBacklog() {
        return log.countBytes() <= quotaBytes / 2;
    }

    /** Returns a future that completes when the stable prefix is durable. Calls must not overlap. */
    public CompletableFuture<Void> sync() {
        CompletableFuture<Void> sync = log.sync();
        updateAccount();
        return sync;
    }

    /** Closes the files. The synced stable prefix stays on disk. */
    public void close() {
        log.close();
        if (account != null) {
            account.setBytes(0);
            account = null;
        }
        overlay.removeBefore(Timestamps.END);
    }

    private static boolean haveDifferentRows(Segment old, Segment incoming) {
        return old.computeDigest() != incoming.slice(old.from(), old.to()).computeDigest();
    }

    /** Replaces the content of a span between the stable and live frontiers, whichever input it lacks. */
    public void store(Segment segment) {
        if (!segment.isStable() || segment.from() > log.getEnd() || isStablePrefixFull()) {
            overlay.put(segment);
            enforceMemoryQuota();
        } else {
            appendStable(segment);
            extendStablePrefix();
        }
    }

    private void continueAtLogEnd() {
        overlay.removeBefore(log.getEnd());
        liveFrontier = Math.max(liveFrontier, log.getEnd());
        extendStablePrefix();
    }

    private void appendStable(Segment segment) {
        log.append(segment);
        if (!overlay.isEmpty()) {
            overlay.removeBefore(log.getEnd());
        }
        enforceMemoryQuota();
    }

    private void enforceMemoryQuota() {
        updateAccount();
        if (account != null
                && account.getBytes() > blockBytes / QUOTA_DIVISOR
                && account.isHolderOverQuota(QUOTA_DIVISOR)) {
            log.flush();
            overlay.spillAllRows();
            updateAccount();
        }
    }

    private void updateAccount() {
        if (account != null) {
            account.setBytes(log.getTailBytes() + overlay.getUnspilledBytes());
        }
    }
}
