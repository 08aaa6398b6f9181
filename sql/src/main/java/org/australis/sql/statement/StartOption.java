package org.australis.sql.statement;

/** The {@code start} option of a query or stream. */
public sealed interface StartOption {
    /** The start of the retained input. */
    record Earliest() implements StartOption {}

    /** The latest event time of the input, or the beginning if there is no input yet. */
    record Latest() implements StartOption {}

    /** A fixed time, in nanoseconds since the epoch. */
    record At(long timestamp) implements StartOption {}
}
