package org.australis.transport.session;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.australis.core.AustralisException;
import org.australis.core.io.HeapBudget;
import org.australis.core.io.Scheduler;
import org.australis.core.io.Transport;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.ChunkedBytes;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.security.Principal;
import org.australis.protocol.security.Role;
import org.australis.transport.MemoryBudget;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An ordered stream of frames in each direction between a dialer and a node, and the sessions that are multiplexed over it.
 * It outlives the connections that carry it: see {@link PathSelector}.
 */
final class Link {
    private static final Logger LOGGER = LoggerFactory.getLogger(Link.class);
    private static final Service[] SERVICES = Service.values();

    static final int MAX_CLIENT_SESSION_COUNT = 4096;

    /** {@code isPeerBehind} says that received frames waited for the sender's event loop. */
    private record Header(long sendTime, boolean isPeerBehind) {}

    private final SessionMessenger messenger;
    private final long id;
    private final boolean isTunnelOnly;
    private final String peerName;
    private final Principal principal;
    private final @Nullable Dialer dialer;
    private final TrafficClass trafficClass;
    private final LinkTimeouts timeouts;
    private final ObserverClock observerClock;
    private final Peer peer;
    private final PeerClock peerClock = new PeerClock();
    private final FrameWriter writer;
    private final PathSelector paths;
    private final Map<Long, MultiplexedSession> sessions = new LinkedHashMap<>();
    private final Set<MultiplexedSession> blockedSessions = new LinkedHashSet<>();
    private final MemoryBudget.Reservation partialMessageBytes;
    private final Map<Long, PartialMessage> partialMessagesBySession = new HashMap<>();
    /** The partial messages of a node, which cannot be refused. */
    private final HeapBudget.Account nodeMessageAccount;

    private final MessageQueues queues;

    /** Null unless this is a BULK link between nodes of different regions. */
    private final @Nullable LinkStripes stripes;

    /** Null unless this side dials {@link #stripes}. */
    private final @Nullable ReorderBuffer reorderBuffer;

    private Scheduler.@Nullable Timer postponedHeartbeat;
    private long partialByteCount;
    private long nextSessionId;
    private long lastReceiveNanos;
    private long newestSendTime = Long.MIN_VALUE;
    private long transitNanos;
    private boolean hasReceivedFrame;
    private boolean isQueueNext;
    private boolean flushRequested;
    private boolean closed;

    /** Creates a link with its first path. {@code dialer} is null on the accepting side. */
    Link(
            SessionMessenger messenger,
            Transport.Connection connection,
            Path.Kind kind,
            String peerName,
            Principal principal,
            Handshake handshake,
            @Nullable Dialer dialer) {
        this.messenger = messenger;
        this.peerName = peerName;
        this.principal = principal;
        this.dialer = dialer;
        id = handshake.linkId();
        isTunnelOnly = handshake.peerKind() == Handshake.PeerKind.TUNNEL_CLIENT;
        trafficClass = handshake.trafficClass();
        partialMessageBytes = messenger.getClientMessageBudget().reserveBytes(0);
        timeouts = messenger.getTimeouts();
        observerClock = messenger.getObserverClock();
        peer = messenger.getOrCreatePeer(peerName);
        writer = new FrameWriter(
                messenger, peerClock, trafficClass, messenger.isNodeOfOtherRegion(peerName), this::getActivePath);
        queues = new MessageQueues(writer, messenger.getHeap());
        nodeMessageAccount = messenger.getHeap().openAccount(HeapBudget.Holder.MESSAGES);
        paths = new PathSelector(messenger, peerClock, writer, createPath(connection, kind));
        stripes = trafficClass == TrafficClass.BULK
                        && !handshake.peerKind().isClient()
                        && messenger.isNodeOfOtherRegion(peerName)
                ? new LinkStripes(messenger, this, writer)
                : null;
        reorderBuffer = stripes != null && dialer != null ? new ReorderBuffer(messenger.getHeap()) : null;
        if (stripes != null && dialer == null) {
            writer.setStripes(stripes);
        }
        lastReceiveNanos = observerClock.getEventNanos();
    }

    long getId() {
        return id;
    }

    /** Returns whether {@code handshake}, from a dialer that has authenticated as {@code dialerPrincipal}, names this link. */
    boolean isResumedBy(Handshake handshake, Principal dialerPrincipal) {
        return dialer == null
                && id == handshake.linkId()
                && isTunnelOnly == (handshake.peerKind() == Handshake.PeerKind.TUNNEL_CLIENT)
                && trafficClass == handshake.trafficClass()
                && principal.equals(dialerPrincipal);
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
        return getActivePath().isRelayed();
    }

