package org.australis.transport.session;

import java.util.function.Consumer;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.security.Principal;
import org.australis.transport.SubscriberMemory;

/**
 * An ordered, reliable message channel to one peer. Between {@code onOpen} and {@code onClose}, the peer receives a
 * prefix of the messages sent. No handler callback runs inside a call of this interface.
 */
public interface Session {
    /** It does not apply to the segments that a node serves, which are sent in parts under the connection's credit. */
    int MAX_MESSAGE_BYTES = 64 << 20;

    /** The largest message that a client may send: the rows of the largest segment, and the names of its streams. */
    int MAX_CLIENT_MESSAGE_BYTES = 25 << 20;

    /** Returns the name of the node or client at the other end. */
    String getPeerName();

    /** Returns who the peer has authenticated as. */
    Principal getPrincipal();

    /**
     * Returns whether the session was accepted from a node whose catalog has another origin, or by one whose catalog is superseded. The epochs, rows and
     * checkpoints of the two ends belong to different histories, so the peer may only read the catalog and reports.
     */
    boolean isForeign();

    boolean isOpen();

    /** Counts incomplete messages in {@code memory}. A message for which it has no capacity resets the session. */
    void limitMessageMemory(SubscriberMemory memory);

    /**
     * Encodes a message at once and queues it. All messages that are queued for one peer in one turn of the event loop
     * leave in one frame. Does nothing if the session is not open.
     */
    void send(Consumer<WireWriter> encoder);

    /**
     * Returns whether the session is open and its connection has credit. After it has returned false for lack of credit,
     * {@code onWritable} follows. {@link #send} does not check credit.
     */
    boolean isWritable();

    /**
     * Returns the time since the last frame from the peer on any connection, or {@code Long.MAX_VALUE} if the session is not
     * open. Time in which the local process was paused or behind in reading does not count, and a busy peer sends its
     * heartbeats ahead of all queued work.
     */
    long getSilenceNanos();

    /** Returns whether the session is open and the peer's silence is below the failure timeout. */
    boolean isPeerReachable();

    /**
     * Returns the silence of this session's own connection, measured like {@link #getSilenceNanos}, plus the transit time of
     * its last frame. It grows on a slow or congested path, and not while the local loop is behind.
     */
    long getFrameAgeNanos();

    /**
     * On the connecting side of a LIVE session, keeps idle tunnels to the peer through a few third regions. If the direct
     * path fails, the session then continues after one relayed round trip. All sessions to the peer share them.
     */
    void keepStandbyRelays();

    /**
     * Lets one poll read about {@code byteCount} of the session's current connection, so that a busy loop does not limit its
     * throughput. The bytes stay in memory until their turn.
     */
    void raiseReadLimit(int byteCount);

    /** See {@code Transport.Connection.optimizeForThroughput}. It applies to the session's current connection, which must carry no live data. */
    void optimizeForThroughput();

    /** Returns the smallest recent round trip of the connection, or 0 if none has been measured. */
    long getRoundTripNanos();

    /** Converts a reading of the peer's monotonic clock to the local one. */
    long toLocalNanos(long peerMonotonicNanos);

    /**
     * Closes the session for good, after the queued messages. The local handler gets no further callback. If this is the
     * accepting end, the connecting end opens a new session after a short delay.
     */
    void close();
}
