package org.australis.protocol.session;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.australis.core.AustralisException;
import org.australis.core.io.Transport;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.MemoryBudget;
import org.australis.protocol.security.Principal;
import org.australis.protocol.security.Role;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An established connection and the sessions that are multiplexed over it. */
final class Link {
    private static final Logger LOGGER = LoggerFactory.getLogger(Link.class);
    private static final Service[] SERVICES = Service.values();

    static final int MAX_CLIENT_SESSION_COUNT = 4096;

    private final SessionMessenger messenger;
    private final Transport.Connection connection;
    private final String peerName;
    private final Principal principal;
    private final @Nullable Dialer dialer;
    private final TrafficClass trafficClass;
    private final LinkTimeouts timeouts;
    private final ObserverClock observerClock;
    private final Peer peer;
    private final PeerClock peerClock = new PeerClock();
    private final FrameWriter writer;
    private final Map<Long, MultiplexedSession> sessions = new LinkedHashMap<>();
    private final Set<MultiplexedSession> blockedSessions = new LinkedHashSet<>();
    private final MemoryBudget.Reservation partialMessageBytes;
    private @Nullable WireWriter partialMessage;
    private long nextSessionId;
    private long lastReceiveNanos;
    private long lastAcknowledgementNanos;
    private long transitNanos;
    private boolean hasReceivedFrame;
    private boolean flushRequested;
    private boolean closed;
    private boolean isAcceptedThroughRelay;

    /** Creates a link. {@code dialer} is null on the accepting side. */
    Link(
            SessionMessenger messenger,
            Transport.Connection connection,
            String peerName,
            Principal principal,
            TrafficClass trafficClass,
            @Nullable Dialer dialer) {
        this.messenger = messenger;
        this.connection = connection;
        this.peerName = peerName;
        this.principal = principal;
        this.dialer = dialer;
        partialMessageBytes = messenger.getClientMessageBudget().reserveBytes(0);
        this.trafficClass = trafficClass;
        timeouts = messenger.getTimeouts();
        observerClock = messenger.getObserverClock();
        peer = messenger.getOrCreatePeer(peerName);
        writer = new FrameWriter(connection, messenger.getClock(), peerClock, messenger.getCreditBytes(), trafficClass);
        if (trafficClass == TrafficClass.BULK) {
            connection.deliverInBackground();
        } else if (trafficClass == TrafficClass.INGEST && principal.role() == Role.NODE) {
            connection.raiseReadLimit(messenger.getCreditBytes());
        }
        lastReceiveNanos = observerClock.getEventNanos();
        lastAcknowledgementNanos = lastReceiveNanos;
    }

    void markAcceptedThroughRelay() {
        isAcceptedThroughRelay = true;
    }

    Peer getPeer() {
        return peer;
    }

    String getPeerName() {
        return peerName;
    }

    Principal getPrincipal() {
        return principal;
    }

    PeerClock getPeerClock() {
        return peerClock;
    }

    boolean isRelayed() {
        return connection instanceof Tunnel;
    }

    boolean hasReceivedFrame() {
        return hasReceivedFrame;
    }

    long getSilenceNanos() {
        return Math.max(0, observerClock.getNanos() - lastReceiveNanos);
    }

    long getTransitNanos() {
        return transitNanos;
    }

    long getFailureTimeoutNanos() {
        return timeouts.getFailureTimeoutNanos(dialer != null && trafficClass.detectsStalls());
    }

    /** On the connecting side of a LIVE link, returns whether heartbeats or acknowledgements are overdue. */
    boolean isStalled() {
        long stallNanos = getFailureTimeoutNanos() + timeouts.getTickNanos();
        if (!hasReceivedFrame) {
            return getSilenceNanos() > 2 * getFailureTimeoutNanos();
        }
        return getSilenceNanos() > stallNanos
                || observerClock.getNanos() - lastAcknowledgementNanos > stallNanos + peerClock.getRoundTripNanos();
    }

    void openSession(MultiplexedSession session) {
        long sessionId = nextSessionId++;
        sessions.put(sessionId, session);
        writer.writeOpen(sessionId, session.getService());
        requestFlush();
        session.attach(this, sessionId);
        session.notifyOpen();
    }