    Path getActivePath() {
        return paths.getActivePath();
    }

    boolean hasDirectStandby() {
        return paths.hasDirectStandby();
    }

    boolean hasReceivedFrame() {
        return hasReceivedFrame;
    }

    long getSilenceNanos() {
        return Math.max(0, observerClock.getNanos() - lastReceiveNanos);
    }

    TrafficClass getTrafficClass() {
        return trafficClass;
    }

    long getBytesInFlight() {
        return writer.getBytesInFlight();
    }

    long getTransitNanos() {
        return transitNanos;
    }

    long getFailureTimeoutNanos() {
        return timeouts.getFailureTimeoutNanos(dialer != null && trafficClass.detectsStalls());
    }

    /** Returns how long the dialer keeps the link without a session. */
    long getIdleTimeoutNanos() {
        return stripes == null ? timeouts.getIdleTimeoutNanos() : stripes.getIdleTimeoutNanos();
    }

    /** See {@link Session#optimizeForThroughput}. */
    void optimizeForThroughput() {
        writer.enlargeFrames();
        getActivePath().connection.optimizeForThroughput();
    }

    Path addPath(Transport.Connection connection, Path.Kind kind) {
        Path path = createPath(connection, kind);
        paths.addPath(path);
        return path;
    }

    /** See {@link LinkStripes#acceptStripe}. */
    Transport.@Nullable Handler acceptStripe(Transport.Connection connection) {
        return stripes == null ? null : stripes.acceptStripe(connection);
    }

    /** On the dialer, probes and closes the standby paths as needed, and returns the state of the active one. */
    PathSelector.State maintainPaths() {
        PathSelector.State state = getState();
        paths.maintainStandbyPaths(state);
        return state;
    }

    /** On the dialer, switches to {@code path}. The tunnels that the link carries close if it is relayed itself. */
    void activatePath(Path path) {
        logRelay(path);
        paths.activatePath(path);
        maintainPaths();
        for (Map.Entry<Long, MultiplexedSession> entry : new LinkedHashMap<>(sessions).entrySet()) {
            if (path.isRelayed()
                    && dialer != null
                    && !dialer.canUseRelay(entry.getValue())
                    && sessions.containsKey(entry.getKey())) {
                closeSession(entry.getKey());
                entry.getValue().notifyClose();
            }
        }
    }

    void logRelay(Path path) {
        if (path.connection instanceof Tunnel tunnel) {
            LOGGER.info(
                    "Reaching {} through {}, because the direct link does not work", peerName, tunnel.getRelayName());
        }
    }

    /** The link closes with its last path. A node closes a direct active path only with the link, or when its process ends. */
    void closePath(Path path, String cause) {
        if (!paths.closePath(path) || (dialer != null && path.equals(getActivePath()) && !path.isRelayed())) {
            close(cause);
        }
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
        removePartialMessage(sessionId);
        if (!closed) {
            queues.closeSession(sessionId);
            requestFlush();
        }
    }

    /** Returns whether the messages of {@code service} in one direction are exempt from {@link Session#MAX_MESSAGE_BYTES}. */
    boolean isUnbounded(Service service, boolean isOutgoing) {
        return service.carriesSegments() && isOutgoing == (dialer == null);
    }

    /** Sends a message. The writer of one that exceeds {@link ChunkedBytes#CHUNK_BYTES} must not be used again. */
    void send(long sessionId, Service service, WireWriter message) {
        if (closed) {
            return;
        }
        if (message.size() > ChunkedBytes.CHUNK_BYTES && isUnbounded(service, true)) {
            queues.addMessage(sessionId, message.toChunks());
        } else if (queues.hasMessages(sessionId)) {
            queues.addMessage(sessionId, ChunkedBytes.wrapArray(message.toByteArray()));
        } else {
            writer.writeMessage(sessionId, message);
        }
        requestFlush();
    }

    /** Sends a {@link FrameType#RELAY_REQUEST} or {@link FrameType#RELAY_OFFER} on the active path. */
    void sendNodeNames(FrameType type, Collection<String> nodeNames) {
        writer.sendNodeNames(getActivePath(), type, nodeNames);
    }

