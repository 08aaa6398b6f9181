package org.australis.ingest;

/** The state of a stream. The ordinals are part of the log format. */
public enum StreamState {
    ACTIVE,
    PAUSED,
    CLOSED
}