    void closeSession(long sessionId) {
        blockedSessions.remove(sessions.remove(sessionId));
        if (!closed) {
            writer.writeClose(sessionId);
            requestFlush();
        }
    }

    void send(long sessionId, WireWriter message) {
        if (!closed) {
            writer.writeMessage(sessionId, message.array(), message.size());
            requestFlush();
        }
    }

    /** Returns whether there is credit. If there is none, queues {@code session} for {@code onWritable}. */
    boolean checkCredit(MultiplexedSession session) {
        if (writer.hasCredit()) {
            return true;
        }
        blockedSessions.add(session);
        return false;
    }

    void requestFlush() {
        if (!flushRequested) {
            flushRequested = true;
            messenger.requestFlush(this);
        }
    }

    void flush() {
        flushRequested = false;
        if (!closed) {
            writer.sendFrame();
        }
    }

    /** Returns whether the link carries only requests, whose timeouts need no frequent ticks. */
    boolean isControl() {
        return trafficClass == TrafficClass.CONTROL || trafficClass == TrafficClass.CONSENSUS;
    }

    void tick(long now) {
        if (!writer.hasBytesInFlight()) {
            lastAcknowledgementNanos = observerClock.getEventNanos();
        }
        if (getSilenceNanos() >= timeouts.base().sessionTimeoutNanos() && !connection.hasUndeliveredFrames()) {
            close("no frame arrived for " + getSilenceNanos() / Timestamps.MILLISECOND + " ms");
        } else if (now - writer.getLastSendTime()
                >= timeouts.getHeartbeatIdleNanos(dialer == null && trafficClass.detectsStalls())) {
            writer.sendFrame();
        }
    }

    void receiveFrame(byte[] frame) {
        try {
            WireReader reader = new WireReader(frame);
            int frameType = reader.readByte();
            if (frameType == FrameWriter.REFUSAL_FRAME && dialer != null) {
                AustralisException.Code code = reader.readEnum(AustralisException.Code.values());
                String message = "node " + peerName + " refused the connection: " + reader.readString();
                dialer.onRefusal(new AustralisException(code, message));
                close(message);
                if (reader.remaining() > 0 && reader.readBoolean()) {
                    messenger.getAuthenticator().recordOwnRemoval();
                }
                return;
            }
            if (frameType != FrameWriter.DATA_FRAME) {
                throw reader.createError("unknown frame type " + frameType);
            }
            readHeader(reader);
            while (reader.remaining() > 0 && !closed) {
                readRecord(reader);
            }
        } catch (AustralisException exception) {
            LOGGER.warn(
                    "Closing the connection with {} after an unacceptable frame: {}", peerName, exception.getMessage());
            close("a frame was unacceptable");
        }
        wakeBlockedSessions();
    }

    /** Sends {@code cause} to the dialer and closes the connection. */
    void refusePeer(AustralisException cause) {
        if (!closed) {
            LOGGER.warn("Closing the connection with {}, which is {}: {}", peerName, principal, cause.getMessage());
            writer.sendFrame();
            connection.send(FrameWriter.encodeRefusal(cause, false));
            close("the peer was refused");
        }
    }

    void close(String cause) {
        if (closed) {
            return;
        }
        closed = true;
        LOGGER.debug("The connection with {} closed: {}", peerName, cause);
        connection.close();
        partialMessage = null;
        partialMessageBytes.close();
        messenger.removeLink(this);
        if (dialer != null) {
            dialer.onLinkClose(this);
        }
        blockedSessions.clear();
        List.copyOf(sessions.values()).forEach(MultiplexedSession::notifyClose);
        sessions.clear();
    }

