package org.australis.ingest.store;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchRanges;
import org.australis.core.io.Environment;
import org.australis.core.time.Timestamps;
import org.australis.ingest.log.EncodedEntry;
import org.australis.ingest.log.EntryLog;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.Coverage;
import org.australis.ingest.state.PartitionState;
import org.australis.ingest.state.StreamSpan;
import org.australis.protocol.source.LogOutline;
import org.jspecify.annotations.Nullable;

/**
 * Segments that are readable although the local log lacks them: the member has no primary or is catching up, so that they have
 * overflowed the {@link OfferBuffer}. They are on disk, never overlap each other, and do not outlive the process.
 */
final class OfferLog {
    private static final int HEAP_BYTES_PER_UNMATCHED_SEGMENT = 16 << 10;

    private final RowLog rows;
    private final List<Coverage> coverages = new ArrayList<>();

    /** The oldest offers that the log has not got in equal form. It usually gets them so, and they then need no search. */
    private final Set<LogEntry.Segment> unmatchedSegments = new HashSet<>();

    private final long maxUnmatchedCount;
    private long firstIndex = 1;

    /** No offer begins before it. */
    private long minFrom = Timestamps.END;

    OfferLog(Environment environment, String path, long maxChunkBytes) {
        maxUnmatchedCount = environment.capacities().heapBytes() / HEAP_BYTES_PER_UNMATCHED_SEGMENT;
        environment.storage().delete(path);
        rows = new RowLog(
                environment,
                new EntryLog(
                        environment, path, maxChunkBytes, LogOutline.EMPTY, Timestamps.BEGINNING, _ -> false, null));
    }

    boolean isEmpty() {
        return firstIndex > rows.getLog().getLastIndex();
    }

    void close() {
        rows.close();
    }

    EntryLog getLog() {
        return rows.getLog();
    }

    /** Returns the index of the first offer that has not been released. */
    long getFirstIndex() {
        return firstIndex;
    }

    void add(LogEntry.Segment segment, EncodedEntry encoded, @Nullable Batch decodedRows) {
        rows.append(encoded, decodedRows);
        recordOffer(segment);
    }

    /** Returns the streams and the time that contain all offers, or null if there is none. */
    @Nullable
    StreamSpan findExtent() {
        StreamSet streams = new StreamSet();
        long to = Timestamps.BEGINNING;
        for (int stream = 0; stream < coverages.size(); stream++) {
            streams.set(stream, coverages.get(stream).getLastBoundary() != Timestamps.BEGINNING);
            to = Math.max(to, coverages.get(stream).getLastBoundary());
        }
        return isEmpty() ? null : new StreamSpan(streams, minFrom, to);
    }

    /** Returns the offers that have not been released, oldest first. */
    List<LogEntry.Segment> listSegments() {
        return LongStream.rangeClosed(firstIndex, getLog().getLastIndex())
                .mapToObj(index -> (LogEntry.Segment) getLog().getEntry(index))
                .toList();
    }

    /** Removes the offers before {@code index}, whether or not the log has their rows. */
    void removeOffersBefore(long index) {
        firstIndex = index;
        coverages.clear();
        unmatchedSegments.clear();

        minFrom = Timestamps.END;
        listSegments().forEach(this::recordOffer);
        getLog().trim(firstIndex - 1, Timestamps.END);
    }

    private void recordOffer(LogEntry.Segment segment) {
        minFrom = Math.min(minFrom, segment.from());
        if (unmatchedSegments.size() < maxUnmatchedCount) {
            unmatchedSegments.add(segment);
        }
        segment.streams().stream().forEach(stream -> getCoverage(stream).add(segment.from(), segment.to()));
    }

    /** Adds those parts of a segment that no offer covers. */
    void addAbsentParts(SegmentRows source, StreamColumns columns) {
        LogEntry.Segment segment = source.segment();
        for (StreamSpan part : StreamSpan.collect(
                segment.streams(), stream -> getCoverage(stream).findGaps(segment.from(), segment.to()))) {
            SegmentRows piece = source.cut(part, columns);
            add(piece.segment(), piece.encoded(), piece.rows().findDecodedBatch());
        }
    }

    /** Returns whether a new entry of the log has other rows than the offers have where they overlap. */
    boolean contradicts(LogEntry.Segment segment, Supplier<BatchRanges> segmentRows, StreamColumns columns) {
        if (segment.to() <= minFrom || unmatchedSegments.remove(segment)) {
            return false;
        }
        List<StreamSpan> overlaps = StreamSpan.collect(
                segment.streams(), stream -> getCoverage(stream).intersect(segment.from(), segment.to()));
        return overlaps.stream().anyMatch(part -> !rows.hasEqualRows(firstIndex, part, segment, segmentRows, columns));
    }

    /** Passes at least the rows of {@code span} that {@code logged} does not cover to {@code result}. */
    void readUnloggedRows(
            StreamSpan span, PartitionState logged, StreamColumns columns, BiConsumer<LogEntry.Segment, Batch> result) {
        getLog().visitSegments(firstIndex, span.from(), span.to(), (index, segment) -> {
            if (!segment.streams().intersects(span.streams())) {
                return true;
            }
            for (StreamSpan part : logged.findGaps(
                    segment.streams(), Math.max(span.from(), segment.from()), Math.min(span.to(), segment.to()))) {
                rows.readRows(index)
                        .visitSlices(
                                part.from(),
                                part.to(),
                                slice -> result.accept(segment, columns.selectRows(segment, slice, part)));
            }
            return true;
        });
    }

    /** Releases the oldest offers that {@code committed} covers. */
    void releaseCommitted(PartitionState committed) {
        while (!isEmpty()
                && getLog().getEntry(firstIndex) instanceof LogEntry.Segment segment
                && committed.containsSegment(segment)) {
            unmatchedSegments.remove(segment);
            firstIndex++;
        }
        if (isEmpty()) {
            clear();
        } else {
            getLog().trim(firstIndex - 1, Timestamps.END);
        }
    }

    void clear() {
        rows.evictAfter(0);
        removeOffersBefore(getLog().getLastIndex() + 1);
    }

    private Coverage getCoverage(int stream) {
        while (coverages.size() <= stream) {
            coverages.add(new Coverage(Timestamps.BEGINNING));
        }
        return coverages.get(stream);
    }
}
