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
    UNKNOWN_LINK,

    /** Either side lists the nodes that it does not reach. It is not repeated if it is lost. */
    RELAY_REQUEST,

    /** A node lists those of them that it reaches directly. */
    RELAY_OFFER;

    static final FrameType[] VALUES = values();

    boolean isValidFrom(boolean isDialer) {
        return this == DATA || this == RELAY_REQUEST || this == RELAY_OFFER || (this == PROBE) == isDialer;
    }
}
