package org.australis.dataflow.input;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.StreamSpan;

/** Collects the parts of blocks that one read returns, and their provenance. */
final class PartCollector {

    private final StreamSet rejectedStreams;
    private final RowDecoder decoder = new RowDecoder();
    private final Map<InputSession, StreamSet> unvouchedStreams = new HashMap<>();
    private long rowCount;
    private boolean hasOrphanedRows;

    /** The scan's own condition rejects the rows of {@code rejectedStreams}, so they need not be removed. */
    PartCollector(StreamSet rejectedStreams) {

        this.rejectedStreams = rejectedStreams;
    }

    void addPartition(List<InputBuffer.Part> parts) {
        for (InputBuffer.Part part : parts) {
            addPart(part.block(), part.span());
        }
        decoder.endPartition();
    }

    private void addPart(RowBlock block, StreamSpan span) {
        RowBlock.State state = span.to() <= block.findVouchedEnd() ? RowBlock.State.VOUCHED : block.updateState();
        hasOrphanedRows |= state == RowBlock.State.ORPHANED;
        if (state == RowBlock.State.UNCOMMITTED) {
            unvouchedStreams.merge(block.getSession(), span.streams(), StreamSet::uniteSets);
        }
        long from = Math.max(span.from(), block.getRows().firstRowTime());
        long to = Math.min(span.to(), block.getRows().rowsEnd());
        if (from >= to) {
            return;
        }

        boolean needsFilter = !block.hasOnlyStreams(span.streams())
                && !block.hasOnlyStreams(StreamSet.uniteSets(span.streams(), rejectedStreams));
        BlockPart part = new BlockPart(block, from, to, needsFilter ? span.streams() : null);

        decoder.addPart(part);
        rowCount += part.estimateRowCount();
    }

    InputRows createRows(long to) {
        decoder.endBatch();
        return new InputRows(to, rowCount, decoder, new SessionProvenance(unvouchedStreams, hasOrphanedRows));
    }
}
