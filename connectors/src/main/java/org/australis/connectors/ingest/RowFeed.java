package org.australis.connectors.ingest;

import java.util.List;
import java.util.function.Consumer;
import org.australis.connectors.input.InputLayout;
import org.australis.connectors.input.Rejection;
import org.australis.connectors.input.StreamAssigner;
import org.australis.core.batch.Batch;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** Rows that are ready to be sorted, and the boundary that they have reached. One thread may call it. */
public interface RowFeed extends AutoCloseable {
    /** Starts a feed for a table. */
    interface Factory {
        /** The feed passes each chunk through {@code chunkFilter} before it can advance the boundary. */
        RowFeed openFeed(
                TableDefinition table,
                InputLayout layout,
                StreamAssigner streams,
                ChunkFilter chunkFilter,
                LocalState state);
    }

    /** Durable JSON files of this machine and table. */
    interface LocalState {
        /** Returns null if the file does not exist. */
        <T> @Nullable T readValue(String name, Class<T> type);

        void storeValue(String name, Object value);
    }

    /** Returns the next rows, which may be none, and passes on the bad and late ones. */
    Batch pollRows(long timeoutNanos, Consumer<Rejection> rejections) throws InterruptedException;

    /** Returns the time before which all rows have been returned. */
    long getBoundary();

    boolean hasEnded();

    /** Returns whether input that was waiting at the start may have rows of streams that {@link #pollRows} has not shown. */
    default boolean mayHaveUnseenStreams() {
        return false;
    }

    /** Returns the time from which the rows of an ended feed have a faulty time: they are ahead of the clock, and earlier rows have followed them. */
    default long findFaultyRowsStart() {
        return Timestamps.END;
    }

    /** Returns whether a later run continues the input, so that only {@link #getBoundary} holds at its end. */
    default boolean keepsIncompleteBlock() {
        return false;
    }

    /** Returns the time from which the feed and its earlier runs have every row of the producer, or END while that is unknown. */
    long getCompleteFrom();

    /** Returns the time before which the feed omits rows because an earlier run has sent them, on any machine and to any table; or BEGINNING. */
    default long getResumeTime() {
        return Timestamps.BEGINNING;
    }

    /** Like {@link DisorderFilter#getStartBoundary}. */
    long getStartBoundary();

    /** Returns the spans, in order, in which the feed has seen that rows may be missing. None begins before an earlier boundary. */
    default List<Span> listLostSpans() {
        return List.of();
    }

    /** Returns false if an early row does not show that the feed has all later ones, as for partitions that begin at unrelated offsets. */
    default boolean mayRepeatInput() {
        return true;
    }

    /** Returns the {@link InputCursor#inputId} of a feed that stores its own position, once it has a boundary; or null. */
    default @Nullable String getInputId() {
        return null;
    }

    /** Tells the feed that earlier input has left one of its streams at {@code boundary}. {@code inputId} is empty if that input had no id, and null if it is unknown. */
    default void recordStreamBoundary(long boundary, @Nullable String inputId) {}

    /** Called before rows or a boundary are sent. A feed stores what a later run needs to notice that its source has lost them. */
    default void storeReadPosition() {}

    /** Tells the feed that the cluster has acknowledged all of its rows before {@code boundary}. */
    default void recordAcknowledgement(long boundary) {}

    /** Called once the feed is no longer read and all of its sent rows are acknowledged. */
    default void finishInput() {}

    @Override
    void close();
}
