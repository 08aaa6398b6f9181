package org.australis.engine.operator;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.store.KeyedStore;

/**
 * A deterministic state machine over batches and boundaries. Input rows arrive in any order between two boundaries.
 * After {@code advance(T)}, exactly the output rows with a result time below T have been emitted. A row may be emitted
 * during {@code accept} only if its result time is that of an accepted row.
 */
public interface Operator {
    /** Accepts a non-empty batch. Output that can far exceed the input and the state is emitted in several batches. */
    void accept(int port, Batch batch, Consumer<Batch> output);

    /** Advances to a boundary, which may be {@code Timestamps.END}. The cost must not grow with an idle gap. */
    void advance(long boundary, Consumer<Batch> output);

    /** Returns an independent copy, which shares immutable state. It modifies nothing, so several threads may call it at once. */
    Operator fork();

    /** Passes each large object that forks share to {@code visitor}, with its part of {@link #estimateStateBytes}. */
    default void visitImmutableParts(ObjLongConsumer<Object> visitor) {}

    /**
     * Returns the stores of this operator, always as many. The pipeline writes and restores them after {@link #writeState} and {@link #readState},
     * and visits their immutable parts. The operator forks them, and counts them in {@link #estimateStateBytes}.
     */
    default List<KeyedStore> listStores() {
        return List.of();
    }

    /** It may reorganize the state, so no other thread may use or fork the operator meanwhile. */
    void writeState(WireWriter writer);

    /** Restores state into a new operator. */
    void readState(WireReader reader);

    /** Returns the approximate heap size of the state, in constant time. */
    long estimateStateBytes();

    /**
     * Returns about the part of {@link #estimateStateBytes} that no later row needs, and that {@link #freeExpiredRows} frees. It may pass over
     * the state, so it is called only while memory is scarce.
     */
    default long estimateExpiredBytes() {
        return 0;
    }

    /** Frees expired rows earlier than the operator would by itself. It may copy the state, and is called only at a boundary. */
    default void freeExpiredRows() {}

    /** Returns about the size of what the operator builds for its next output, if that can far exceed its state. */
    default long estimateTemporaryBytes() {
        return 0;
    }

    /**
     * Returns about what the hash tables add if {@code rowCount} input rows with new keys make them double or be rebuilt, and else 0. An operator
     * that emits whole tables needs no estimate, since its steps over a large state count as large for that reason.
     */
    default long estimateResizeBytes(long rowCount) {
        return 0;
    }

    /** Makes a running call that could take very long throw. Any thread may call it. The operator is then unusable. */
    default void cancel() {}

    /** Returns a time before which no input row, by its result time, is in an open session or can still join one. It takes constant time. */
    default long getOpenSessionStart() {
        return Timestamps.END;
    }

    default long getErrorCount() {
        return 0;
    }
}