    private void readHeader(WireReader reader) {
        long now = messenger.getClock().monotonicNanos();
        long sendTime = reader.readLong();
        peerClock.recordFrame(now, sendTime, reader.readLong());
        long ageNanos = Math.max(0, now - peerClock.toLocalNanos(sendTime));
        transitNanos = Math.max(0, ageNanos - messenger.getReadDelayNanos());
        lastReceiveNanos = observerClock.getEventNanos();
        // A relayed link may be one of several routes to the node, so its frames say nothing of the others.
        if (!isRelayed() && !isAcceptedThroughRelay) {
            peer.recordFrame(trafficClass == TrafficClass.BULK ? ageNanos : 0);
        }
        int acknowledgedBytes = reader.readInt();
        if (acknowledgedBytes > 0) {
            lastAcknowledgementNanos = lastReceiveNanos;
        }
        // The first frame is answered at once, so that both sides learn the round trip.
        if (writer.recordReceipt(acknowledgedBytes, reader.remaining()) || !hasReceivedFrame) {
            requestFlush();
        }
        hasReceivedFrame = true;
    }

    private void readRecord(WireReader reader) {
        long tag = reader.readVarLong();
        long sessionId = RecordType.getSessionId(tag);
        // Records of a session that this side has closed are discarded.
        MultiplexedSession session = sessions.get(sessionId);
        switch (RecordType.getType(tag)) {
            case OPEN -> {
                if (dialer != null || session != null) {
                    throw reader.createError("unexpected OPEN of session " + sessionId);
                }
                acceptSession(sessionId, reader.readEnum(SERVICES));
            }
            case CLOSE -> {
                if (session != null) {
                    sessions.remove(sessionId);
                    blockedSessions.remove(session);
                    session.notifyClose();
                }
            }
            case CHUNK -> appendChunk(reader);
            case MESSAGE -> {
                WireReader message = readMessage(reader);
                if (session != null) {
                    session.notifyMessage(message);
                }
            }
        }
    }

    private WireReader readMessage(WireReader reader) {
        if (partialMessage == null) {
            return reader.readSlice(reader.readVarLong());
        }
        WireWriter message = appendChunk(reader);
        partialMessage = null;
        partialMessageBytes.close();
        return new WireReader(message.array(), 0, message.size());
    }

    private WireWriter appendChunk(WireReader reader) {
        ByteBuffer view = reader.readView(reader.readVarLong());
        if (partialMessage == null) {
            partialMessage = new WireWriter(2 * view.remaining());
        }
        if (partialMessage.size() + view.remaining() > Session.MAX_MESSAGE_BYTES) {
            throw reader.createError("a chunked message exceeds " + Session.MAX_MESSAGE_BYTES + " bytes");
        }
        if (dialer == null && principal.role() != Role.NODE) {
            reserveClientMessage(partialMessage.size() + view.remaining());
        }
        partialMessage.writeRaw(view.array(), view.arrayOffset(), view.remaining());
        return partialMessage;
    }

    private void reserveClientMessage(int byteCount) {
        if (byteCount > Session.MAX_CLIENT_MESSAGE_BYTES) {
            AustralisException error = new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "a client's message has at most " + Session.MAX_CLIENT_MESSAGE_BYTES + " bytes");
            refusePeer(error);
            throw error;
        }
        // The buffer grows by doubling.
        partialMessageBytes.resize(2L * byteCount);
    }

    private void acceptSession(long sessionId, Service service) {
        if (!principal.role().hasPermission(service.getPermission())) {
            refusePeer(principal.createForbiddenError("service " + service));
            return;
        }

        if (principal.role() != Role.NODE && sessions.size() >= MAX_CLIENT_SESSION_COUNT) {
            refusePeer(new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "a client's connection has at most " + MAX_CLIENT_SESSION_COUNT + " sessions"));
            return;
        }
        Function<Session, SessionHandler> acceptor = messenger.findAcceptor(service);
        if (acceptor == null) {
            closeSession(sessionId);
            return;
        }
        MultiplexedSession session = new MultiplexedSession(messenger, peerName, service, null);
        sessions.put(sessionId, session);
        session.attach(this, sessionId);
        session.accept(acceptor);
    }

    /** Wakes sessions in the order in which they blocked. One that exhausts the credit again goes to the end. */
    private void wakeBlockedSessions() {
        while (!blockedSessions.isEmpty() && writer.hasCredit()) {
            MultiplexedSession session = blockedSessions.iterator().next();
            blockedSessions.remove(session);
            session.notifyWritable();
        }
    }
}
