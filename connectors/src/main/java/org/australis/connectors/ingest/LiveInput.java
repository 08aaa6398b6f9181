package org.australis.connectors.ingest;

import java.util.List;
import org.australis.connectors.input.Input;
import org.australis.connectors.input.Rejection;

/** Text that a later run can continue to read at a {@link ReadState}. */
interface LiveInput {
    /** Returns the input from {@code start} on. */
    Input openInput(ReadState start);

    /** Returns whether bytes may have arrived that an idle reader has not got, and that the clock must not pass. */
    boolean mayHaveUnreadBytes();

    /** Returns the bad rows since the last call that are in no chunk. */
    List<Rejection> takeLosses();

    /** Returns whether the end of {@link #openInput} is that of the producer's output. */
    boolean hasProducerEnded();

    /** Declares that no run reads the bytes before {@code state} again. */
    default void releaseBytes(ReadState state) {}
}
