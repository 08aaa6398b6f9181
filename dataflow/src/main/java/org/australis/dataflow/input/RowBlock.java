package org.australis.dataflow.input;

import java.lang.ref.WeakReference;
import java.util.BitSet;
import org.australis.core.batch.Batch;
import org.australis.core.wire.ChunkedBytes;
import org.australis.dataflow.input.wire.BitSets;
import org.australis.dataflow.input.wire.EncodedRows;
import org.australis.ingest.state.StreamSpan;
import org.jspecify.annotations.Nullable;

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

    private final InputSession session;
    private final StreamMapping mapping;
    private final SelectionVersion version;
    private final StreamSpan span;
    private final boolean hasUnlistedStreams;
    private EncodedRows rows;
    private State state;
    private volatile @Nullable WeakReference<Batch> decodedRows;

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

    /** The payload is empty while the block {@link #isSpilled}. Only the event loop may call it. */
    EncodedRows getRows() {
        return rows;
    }

    /** Decodes {@code loadedRows}, which are this block's with their payload, unless a recent result is still in memory. Any thread may call it. */
    Batch decodeRows(EncodedRows loadedRows) {
        WeakReference<Batch> reference = decodedRows;
        Batch batch = reference == null ? null : reference.get();
        if (batch == null) {
            batch = loadedRows.decodeBatch();
            decodedRows = new WeakReference<>(batch);
        }
        return batch;
    }

    boolean isSpilled() {
        return rows.rowCount() > 0 && rows.payload().getSize() == 0;
    }

    void setPayload(ChunkedBytes payload) {
        rows = new EncodedRows(rows.rowCount(), rows.firstRowTime(), rows.rowsEnd(), rows.decodedBytes(), payload);
    }

    /** Returns whether every row belongs to one of {@code streams}. */
    boolean hasOnlyStreams(BitSet streams) {
        return !hasUnlistedStreams && BitSets.isSubset(span.streams(), streams);
    }
}
