package org.australis.ingest.store;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchRanges;
import org.australis.core.io.Environment;
import org.australis.core.time.Timestamps;
import org.australis.ingest.log.EncodedEntry;
import org.australis.ingest.log.EntryLog;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.SegmentDigest;
import org.australis.ingest.state.StreamSpan;
import org.jspecify.annotations.Nullable;

/** Reads the rows of an {@link EntryLog} through a cache of decoded batches. */
final class RowLog {
    /** Decoding such an entry costs less than reading it again for the next span that overlaps it. */
    private static final int MAX_SMALL_ENTRY_BYTES = 4 << 10;

    private static final long CACHE_BYTES = 8 << 20;
    private static final long IDLE_TIMEOUT_NANOS = 1500 * Timestamps.MILLISECOND;

    private final EntryLog log;
    private final BatchCache<Long> batchesByIndex;

    RowLog(Environment environment, EntryLog log) {
        batchesByIndex = new BatchCache<>(environment, CACHE_BYTES, IDLE_TIMEOUT_NANOS);
        this.log = log;
    }

    EntryLog getLog() {
        return log;
    }

    /** Appends an entry. {@code rows} are its rows if the caller has decoded them. */
    void append(EncodedEntry entry, @Nullable Batch rows) {
        log.append(entry);
        if (rows != null && !rows.isEmpty()) {
            batchesByIndex.getOrLoad(log.getLastIndex(), () -> BatchRanges.wrapBatch(rows));
        }
    }

    /** Drops the cached rows of the entries after {@code index}. */
    void evictAfter(long index) {
        batchesByIndex.removeIf(cachedIndex -> cachedIndex > index);
    }

    void close() {
        batchesByIndex.removeIf(_ -> true);
        log.close();
    }

    /** Adds the rows of an entry to {@code collector}, which decodes them later unless they are cached or small. */
    void collectRows(long index, LogEntry.Segment segment, SpanCollector collector) {
        BatchRanges cachedRows = batchesByIndex.findBatch(index);
        if (cachedRows != null) {
            collector.addSegmentLater(segment, cachedRows);
        } else if (log.findRange(index, index + 1, 0).byteCount() <= MAX_SMALL_ENTRY_BYTES) {
            collector.addSegmentLater(segment, readRows(index));
        } else {
            collector.deferEntry(segment, log.readEntry(index));
        }
    }

    BatchRanges readRows(long index) {
        return batchesByIndex.getOrLoad(index, () -> log.readEntry(index).decodeRows());
    }

    /**
     * Returns whether the entries from {@code minIndex} on have the same rows in {@code part} as {@code segment} has. It
     * compares row counts and 64-bit digests, and decodes only segments that the part cuts or that have an earlier digest version.
     */
    boolean hasEqualRows(
            long minIndex,
            StreamSpan part,
            LogEntry.Segment segment,
            Supplier<BatchRanges> rows,
            StreamColumns columns) {
        Fingerprint expected = new Fingerprint(SegmentDigest.CURRENT_VERSION);
        expected.add(part, segment, rows, columns);
        return matchesFingerprint(expected, new Fingerprint(SegmentDigest.CURRENT_VERSION), minIndex, part, columns);
    }

    /** The result is empty if a trimmed segment is unknown or has rows both inside and outside the part, or if two differ in their digest version. */
    Optional<Boolean> compareTrimmedRows(
            TrimmedDigests digests, StreamSpan part, SegmentRows segment, StreamColumns columns) {
        for (int version : List.of(SegmentDigest.CURRENT_VERSION, SegmentDigest.BYTEWISE_VERSION)) {
            Fingerprint actual = new Fingerprint(version);
            if (digests.visitSegments(part.from(), part.to(), trimmed -> actual.tryAddUncut(part, trimmed))) {
                Fingerprint expected = new Fingerprint(version);
                expected.add(part, segment.segment(), segment::rows, columns);
                return Optional.of(matchesFingerprint(expected, actual, log.getContiguousStart(), part, columns));
            }
        }
        return Optional.empty();
    }

    /** Adds the entries from {@code minIndex} on to {@code actual}, and compares it with {@code expected}. */
    private boolean matchesFingerprint(
            Fingerprint expected, Fingerprint actual, long minIndex, StreamSpan part, StreamColumns columns) {
        log.visitSegments(minIndex, part.from(), part.to(), part.streams(), (index, stored) -> {
            actual.add(part, stored, () -> readRows(index), columns);
            return actual.rowCount <= expected.rowCount;
        });
        return actual.rowCount == expected.rowCount && actual.digest == expected.digest;
    }

    private static final class Fingerprint {
        private final int digestVersion;
        private long rowCount;
        private long digest;

        Fingerprint(int digestVersion) {
            this.digestVersion = digestVersion;
        }

        void add(StreamSpan part, LogEntry.Segment segment, Supplier<BatchRanges> rows, StreamColumns columns) {
            if (!tryAddUncut(part, segment)) {
                rows.get().visitSlices(part.from(), part.to(), slice -> {
                    Batch selected = columns.selectRows(segment, slice, part);
                    rowCount += selected.rowCount();
                    digest += SegmentDigest.computeDigest(selected, digestVersion, segment.schemaVersion());
                });
            }
        }

        /** Adds a segment whose rows are all outside the part, or all inside it with a digest of this version. Returns false for any other. */
        boolean tryAddUncut(StreamSpan part, LogEntry.Segment segment) {
            if (!segment.mayHaveRowsIn(part.from(), part.to())
                    || !segment.streams().intersects(part.streams())) {
                return true;
            }
            boolean isInside = segment.digestVersion() == digestVersion
                    && part.from() <= segment.firstRowTime()
                    && segment.rowsEnd() <= part.to()
                    && (part.streams().equals(segment.streams())
                            || segment.streams().stream().allMatch(part.streams()::get));
            if (isInside) {
                rowCount += segment.rowCount();
                digest += segment.digest();
            }
            return isInside;
        }
    }
}