    /** Returns whether there is credit. If there is none, queues {@code session} for {@code onWritable}. */
    boolean checkCredit(MultiplexedSession session) {
        if (writer.hasCredit() && !isBehindQueuedMessage(session)) {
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
            while (!queues.isEmpty() && writer.hasCredit()) {
                queues.writeNextPart();
            }
            writer.flush();
            if (messenger.getClock().monotonicNanos() - writer.getLastSendTime() < timeouts.getTickNanos()) {
                cancelPostponedHeartbeat();
            }
        }
    }

    /** Returns whether the link carries only requests, whose timeouts need no frequent ticks. */
    boolean isControl() {
        return trafficClass == TrafficClass.CONTROL || trafficClass == TrafficClass.CONSENSUS;
    }

    void tick(long now) {
        if (!writer.hasFramesInFlight()) {
            paths.recordAcknowledgement();
        }
        if (stripes != null && dialer != null) {
            stripes.closeUnusedStripes(now);
        }
        if (getSilenceNanos() >= timeouts.base().sessionTimeoutNanos()
                && (stripes == null || !stripes.hasUndeliveredFrames())
                && !getActivePath().connection.hasUndeliveredFrames()) {
            close("no frame arrived for " + getSilenceNanos() / Timestamps.MILLISECOND + " ms");
        } else {
            sendDueHeartbeat(now);
        }
    }

    /** A heartbeat that periodic data would follow at once is postponed, since it would double the frames of the link. */
    private void sendDueHeartbeat(long now) {
        boolean isFrequent = dialer == null && trafficClass.detectsStalls();
        long idleNanos = now - writer.getLastSendTime();
        if (idleNanos < timeouts.getHeartbeatIdleNanos(isFrequent)) {
            return;
        }
        cancelPostponedHeartbeat();
        long delayNanos = timeouts.getMaxDataGapNanos() - idleNanos;
        if (!isFrequent || writer.wasLastFrameEmpty() || delayNanos <= 0) {
            writer.sendFrame();
            return;
        }
        postponedHeartbeat = messenger.getScheduler().scheduleUrgently(delayNanos, () -> {
            cancelPostponedHeartbeat();
            writer.sendFrame();
        });
    }

    private void cancelPostponedHeartbeat() {
        if (postponedHeartbeat != null) {
            postponedHeartbeat.cancel();
            postponedHeartbeat = null;
        }
    }

