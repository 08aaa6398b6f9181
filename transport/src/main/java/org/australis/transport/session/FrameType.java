package org.australis.transport.session;

/** The first byte of every frame after the handshake. The ordinals are part of the wire format. */
enum FrameType {
    /** Has a sequence number and records. With no record, it is a heartbeat. */
    DATA,

    /** The acceptor refuses the connection, and says why. */
    REFUSAL,

    /** The dialer tests a path that is not the active one. */
    PROBE,

    PROBE_ANSWER,

    /** The acceptor has closed or lost the link that the handshake resumes. */
    UNKNOWN_LINK;

    static final FrameType[] VALUES = values();
}
