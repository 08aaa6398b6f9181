package org.australis.core.io;

/** Time sources. Safety never depends on either. */
public interface Clock {
    /** Returns monotonic nanoseconds from an arbitrary, non-negative origin that is particular to this process. */
    long monotonicNanos();

    /** Returns nanoseconds since the Unix epoch. The value may step in either direction. */
    long wallNanos();
}
