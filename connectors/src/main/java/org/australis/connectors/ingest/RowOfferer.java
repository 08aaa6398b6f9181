package org.australis.connectors.ingest;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.client.Source;
import org.australis.connectors.input.RowSorter;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;

/**
 * Offers the new rows of a run for tentative output while no primary has compared the rows that it repeats, as in a split. No member
 * logs an offer, so input that contradicts the record still adds nothing to it.
 */
final class RowOfferer {
    private static final long SEGMENT_BYTES = 128 << 10;

    private final Source source;
    private final SegmentCutter cutter;
    private final Continuity continuity;
    private final RowSorter rows = new RowSorter(RowSorter.MAX_BYTES);
    private long offeredBoundary;

    /** Offers {@code step}, which ends at {@code stepEnd}, and later copies of the rows that stay in {@code heldRows}. */
    RowOfferer(
            Source source,
            SegmentCutter cutter,
            Continuity continuity,
            HeldRows heldRows,
            SegmentCutter.Step step,
            long stepEnd) {
        this.source = source;
        this.cutter = cutter;
        this.continuity = continuity;
        step.segments()
                .forEach(segment ->
                        source.offerSegment(segment.streams(), segment.from(), segment.to(), segment.rows()));
        // Only a step merges the rows of earlier inputs.
        offeredBoundary = Math.max(stepEnd, heldRows.getRecoveredRowsEnd());
        Batch ownRows = heldRows.ownRows.releaseAllRows();
        heldRows.ownRows.addRows(ownRows);
        addRows(ownRows);
    }

    void addRows(Batch newRows) {
        rows.addRows(newRows.slice(offeredBoundary, Timestamps.END));
    }

    /** Omits the spans whose rows the input has lost, and the streams that the last step has not extended. */
    void offerRowsBefore(long boundary) {
        while (offeredBoundary < boundary) {
            RowSorter.Release release =
                    rows.releaseRows(Math.min(boundary, continuity.findLossEdgeAfter(offeredBoundary)), SEGMENT_BYTES);
            if (continuity.skipLostSpan(offeredBoundary) == offeredBoundary) {
                cutter.listCursors().stream()
                        .filter(StreamCursor::isExtending)
                        .collect(Collectors.groupingBy(cursor -> cursor.stream.region(), Collectors.toSet()))
                        .values()
                        .forEach(cursors -> offerRegion(cursors, release));
            }
            offeredBoundary = release.to();
        }
    }

    private void offerRegion(Set<StreamCursor> cursors, RowSorter.Release release) {
        Batch batch = release.rows();
        IntArrayList indexes = IntArrayList.toList(
                IntStream.range(0, batch.rowCount()).filter(row -> cursors.contains(cutter.findCursor(batch, row))));
        source.offerSegment(
                cursors.stream().map(cursor -> cursor.stream.name()).toList(),
                offeredBoundary,
                release.to(),
                SegmentCutter.selectRows(batch, indexes));
    }
}
