package org.australis.transport.session;

import java.util.Arrays;
import org.australis.core.AustralisException;
import org.australis.core.io.Scheduler;
import org.australis.core.io.Transport;
import org.australis.core.wire.WireReader;
import org.australis.protocol.security.Principal;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An accepted connection. When its handshake is valid, it becomes a path of a link, or the carrier of a tunnel's connection. */
final class InboundConnection implements Transport.Handler {
    private static final Logger LOGGER = LoggerFactory.getLogger(InboundConnection.class);

    private final SessionMessenger messenger;
    private final Transport.Connection connection;

    private final Scheduler.Timer handshakeTimer;
    private @Nullable Path path;
    private Transport.@Nullable NestedTlsConnection nestedConnection;
    private @Nullable InboundConnection nestedHandler;
    private Transport.@Nullable Handler stripeHandler;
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
        onBorrowedFrame(frame, frame.length);
    }

    @Override
    public void onBorrowedFrame(byte[] buffer, int length) {
        if (path != null) {
            path.link.receiveFrame(path, new WireReader(buffer, 0, length));
        } else if (stripeHandler != null) {
            stripeHandler.onBorrowedFrame(buffer, length);
        } else if (nestedConnection != null) {
            nestedConnection.receiveCarrierFrame(Arrays.copyOf(buffer, length));
        } else if (!refused) {
            authenticate(Arrays.copyOf(buffer, length));
        }
    }

    @Override
    public void onClose(String cause) {
        handshakeTimer.cancel();
        if (path != null) {
            path.link.closePath(path, cause);
        } else if (stripeHandler != null) {
            stripeHandler.onClose(cause);
        } else if (nestedConnection != null && nestedHandler != null) {
            nestedConnection.close();
            nestedHandler.onClose(cause);
        }
    }

    private void acceptNestedConnection() {
        Transport.NestedTlsConnection nested = connection instanceof Transport.NestedTlsConnection
                ? null
                : messenger.getTransport().createNestedTls(connection, null);
        if (nested == null) {
            throw AustralisException.corrupt("the handshake of a relay needs a direct TLS connection");
        }
        handshakeTimer.cancel();
        nestedConnection = nested;
        nestedHandler = new InboundConnection(messenger, nested);
        nested.start(nestedHandler);
    }

    /** Returns null if the handshake resumes a link that does not exist. */
    private @Nullable Path attachToLink(Handshake handshake, Principal principal) {
        Path.Kind kind = handshake.peerKind() == Handshake.PeerKind.RELAYED_NODE ? Path.Kind.RELAYED : Path.Kind.DIRECT;
        if (handshake.isResumption()) {
            Link link = messenger.findResumedLink(handshake, principal);
            return link == null ? null : link.addPath(connection, kind);
        }
        Link link = new Link(messenger, connection, kind, handshake.name(), principal, handshake, null);
        messenger.addAcceptedLink(link, handshake);
        return link.getActivePath();
    }

    private void authenticate(byte[] frame) {
        boolean isDialerRemoved = false;
        try {
            Handshake handshake = Handshake.decode(frame);
            isDialerRemoved = !handshake.peerKind().isClient()
                    && messenger.getAuthenticator().isRemovedNode(handshake.name());
            Principal principal = messenger.authenticatePeer(handshake, connection);
            if (handshake.peerKind() == Handshake.PeerKind.RELAY) {
                acceptNestedConnection();
                return;
            }
            if (handshake.isStripe()) {
                Link link = messenger.findResumedLink(handshake, principal);
                stripeHandler = link == null || handshake.peerKind() != Handshake.PeerKind.NODE
                        ? null
                        : link.acceptStripe(connection);
            } else {
                path = attachToLink(handshake, principal);
            }
            if (path == null && stripeHandler == null) {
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
