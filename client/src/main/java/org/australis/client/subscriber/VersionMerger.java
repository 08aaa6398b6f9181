package org.australis.client.subscriber;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.protocol.feed.Feed;
import org.australis.protocol.feed.MissingInputs;
import org.australis.protocol.feed.Segment;

/** Merges the tentative versions of a monotonic feed, in which a row that is true for some input is true for more input. */
final class VersionMerger {
    private VersionMerger() {}

    /** Adds the rows of {@code segment} that {@code feed} lacks, and returns the spans that have changed. */
    static List<Span> mergeSegment(Feed feed, Segment segment) {
        int weight = MissingInputs.weighAbsentInput(segment.missing());
        if (weight == 0) {
            return feed.accept(segment, false);
        }
        List<Segment> oldSegments = feed.read(Math.max(segment.from(), feed.getStableFrontier()), segment.to());
        SpanSet changedSpans = new SpanSet();
        feed.accept(segment, false).forEach(span -> changedSpans.add(span.from(), span.to()));
        for (Segment old : oldSegments) {
            int oldWeight = MissingInputs.weighAbsentInput(old.missing());
            if (oldWeight == 0) {
                continue;
            }
            Segment incoming = segment.slice(old.from(), old.to());
            // A join may still lack the pairs across the two views, so the winner's list of missing input is kept.
            Segment winner = weight < oldWeight ? incoming : old;
            Batch winnerRows = winner.decodeRows();
            Batch rows = uniteRows(winnerRows, (weight < oldWeight ? old : incoming).decodeRows());
            if (rows.rowCount() > winnerRows.rowCount()) {
                feed.store(Segment.create(old.from(), old.to(), rows, winner.missing()));
                changedSpans.add(old.from(), old.to());
            }
        }
        return changedSpans.toList();
    }

    /** Returns each row as often as the batch that has it more often. */
    private static Batch uniteRows(Batch first, Batch second) {
        if (first.isEmpty() || second.isEmpty()) {
            return first.isEmpty() ? second : first;
        }
        Map<Long, Integer> counts = new HashMap<>();
        for (long hash : RowHash.hashRows(first)) {
            counts.merge(hash, 1, Integer::sum);
        }
        long[] hashes = RowHash.hashRows(second);
        int[] addedRows = IntStream.range(0, second.rowCount())
                .filter(row -> counts.merge(hashes[row], -1, Integer::sum) < 0)
                .toArray();
        return Batch.concatenate(List.of(first, second.gather(addedRows, addedRows.length)));
    }
}
