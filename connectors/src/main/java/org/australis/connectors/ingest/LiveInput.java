package org.australis.connectors.ingest;

import java.util.List;
import org.australis.connectors.input.Input;
import org.australis.connectors.input.Rejection;

/** Text that a later run can continue to read at a {@link ReadState}. */
interface LiveInput {
    /** Returns the input from {@code start} on. */
    Input openInput(ReadState start);

    /** Returns whether the source has been asked for its bytes at or after {@code nanos}, a value of {@code System.nanoTime}. */
    boolean hasPolledSince(long nanos);

    /** Records a row or marker that would be late if the input had been taken for idle, so its sender may have more. */
    default void recordBacklog() {}

    /** Records a connection that has ended without an accepted row or marker, and so does not show how old its batch is. */
    default void recordEmptyConnection() {}

    /** Returns whether a connection has delivered nothing since {@code nanos}, when its reader had submitted everything. */
    default boolean isIdleSince(long connection, long nanos) {
        return true;
    }

    /** Returns an offset after every byte of a connection that had arrived by {@code nanos}, or -1 if none is known. */
    default long findDrainedOffset(long connection, long nanos) {
        return -1;
    }

    default boolean hasConnectionAfter(long connection) {
        return false;
    }

    /** Returns whether bytes may have arrived that an idle reader has not got, and that the clock must not pass. */
    boolean mayHaveUnreadBytes();

    /** Returns the bad rows since the last call that are in no chunk. */
    default List<Rejection> takeLosses() {
        return List.of();
    }

    /** Returns whether the end of {@link #openInput} is that of the producer's output. */
    boolean hasProducerEnded();

    /** Declares that no run reads the bytes before {@code state} again. */
    default void releaseBytes(ReadState state) {}
}
