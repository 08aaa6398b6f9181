package org.australis.transport.session;

import org.australis.core.AustralisException;
import org.australis.core.io.Scheduler;
import org.australis.core.io.Transport;
import org.australis.protocol.security.Principal;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An accepted connection. It becomes a path of a link when its handshake is valid. */
final class InboundConnection implements Transport.Handler {
    private static final Logger LOGGER = LoggerFactory.getLogger(InboundConnection.class);

    private final SessionMessenger messenger;
    private final Transport.Connection connection;

    private final Scheduler.Timer handshakeTimer;
    private @Nullable Path path;
    private boolean refused;

    InboundConnection(SessionMessenger messenger, Transport.Connection connection) {
        this.messenger = messenger;
        this.connection = connection;
        connection.limitFirstFrame(Handshake.MAX_BYTES);
        handshakeTimer =
                messenger.getScheduler().schedule(messenger.getTimeouts().getIdleTimeoutNanos(), connection::close);
    }

    @Override
    public void onConnect() {}

    @Override
    public void onFrame(byte[] frame) {
        if (path != null) {
            path.link.receiveFrame(path, frame);
        } else if (!refused) {
            authenticate(frame);
        }
    }

    @Override
    public void onClose(String cause) {
        handshakeTimer.cancel();
        if (path != null) {
            path.link.closePath(path, cause);
        }
    }

    /** Returns null if the handshake resumes a link that does not exist. */
    private @Nullable Path attachToLink(Handshake handshake, Principal principal) {
        Path.Kind kind = handshake.peerKind() == Handshake.PeerKind.RELAYED_NODE ? Path.Kind.RELAYED : Path.Kind.DIRECT;
        if (handshake.isResumption()) {
            Link link = messenger.findResumedLink(handshake, principal);
            return link == null ? null : link.addPath(connection, kind);
        }
        Link link = new Link(messenger, connection, kind, handshake.name(), principal, handshake, null);
        messenger.addLink(link);
        return link.getActivePath();
    }

    private void authenticate(byte[] frame) {
        boolean isDialerRemoved = false;
        try {
            Handshake handshake = Handshake.decode(frame);
            isDialerRemoved = handshake.peerKind() != Handshake.PeerKind.CLIENT
                    && messenger.getAuthenticator().isRemovedNode(handshake.name());
            Principal principal = messenger.authenticatePeer(handshake, connection);
            path = attachToLink(handshake, principal);
            if (path == null) {
                refused = true;
                connection.send(new byte[] {(byte) FrameType.UNKNOWN_LINK.ordinal()});
            } else {
                handshakeTimer.cancel();
            }
        } catch (AustralisException exception) {
            LOGGER.warn("Refusing a connection: {}", exception.getMessage());
            refused = true;
            if (exception.code() == AustralisException.Code.CORRUPT) {
                connection.close();
                return;
            }
            // Closing with unread input would reset the connection and could discard the refusal, so the peer or the
            // handshake timer closes it.
            connection.send(FrameWriter.encodeRefusal(exception, isDialerRemoved));
        }
    }
}
