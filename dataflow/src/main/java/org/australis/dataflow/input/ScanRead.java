package org.australis.dataflow.input;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.australis.dataflow.input.wire.BitSets;
import org.australis.dataflow.input.wire.EncodedRows;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.state.StreamSpan;
import org.australis.ingest.store.StepPlanner;

/** One call of {@link ScanReader#read}. It completes once all of its streams are buffered at its start. */
final class ScanRead {
    /** A wider row counts as several, so that a step's memory is bounded too. */
    private static final int BYTES_PER_ROW = 128;

    private final long from;
    private final long limit;
    private final int maxRowCount;
    private final BitSet rejectedStreams;
    private final RowDecoder decoder;
    private final List<PartitionRead> partitionReads = new ArrayList<>();
    private final CompletableFuture<InputRows> result = new CompletableFuture<>();

    /** The scan's own condition rejects the rows of {@code rejectedStreams}, so they need not be removed. */
    ScanRead(long from, long limit, int maxRowCount, BitSet rejectedStreams, RowDecoder decoder) {
        this.from = from;
        this.limit = limit;
        this.maxRowCount = maxRowCount;
        this.rejectedStreams = rejectedStreams;
        this.decoder = decoder;
    }

    CompletableFuture<InputRows> getResult() {
        return result;
    }

    void addPartition(PartitionReader reader, BitSet streams, BlockFilter filter, boolean isBacklog) {
        partitionReads.add(new PartitionRead(reader, new StreamSpan(streams, from, limit), filter, isBacklog, result));
    }

    /** Tells the partitions what to fetch for this read, and after it. */
    void requestRows() {
        for (PartitionRead read : partitionReads) {
            FetchPlanner fetches = read.reader().getInput().getFetches();
            if (!result.isDone()) {
                fetches.addWaitingRead(read);
            }
            if (read.isBacklog()) {
                fetches.setReadAhead(read);
            }
        }
    }

    /** Returns whether the read has ended. */
    boolean tryComplete() {
        if (result.isDone()) {
            return true;
        }
        List<LogEntry.Segment> extents = new ArrayList<>();
        long end = limit;
        for (PartitionRead read : partitionReads) {
            end = collectExtents(read, end, extents);
            InputBuffer.Gap gap = read.reader()
                    .getInput()
                    .getBuffer()
                    .findGap(new StreamSpan(read.span().streams(), from, end), read.filter());
            if (!gap.streams().isEmpty()) {
                return false;
            }
            end = gap.to();
        }
        long bufferedEnd = end;
        extents.removeIf(extent -> !extent.mayHaveRowsIn(from, bufferedEnd));
        result.complete(collectRows(StepPlanner.findStepEnd(extents, from, bufferedEnd, maxRowCount)));
        return true;
    }

    /** Adds the extents of a partition's blocks, and returns a time up to {@code end} before which they are complete. */
    private long collectExtents(PartitionRead read, long end, List<LogEntry.Segment> extents) {
        long passedRowCount = 0;
        long passedEnd = from;
        for (RowBlock block : read.reader()
                .getInput()
                .getBuffer()
                .listBlocks(new StreamSpan(read.span().streams(), from, end), read.filter())) {
            StreamSpan span = block.getSpan();
            if (passedRowCount > maxRowCount && span.from() >= passedEnd) {
                return span.from();
            }
            EncodedRows rows = block.getRows();
            int weight = (int) Math.max(rows.rowCount(), rows.decodedBytes() / BYTES_PER_ROW);
            extents.add(new LogEntry.Segment(
                    span.streams(), span.from(), span.to(), false, weight, rows.firstRowTime(), rows.rowsEnd(), 0));
            if (passedRowCount <= maxRowCount && rows.firstRowTime() >= from) {
                passedRowCount += weight;
                passedEnd = Math.max(passedEnd, rows.rowsEnd());
            }
        }
        return end;
    }

    private InputRows collectRows(long to) {
        List<BlockPart> parts = new ArrayList<>();
        Map<InputSession, BitSet> unvouchedStreams = new HashMap<>();
        Set<RowBlock.State> states = EnumSet.noneOf(RowBlock.State.class);
        for (PartitionRead read : partitionReads) {
            read.reader().getRefusals().recordRead(from);
            read.reader()
                    .getInput()
                    .getBuffer()
                    .visitParts(new StreamSpan(read.span().streams(), from, to), read.filter(), (block, span) -> {
                        RowBlock.State state = block.updateState();
                        states.add(state);
                        if (state == RowBlock.State.UNCOMMITTED) {
                            unvouchedStreams.merge(block.getSession(), span.streams(), BitSets::uniteSets);
                        }
                        long partFrom = Math.max(span.from(), block.getRows().firstRowTime());
                        long partTo = Math.min(span.to(), block.getRows().rowsEnd());
                        if (partFrom < partTo) {
                            boolean needsFilter = !block.hasOnlyStreams(span.streams())
                                    && !block.hasOnlyStreams(BitSets.uniteSets(span.streams(), rejectedStreams));
                            parts.add(new BlockPart(block, partFrom, partTo, needsFilter ? span.streams() : null));
                        }
                    });
        }
        RowDecoder sharedDecoder = decoder;
        return new InputRows(
                to,
                parts.stream().mapToLong(BlockPart::estimateRowCount).sum(),
                () -> sharedDecoder.decodeParts(parts),
                new SessionProvenance(Map.copyOf(unvouchedStreams), states.contains(RowBlock.State.ORPHANED)));
    }
}
