package org.australis.protocol.session;

import org.australis.core.AustralisException;
import org.australis.core.io.Scheduler;
import org.australis.core.io.Transport;
import org.australis.core.time.Timestamps;
import org.australis.protocol.security.Principal;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An accepted connection. It becomes a link when its handshake is valid. */
final class InboundConnection implements Transport.Handler {
    private static final Logger LOGGER = LoggerFactory.getLogger(InboundConnection.class);
    private static final long HANDSHAKE_TIMEOUT_NANOS = 5 * Timestamps.SECOND;

    private final SessionMessenger messenger;
    private final Transport.Connection connection;

    private final Scheduler.Timer handshakeTimer;
    private @Nullable Link link;
    private boolean refused;

    InboundConnection(SessionMessenger messenger, Transport.Connection connection) {
        this.messenger = messenger;
        this.connection = connection;
        connection.limitFirstFrame(Handshake.MAX_BYTES);
        handshakeTimer = messenger.getScheduler().schedule(HANDSHAKE_TIMEOUT_NANOS, connection::close);
    }

    @Override
    public void onConnect() {}

    @Override
    public void onFrame(byte[] frame) {
        if (link != null) {
            link.receiveFrame(frame);
        } else if (!refused) {
            authenticate(frame);
        }
    }

    @Override
    public void onClose(String cause) {
        handshakeTimer.cancel();
        if (link != null) {
            link.close(cause);
        }
    }

    private void authenticate(byte[] frame) {
        boolean isDialerRemoved = false;
        try {
            Handshake handshake = Handshake.decode(frame);
            isDialerRemoved = handshake.peerKind() != Handshake.PeerKind.CLIENT
                    && messenger.getAuthenticator().isRemovedNode(handshake.name());
            Principal principal = messenger.authenticatePeer(handshake, connection);
            handshakeTimer.cancel();
            link = new Link(messenger, connection, handshake.name(), principal, handshake.trafficClass(), null);
            if (handshake.peerKind() == Handshake.PeerKind.RELAYED_NODE) {
                link.markAcceptedThroughRelay();
            }
            messenger.addLink(link);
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
