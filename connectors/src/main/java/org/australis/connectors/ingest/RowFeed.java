package org.australis.connectors.ingest;

import java.util.List;
import java.util.function.Consumer;
import org.australis.connectors.input.InputLayout;
import org.australis.connectors.input.Rejection;
import org.australis.connectors.input.StreamAssigner;
import org.australis.core.batch.Batch;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** Rows that are ready to be sorted, and the boundary that they have reached. One thread may call it. */
public interface RowFeed extends AutoCloseable {
    /** Starts a feed for a table. */
    interface Factory {
        /** The feed passes each chunk through {@code chunkFilter} before it can advance the boundary. */
        RowFeed openFeed(TableDefinition table, InputLayout layout, StreamAssigner streams, ChunkFilter chunkFilter);
    }

    /** Returns the next rows, which may be none, and passes on the bad and late ones. */
    Batch pollRows(long timeoutNanos, Consumer<Rejection> rejections) throws InterruptedException;

    /** Called just before returned rows are spooled. Until the first call, a pipe keeps them for the next run. */
    default void consumeInput() {}

    /** Stops reading, and returns the rows that were read ahead of {@link #pollRows}. */
    default List<Batch> drainRows(Consumer<Rejection> rejections) throws InterruptedException {
        return List.of();
    }

    /** Returns the time before which all rows have been returned. */
    long getBoundary();

    boolean hasEnded();

    /** Returns whether a later run continues the input, so that only {@link #getBoundary} holds at its end. */
    default boolean keepsIncompleteBlock() {
        return false;
    }

    /** Returns the time from which the feed has every row, or END if only its rows tell. */
    default long getInputStart() {
        return Timestamps.END;
    }

    /** Returns the time before which the feed may have only some of its producers' rows. It holds once the feed has a boundary. */
    default long getIncompleteEnd() {
        return Timestamps.BEGINNING;
    }

    /** Returns why the feed may lack rows between those of an earlier run and its own, or null. */
    default @Nullable String describeMissingInput() {
        return null;
    }

    /** Tells the feed that the cluster has acknowledged all of its rows before {@code boundary}. */
    default void recordAcknowledgement(long boundary) {}

    /** Called once the feed has ended and all of its rows are acknowledged. */
    default void finishInput() {}

    @Override
    void close();
}