    /** The bytes of {@code reader} may be reused after the call. */
    void receiveFrame(Path path, WireReader reader) {
        try {
            FrameType type = reader.readEnum(FrameType.VALUES);
            if (!type.isValidFrom(dialer == null)) {
                throw reader.createError("unexpected frame type " + type);
            }
            switch (type) {
                case DATA -> readDataInOrder(path, reader);
                case REFUSAL -> readRefusal(path, reader, Objects.requireNonNull(dialer));
                case PROBE ->
                    paths.answerProbe(
                            path, readHeader(path, reader).isPeerBehind() || messenger.getReadDelayNanos() > 0);
                case PROBE_ANSWER -> {
                    readHeader(path, reader);
                    if (paths.recordAnswer(path, getState())) {
                        activatePath(path);
                    }
                }
                case RELAY_REQUEST ->
                    messenger.getRelayResponder().recordRequest(this, reader.readList(WireReader::readString));
                case RELAY_OFFER -> {
                    if (principal.role() != Role.NODE) {
                        throw reader.createError("a client cannot be a relay");
                    }
                    messenger.getRelayRequester().recordOffer(peerName, reader.readList(WireReader::readString));
                }
                case UNKNOWN_LINK -> {
                    // While the link works, the handshake has only overtaken the first one.
                    if (path.equals(getActivePath()) || getState() != PathSelector.State.HEALTHY) {
                        Objects.requireNonNull(dialer).reconnectAtOnce();
                        close("the node has closed the link");
                    } else {
                        closePath(path, "the node does not know the link yet");
                    }
                }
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
            getActivePath().connection.send(FrameWriter.encodeRefusal(cause, false));
            close("the peer was refused");
        }
    }

    void close(String cause) {
        if (closed) {
            return;
        }
        closed = true;
        LOGGER.debug("The connection with {} closed: {}", peerName, cause);
        cancelPostponedHeartbeat();
        writer.releaseFrames();
        paths.closeAllPaths();
        if (stripes != null) {
            stripes.closeAllStripes();
        }
        if (reorderBuffer != null) {
            reorderBuffer.discardFrames();
        }
        partialMessagesBySession.clear();
        queues.discardAllMessages();
        partialMessageBytes.close();
        nodeMessageAccount.setBytes(0);
        messenger.removeLink(this);
        if (dialer != null) {
            dialer.onLinkClose(isRelayed());
        }
        blockedSessions.clear();
        List.copyOf(sessions.values()).forEach(MultiplexedSession::notifyClose);
        sessions.clear();
    }

    private Path createPath(Transport.Connection connection, Path.Kind kind) {
        if (trafficClass == TrafficClass.BULK) {
            connection.deliverInBackground();
            if (messenger.isNodeOfOtherRegion(peerName)) {
                connection.optimizeForThroughput();
            }
        } else if (trafficClass.detectsStalls() && principal.role() == Role.NODE) {
            // A node has a LIVE link to most others, and all that a poll reads stays in memory until its turn.
            connection.raiseReadLimit(messenger.getCreditBytes() / (trafficClass == TrafficClass.LIVE ? 4 : 1));
        }
        return new Path(this, connection, kind);
    }

    /** Rare heartbeats detect nothing in time, so such a link follows the one that has found the direct path to be down. */
    private PathSelector.State getState() {
        if (trafficClass.detectsStalls()) {
            return paths.getState();
        }
        boolean isDown = !isRelayed()
                && paths.getSilenceNanos() > timeouts.base().failureTimeoutNanos()
                && peer.findRelayInUse() != null;
        return isDown || getActivePath().isClosed ? PathSelector.State.STALLED : PathSelector.State.HEALTHY;
    }

    private void readRefusal(Path path, WireReader reader, Dialer refusedDialer) {
        AustralisException.Code code = reader.readEnum(AustralisException.Code.values());
        String message = "node " + peerName + " refused the connection: " + reader.readString();
        if (path.isRelayed() && !path.equals(getActivePath())) {
            // The refusal may concern the relay.
            closePath(path, message);
            return;
        }
        refusedDialer.onRefusal(new AustralisException(code, message));
        close(message);
        if (reader.remaining() > 0 && reader.readBoolean()) {
            messenger.getAuthenticator().recordOwnRemoval();
        }
    }

    private void readDataInOrder(Path path, WireReader reader) {
        if (stripes == null || reorderBuffer == null) {
            readData(path, reader);
            return;
        }
        int sequence = FrameWriter.peekSequence(reader);
        stripes.recordReceipt(reader.remaining());
        if (sequence - writer.getExpectedSequence() > 0) {
            reorderBuffer.addFrame(sequence, new ReorderBuffer.Frame(path, reader.readRaw(reader.remaining())));
            return;
        }
        reorderBuffer.removeFrame(sequence);
        readData(path, reader);
        for (ReorderBuffer.Frame frame; (frame = reorderBuffer.removeFrame(writer.getExpectedSequence())) != null; ) {
            readData(frame.path(), new WireReader(frame.bytes()));
        }
    }

    private void readData(Path path, WireReader reader) {
        // The first frame is answered at once, so that both sides learn the round trip.
        boolean isFirst = !hasReceivedFrame;
        long sendTime = readHeader(path, reader).sendTime();
        boolean isNew = writer.recordReceipt(reader.readInt(), reader.remaining());
        if (dialer == null) {
            paths.followDataFrame(path, sendTime);
        } else {
            paths.recordDataFrame(path);
        }
        if (isFirst || writer.isAcknowledgementDue()) {
            writer.requireFrame();
            requestFlush();
        }
        while (isNew && reader.remaining() > 0 && !closed) {
            readRecord(reader);
        }
    }

    /** Reads up to the sequence number. */
    private Header readHeader(Path path, WireReader reader) {
        long sendTime = reader.readLong();
        long echo = reader.readLong();
        if (sendTime > newestSendTime) {
            newestSendTime = sendTime;
            long now = messenger.getClock().monotonicNanos();
            peerClock.recordFrame(now, sendTime, echo);
            long ageNanos = Math.max(0, now - peerClock.toLocalNanos(sendTime));
            transitNanos = Math.max(0, ageNanos - messenger.getReadDelayNanos());
            lastReceiveNanos = observerClock.getEventNanos();
            peer.recordFrame(trafficClass == TrafficClass.BULK ? ageNanos : 0);
        }
        boolean isPeerBehind = reader.readBoolean();
        if ((writer.recordAcknowledgement(reader.readInt()) || isPeerBehind) && path.equals(getActivePath())) {
            paths.recordAcknowledgement();
        }
        hasReceivedFrame = true;
        return new Header(sendTime, isPeerBehind);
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
                queues.discardMessages(sessionId);
                removePartialMessage(sessionId);
                if (session != null) {
                    sessions.remove(sessionId);
                    blockedSessions.remove(session);
                    session.notifyClose();
                }
            }
            case CHUNK -> {
                int remainingBytes = reader.readVarInt();
                WireReader part = reader.readSlice(reader.readVarLong());
                PartialMessage message = partialMessagesBySession.get(sessionId);
                if (session != null && message == null && session.admitMessage(remainingBytes)) {
                    // A client could announce bytes that it never sends.
                    message = new PartialMessage(
                            principal.role() == Role.NODE ? remainingBytes : 0,
                            session.borrowsMessages() ? messenger.getReceiveBuffers() : null);
                    partialMessagesBySession.put(sessionId, message);
                }
                if (session != null && message != null) {
                    appendPart(session, message, part);
                }
            }
            case MESSAGE -> {
                WireReader part = reader.readSlice(reader.readVarLong());
                if (session != null) {
                    deliverMessage(session, part);
                }
            }
        }
    }

    private void deliverMessage(MultiplexedSession session, WireReader lastPart) {
        PartialMessage message =
                partialMessagesBySession.isEmpty() ? null : partialMessagesBySession.get(session.getId());
        if (message == null) {
            session.notifyMessage(
                    session.borrowsMessages() ? lastPart : new WireReader(lastPart.readRaw(lastPart.remaining())));
            return;
        }
        appendPart(session, message, lastPart);
        removePartialMessage(session.getId());
        session.releaseMessage();
        message.deliverTo(session);
    }

    private void appendPart(MultiplexedSession session, PartialMessage message, WireReader part) {
        int maxBytes = isUnbounded(session.getService(), false) ? Integer.MAX_VALUE : Session.MAX_MESSAGE_BYTES;
        int partBytes = part.remaining();
        if (partBytes > maxBytes - message.getSize()) {
            throw part.createError("a chunked message exceeds " + maxBytes + " bytes");
        }
        message.appendPart(part);
        addPartialBytes(partBytes);
    }

    private void removePartialMessage(long sessionId) {
        PartialMessage message = partialMessagesBySession.remove(sessionId);
        if (message != null) {
            addPartialBytes(-message.getSize());
        }
    }

    private void addPartialBytes(int byteCount) {
        partialByteCount += byteCount;
        if (dialer == null && principal.role() != Role.NODE) {
            reserveClientMessage(partialByteCount);
        } else if (!closed) {
            nodeMessageAccount.setBytes(partialByteCount);
        }
    }

    private void reserveClientMessage(long byteCount) {
        if (byteCount > Session.MAX_CLIENT_MESSAGE_BYTES) {
            AustralisException error = new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "a client's message has at most " + Session.MAX_CLIENT_MESSAGE_BYTES + " bytes");
            refusePeer(error);
            throw error;
        }
        // The handler copies the message.
        partialMessageBytes.resize(2L * byteCount);
    }

    private void acceptSession(long sessionId, Service service) {
        if (!principal.role().hasPermission(service.getPermission()) || (isTunnelOnly && service != Service.RELAY)) {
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

    /**
     * Wakes sessions in the order in which they blocked, and gives the remaining credit to queued messages. A session that
     * exhausts the credit again goes to the end, and a queued part is next.
     */
    private void wakeBlockedSessions() {
        while (writer.hasCredit()) {
            MultiplexedSession session = findWakeableSession();
            if (!queues.isEmpty() && (session == null || isQueueNext)) {
                isQueueNext = false;
                queues.writeNextPart();
                requestFlush();
            } else if (session != null) {
                blockedSessions.remove(session);
                session.notifyWritable();
                isQueueNext = !writer.hasCredit();
            } else {
                return;
            }
        }
    }

    private @Nullable MultiplexedSession findWakeableSession() {
        for (MultiplexedSession session : blockedSessions) {
            if (!isBehindQueuedMessage(session)) {
                return session;
            }
        }
        return null;
    }

    /**
     * Backlog is loaded in order to be sent, so its sessions hold one large message at a time. While the node holds many, clients take turns,
     * and so do the input sessions of a link, each of which has its own encoding of a segment.
     */
    private boolean isBehindQueuedMessage(MultiplexedSession session) {
        return trafficClass == TrafficClass.BULK
                ? !queues.isEmpty() || (dialer == null && principal.role() != Role.NODE && queues.isNodeOverQuota())
                : queues.hasMessages(session.getId())
                        || (session.getService() == Service.INPUT && !queues.isEmpty() && queues.isNodeOverQuota());
    }
}
