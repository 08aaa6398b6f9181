package org.australis.dataflow.input;

import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.australis.core.batch.Batch;
import org.australis.core.wire.ChunkedBytes;
import org.australis.core.wire.SpillMemory;
import org.australis.dataflow.input.wire.EncodedRows;
import org.australis.engine.sharing.WeakBatch;
import org.australis.engine.sharing.WeakValue;
import org.australis.ingest.log.StreamSet;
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

    private static final int MAX_SHARED_BATCH_COUNT = 16;

    private final WeakValue<Batch> decodedRows = new WeakValue<>();
    private final Map<List<BlockPart>, WeakBatch> batchesByParts = new HashMap<>();
    private final InputSession session;
    private final StreamMapping mapping;
    private final SelectionVersion version;
    private final StreamSpan span;
    private final boolean hasUnlistedStreams;
    private volatile EncodedRows rows;
    private SpillMemory.@Nullable Location location;
    /** Is cleared by a collection once no step can decode the block. */
    private WeakReference<Object> readToken = new WeakReference<>(null);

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

    /** The payload is empty while it is spilled. */
    EncodedRows getRows() {
        return rows;
    }

    /** Any thread may call it while a result of {@link #acquireReadToken} is reachable, even once the block has left its buffer. */
    Batch decodeRows() {
        return decodedRows.getOrCompute(() -> loadRows().decodeBatch());
    }

    /** Only the event loop may call it. */
    Object acquireReadToken() {
        Object token = readToken.get();
        if (token == null) {
            token = new Object();
            readToken = new WeakReference<>(token);
        }
        return token;
    }

    /** Returns the batch of {@code parts}, which begin in this block. Only the event loop may call it. */
    WeakBatch getSharedBatch(List<BlockPart> parts) {
        if (batchesByParts.size() > MAX_SHARED_BATCH_COUNT) {
            batchesByParts.clear();
        }
        return batchesByParts.computeIfAbsent(parts, _ -> new WeakBatch());
    }

    synchronized boolean trySpillPayload(SpillMemory memory) {
        location = memory.tryWritePayload(rows.payload());
        rows = location == null ? rows : rows.withPayload(ChunkedBytes.EMPTY);
        return location != null;
    }

    /**
     * Frees its pages, and its references to other blocks. A step that may yet decode it finds the payload in the heap. A copy for every block
     * would be promoted, since the block is in the old generation by then.
     */
    synchronized void releaseMemory(SpillMemory memory) {
        batchesByParts.clear();
        if (location != null) {
            rows = readToken.refersTo(null) ? rows : loadRows();
            memory.releasePayload(location);
            location = null;
        }
    }

    private synchronized EncodedRows loadRows() {
        return location == null ? rows : rows.withPayload(location.readPayload());
    }

    /** Returns whether every row belongs to one of {@code streams}. */
    boolean hasOnlyStreams(StreamSet streams) {
        return !hasUnlistedStreams && StreamSet.isSubset(span.streams(), streams);
    }
}
