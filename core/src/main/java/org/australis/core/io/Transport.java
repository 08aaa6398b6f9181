package org.australis.core.io;

import java.util.Arrays;
import java.util.function.Function;
import org.australis.core.wire.ChunkedBytes;
import org.jspecify.annotations.Nullable;

/** Ordered, reliable connections that carry frames. A connection may go silent without closing. */
public interface Transport {
    int MAX_FRAME_BYTES = 1 << 20;

    /** The copy of a sent frame, which is kept so that another connection can repeat it. It outlives its connection. */
    interface RetainedFrame {
        /** Returns the frame in a new array. */
        byte[] copyBytes();

        /** Frees the memory. The frame must not be used afterwards. */
        default void release() {}
    }

    /** One end of a connection. */
    interface Connection {
        /** Sends a frame, whose array nobody modifies afterwards. The caller limits the bytes in flight. */
        void send(byte[] frame);

        /** Sends a copy of {@code frame}, whose arrays the caller may reuse afterwards, and returns that copy. */
        default RetainedFrame sendAndRetain(ChunkedBytes frame) {
            byte[] copy = frame.toByteArray();
            send(copy);
            return copy::clone;
        }

        /**
         * Delivers the later frames as background tasks, and stops reading while some wait. The peer is then slowed to the
         * spare capacity of this loop.
         */
        default void deliverInBackground() {}

        /** Lets one poll read about {@code byteCount}, so that a busy loop, which polls rarely, does not limit the throughput. */
        default void raiseReadLimit(int byteCount) {}

        /**
         * Selects a congestion control whose rate does not fall with each lost packet, and takes the work per byte off the event loop. The price is
         * latency, and occasional short pauses.
         */
        default void optimizeForThroughput() {}

        /** Returns whether frames have arrived that wait for the loop's spare capacity. */
        default boolean hasUndeliveredFrames() {
            return false;
        }

        /** Closes the connection or abandons the attempt. The local handler gets no further callback. */
        void close();

        /** Returns the node name in the peer's verified certificate, or an empty string if it has presented none. */
        default String getCertifiedName() {
            return "";
        }

        /** Bounds what is buffered for a peer that has not authenticated: a longer first frame may close the connection. */
        default void limitFirstFrame(int maxBytes) {}
    }

    /** Receives the events of one connection. */
    interface Handler {
        /** The network path works, and a TLS handshake has begun, which must finish before {@link #onConnect}. */
        default void onVerificationStart() {}

        /** The outgoing connection is established, so frames can be sent. Not called for an accepted connection. */
        void onConnect();

        void onFrame(byte[] frame);

        /** Receives a frame in the first {@code length} bytes of {@code buffer}, which is reused after the call. */
        default void onBorrowedFrame(byte[] buffer, int length) {
            onFrame(Arrays.copyOf(buffer, length));
        }

        /** The peer closed the connection, or the connection or the attempt failed. */
        void onClose(String cause);

        /** The attempt has reached the node's machine, on which no process listens. Replaces {@link #onClose}. */
        default void onConnectionRefused(String cause) {
            onClose(cause);
        }

        /** The attempt failed because the peer did not prove that it is the requested node. Replaces {@link #onClose}. */
        default void onVerificationFailure(String cause) {
            onClose(cause);
        }
    }

    /** A TLS connection inside the frames of another connection, its carrier. Closing it closes the carrier. */
    interface NestedTlsConnection extends Connection {
        /** Begins the TLS handshake. Only the dialer's {@code handler} gets {@link Handler#onConnect}. */
        void start(Handler handler);

        void receiveCarrierFrame(byte[] frame);
    }

    /**
     * Returns a connection that a relay of {@code carrier} can neither read nor forge, or null in a cluster without TLS.
     *
     * @param nodeName on the dialer, the node whose certificate the peer must have; null on the acceptor
     */
    default @Nullable NestedTlsConnection createNestedTls(Connection carrier, @Nullable String nodeName) {
        return null;
    }

    /** Starts one attempt to connect to a node of the cluster. Across a split, the attempt may never finish. */
    Connection connect(String nodeName, Handler handler);

    /** Accepts connections at this node's address. Clients do not call it. */
    void listen(Function<Connection, Handler> acceptor);
}
