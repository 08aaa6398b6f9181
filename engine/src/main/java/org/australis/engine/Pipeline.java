package org.australis.engine;

import java.util.List;
import java.util.function.ToLongFunction;
import org.australis.core.batch.Batch;
import org.australis.core.storage.ImmutableFile;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * One instance of a fragment's operators: a deterministic state machine. The rows that it emits, as a multiset, depend
 * only on the multiset of its input rows, not on their order, batch edges or the boundaries in between.
 */
public interface Pipeline {
    /** Adds rows whose result times are at or after the last boundary and before the next one. */
    void accept(int port, Batch batch);

    /**
     * Declares that all input before {@code boundary} has been accepted, and returns the output with result times from
     * the previous boundary up to this one, in any order.
     *
     * @throws org.australis.core.AustralisException LIMIT_EXCEEDED, here or in {@link #accept}, if the state or the
     *     pending output exceeds the memory quota; the pipeline is then unusable
     */
    Batch advance(long boundary);

    /** The output of {@link #runStep}: all rows with a result time from the step's start up to {@code boundary}. */
    record Chunk(long boundary, Batch rows) {}

    /**
     * Accepts {@code input} and advances to {@code limit} or, if that would give more than a few MiB of output or exceed the
     * memory quota, to an earlier boundary. Input from that boundary on is not consumed, and must be passed again.
     *
     * @param input all rows with a result time in {@code [from, limit)}
     * @param from no input or output precedes it
     * @param allowsLargeOutput whether the output of one timestamp may fill the memory quota, and the step may copy input or
     *     state of over a quarter of it. The caller must limit how many such steps run at once.
     * @return null, with the state unchanged, if the step needs {@code allowsLargeOutput}
     * @throws org.australis.core.AustralisException as {@link #advance}. The output of one timestamp is never divided.
     */
    @Nullable
    Chunk runStep(List<PortBatch> input, long from, long limit, boolean allowsLargeOutput);

    /** Makes a running step throw soon, if it could take very long. Any thread may call it. The pipeline is then unusable. */
    void cancel();

    /**
     * Returns an independent copy in constant time. Call it only between {@link #advance} and the next {@link #accept}. Both pipelines
     * may then run concurrently. They share immutable state, and the first to be used copies the rest.
     */
    Pipeline fork();

    /** Writes the state, which counts as a use for {@link #fork}. Call it only between {@link #advance} and the next {@link #accept}. */
    void writeCheckpoint(WireWriter writer);

    /** Returns the size of the state on the heap. */
    long estimateStateBytes();

    /** Returns the files that {@link #writeCheckpoint} refers to, from the oldest of each store. */
    List<ImmutableFile> listFiles();

    long countFileBytes();

    /** Returns whether the next step may wait for the disk, and so must not run on an event loop. */
    boolean mayBlock();

    /** Returns the part of the state that a {@link #fork} copies in its first step. */
    long estimateForkBytes();

    /** Call it only between {@link #advance} and the next {@link #accept}. */
    StateFootprint measureFootprint();

    /** Returns a time before which no input row of a session operator, by its result time, is in an open session, or {@code Timestamps.END}. */
    long getOpenSessionStart();

    /**
     * Returns a function from the key columns of one row to the last result time of that key so far, or {@code Timestamps.BEGINNING} if it is absent or expired. It may
     * read files, and any one thread may call it. Call this in constant time, only between {@link #advance} and the next {@link #accept}.
     *
     * @return null unless the plan ends in an {@link org.australis.engine.plan.PlanNode.UpdateIndex}
     */
    @Nullable
    ToLongFunction<Batch> forkUpdateIndex();

    /** Returns how many expression evaluations failed and yielded NULL. */
    long getErrorCount();
}
