package org.australis.dataflow.input;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.australis.core.batch.Batch;
import org.australis.core.wire.ChunkedBytes;
import org.australis.dataflow.input.wire.BitSets;
import org.australis.dataflow.input.wire.EncodedRows;
import org.australis.engine.sharing.WeakBatch;
import org.australis.engine.sharing.WeakValue;
import org.australis.ingest.state.StreamSpan;

/**
 * All selected rows of some streams in a span, as one member sent them.
 *
 * <pre>
 * UNCOMMITTED --its own session's frontier passes it--> VOUCHED
 * UNCOMMITTED --its session closes before that--> ORPHANED
 * </pre>
 */
final class RowBlock {
    /** In the order in which reads prefer them. */
    enum State {
        VOUCHED,
        UNCOMMITTED,
        ORPHANED
    }

    private static final int MAX_SHARED_BATCH_COUNT = 16;

    private final WeakValue<Batch> decodedRows = new WeakValue<>();
    private final Map<List<BlockPart>, WeakBatch> batchesByParts = new HashMap<>();
    private final InputSession session;
    private final StreamMapping mapping;
    private final SelectionVersion version;
    private final StreamSpan span;
    private final boolean hasUnlistedStreams;
    private EncodedRows rows;
    private State state;

    /** {@code memberSpan} has the stream indexes of the session's member. */
    RowBlock(InputSession session, SelectionVersion version, StreamSpan memberSpan, EncodedRows rows, State state) {
        this.session = session;
        this.version = version;
        this.rows = rows;
        this.state = state;
        mapping = session.getMapping();
        span = new StreamSpan(mapping.toTableIndexes(memberSpan.streams()), memberSpan.from(), memberSpan.to());
        hasUnlistedStreams = span.streams().cardinality() < memberSpan.streams().cardinality();
    }

    /** Applies the transitions that are due. Only the event loop may call it. */
    State updateState() {
        if (state == State.UNCOMMITTED && session.findCommittedFrontier(span.streams()) >= span.to()) {
            state = State.VOUCHED;
        } else if (state == State.UNCOMMITTED && session.getState() == InputSession.State.CLOSED) {
            state = State.ORPHANED;
        }
        return state;
    }

    /** Returns the time up to which the rows are vouched. A message may join segments that commit one by one. */
    long findVouchedEnd() {
        return updateState() == State.VOUCHED ? span.to() : session.findCommittedFrontier(span.streams());
    }

    InputSession getSession() {
        return session;
    }

    StreamMapping getMapping() {
        return mapping;
    }

    SelectionVersion getVersion() {
        return version;
    }

    StreamSpan getSpan() {
        return span;
    }

    /** The payload is empty once it has been spilled. Only the event loop may call it. */
    EncodedRows getRows() {
        return rows;
    }

    WeakValue<Batch> getDecodedRows() {
        return decodedRows;
    }

    /** Returns the batch of {@code parts}, which begin in this block. Only the event loop may call it. */
    WeakBatch getSharedBatch(List<BlockPart> parts) {
        if (batchesByParts.size() > MAX_SHARED_BATCH_COUNT) {
            clearSharedBatches();
        }
        return batchesByParts.computeIfAbsent(parts, _ -> new WeakBatch());
    }

    /** Drops the references to other blocks. */
    void clearSharedBatches() {
        batchesByParts.clear();
    }

    void releasePayload() {
        rows = rows.withPayload(ChunkedBytes.EMPTY);
    }

    /** Returns whether every row belongs to one of {@code streams}. */
    boolean hasOnlyStreams(BitSet streams) {
        return !hasUnlistedStreams && BitSets.isSubset(span.streams(), streams);
    }
}
