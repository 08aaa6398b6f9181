package org.australis.engine.state;

import org.australis.core.batch.Batch;

/** The mutable state of one bucket of {@link TimeBuckets}. */
public interface BucketState {
    /** Adds input rows. It must not retain the arrays, which may be {@link ScratchArrays}. */
    void addRows(Batch batch, RowSelection selection);

    /** Returns an immutable snapshot. It may compact the state, and so change its size. */
    Batch exportState();

    /** Merges a non-empty snapshot into this state. */
    void importState(Batch state);

    /** Copies {@code source}, which has the same class, into this empty state. It does not modify {@code source}. */
    void copyFrom(BucketState source);

    long estimateBytes();
}
