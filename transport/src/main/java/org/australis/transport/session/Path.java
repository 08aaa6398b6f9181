package org.australis.transport.session;

import org.australis.core.io.Transport;

/** One connection of a {@link Link}: direct, or a {@link Tunnel}. Times are those of the {@link ObserverClock}. */
final class Path {
    static final long NO_PROBE = Long.MAX_VALUE;

    /** How the path leads to the peer. */
    enum Kind {
        DIRECT,
        RELAYED,
        /** Relayed, and kept open while the direct path works. */
        STANDBY_RELAYED
    }

    final Link link;
    final Transport.Connection connection;

    final Kind kind;

    /** The sequence number of the first frame that has not been sent on this path. */
    long nextSequence;

    /** When the unanswered probe was sent. */
    long probeNanos = NO_PROBE;

    /** The time that the last answer to a probe took. */
    long roundTripNanos;

    /** Whether the link has left this path, which has answered no probe since. */
    boolean isAbandoned;

    boolean isClosed;

    Path(Link link, Transport.Connection connection, Kind kind) {
        this.link = link;
        this.connection = connection;
        this.kind = kind;
    }

    boolean isRelayed() {
        return kind != Kind.DIRECT;
    }
}
