package org.australis.transport.session;

import org.australis.core.AustralisException;
import org.australis.core.wire.WireReader;

/** Receives the events of a session. If {@code onMessage} throws, the error is logged and the session is reset. */
public interface SessionHandler {
    /** On the connecting side, the session has opened or reopened. The peer has a new handler with no state. */
    default void onOpen(Session session) {}

    /** The handler may keep the bytes of {@code message}, unless it {@linkplain #borrowsMessages borrows} them. */
    void onMessage(Session session, WireReader message);

    /**
     * Returns whether the handler is done with the bytes of a message when {@link #onMessage} returns. Messages of under 256 KiB
     * then arrive in a reused buffer. {@code readBytes} and {@code readChunks} are safe for such a handler.
     */
    default boolean borrowsMessages() {
        return false;
    }

    default void onWritable(Session session) {}

    /**
     * On the connecting side, the node refused the credential, the service or the protocol version, or failed
     * verification. If the session was open, {@code onClose} follows. It keeps retrying until it is closed.
     */
    default void onRefusal(Session session, AustralisException cause) {}

    /** The peer closed the session, or its link failed or was silent for the session timeout. */
    default void onClose(Session session) {}
}
