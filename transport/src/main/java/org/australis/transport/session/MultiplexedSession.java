package org.australis.transport.session;

import java.util.function.Consumer;
import java.util.function.Function;
import org.australis.core.AustralisException;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.security.Principal;
import org.australis.transport.SubscriberMemory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One end of a session. It is open while it is attached to a link, and it contains its handler's exceptions. */
final class MultiplexedSession implements Session {
    private static final Logger LOGGER = LoggerFactory.getLogger(MultiplexedSession.class);

    /** The encoded rows, the decoded ones and their sorted copy. */
    private static final int MESSAGE_COPY_COUNT = 3;

    private final SessionMessenger messenger;
    private final String peerName;
    private final Service service;
    private final @Nullable Dialer dialer;
    private @Nullable SessionHandler handler;
    private @Nullable Link link;
    private PeerClock peerClock = new PeerClock();
    private Principal principal = Principal.ANONYMOUS;
    private @Nullable SubscriberMemory memory;
    private long reservedBytes;
    private long sessionId;
    private boolean isForeign;
    private boolean closed;

    /** Creates a session. {@code dialer} is null on the accepting side. */
    MultiplexedSession(SessionMessenger messenger, String peerName, Service service, @Nullable Dialer dialer) {
        this.messenger = messenger;
        this.peerName = peerName;
        this.service = service;
        this.dialer = dialer;
    }

    @Override
    public String getPeerName() {
        return peerName;
    }

    @Override
    public Principal getPrincipal() {
        return principal;
    }

    @Override
    public boolean isForeign() {
        return isForeign;
    }

    @Override
    public boolean isOpen() {
        return link != null;
    }

    @Override
    public void limitMessageMemory(SubscriberMemory newMemory) {
        memory = newMemory;
    }

    @Override
    public void send(Consumer<WireWriter> encoder) {
        if (link == null) {
            return;
        }
        WireWriter message = messenger.acquireBuffer();
        encoder.accept(message);
        if (message.size() > MAX_MESSAGE_BYTES && link != null && !link.isUnbounded(service, true)) {
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "a message of " + message.size() + " bytes exceeds the limit of " + MAX_MESSAGE_BYTES);
        }
        if (link != null) {
            link.send(sessionId, service, message);
        }
        messenger.releaseBuffer(message);
    }

    @Override
    public boolean isWritable() {
        return link != null && link.checkCredit(this);
    }

    @Override
    public long getSilenceNanos() {
        // A new link is not silent before the peer could have answered on it.
        return link == null ? Long.MAX_VALUE : Math.min(link.getPeer().getSilenceNanos(), link.getSilenceNanos());
    }

    @Override
    public long getFrameAgeNanos() {
        return link == null ? Long.MAX_VALUE : link.getSilenceNanos() + link.getTransitNanos();
    }

    @Override
    public boolean isPeerReachable() {
        return link != null && link.getPeer().isReachable();
    }

    @Override
    public void keepStandbyRelays() {
        if (dialer != null && !closed) {
            dialer.keepStandbyRelays(this);
        }
    }

    @Override
    public void raiseReadLimit(int byteCount) {
        if (link != null) {
            link.getActivePath().connection.raiseReadLimit(byteCount);
        }
    }

    @Override
    public void optimizeForThroughput() {
        if (link != null) {
            link.optimizeForThroughput();
        }
    }

    @Override
    public long getRoundTripNanos() {
        return peerClock.getRoundTripNanos();
    }

    @Override
    public long toLocalNanos(long peerMonotonicNanos) {
        return messenger.isLocal(peerName) ? peerMonotonicNanos : peerClock.toLocalNanos(peerMonotonicNanos);
    }

    @Override
    public void close() {
        closed = true;
        releaseMessage();
        if (link != null) {
            link.closeSession(sessionId);
            link = null;
        }
        if (dialer != null) {
            dialer.removeSession(this);
        }
    }

    long getId() {
        return sessionId;
    }

    Service getService() {
        return service;
    }

    void setHandler(SessionHandler handler) {
        this.handler = handler;
    }

    void attach(Link link, long sessionId) {
        this.link = link;
        this.sessionId = sessionId;
        peerClock = link.getPeerClock();
        principal = link.getPrincipal();
        isForeign = messenger.isForeignLink(link);
    }

    void accept(Function<Session, SessionHandler> acceptor) {
        if (isForeign && !service.acceptsForeignNodes()) {
            close();
            return;
        }
        try {
            handler = acceptor.apply(this);
        } catch (RuntimeException exception) {
            reset(exception);
        }
    }

    void notifyOpen() {
        invoke(target -> target.onOpen(this));
    }

    /** Returns whether a message of several frames may begin. If so, {@link #releaseMessage} or the end of the session follows. */
    boolean admitMessage(int byteCount) {
        if (memory == null) {
            return true;
        }
        if (!memory.hasCapacityFor(byteCount)) {
            closeCurrentSession();
            return false;
        }
        reservedBytes = (long) MESSAGE_COPY_COUNT * byteCount;
        memory.addHeldBytes(reservedBytes);
        return true;
    }

    void releaseMessage() {
        if (memory != null) {
            memory.addHeldBytes(-reservedBytes);
            reservedBytes = 0;
        }
    }

    boolean borrowsMessages() {
        return handler != null && handler.borrowsMessages();
    }

    void notifyMessage(WireReader message) {
        // Unlike the other callbacks, this one is frequent enough that a lambda's allocation matters.
        if (!closed && handler != null) {
            try {
                handler.onMessage(this, message);
            } catch (RuntimeException | StackOverflowError exception) {
                reset(exception);
            }
        }
    }

    void notifyWritable() {
        invoke(target -> target.onWritable(this));
    }

    void notifyRefusal(AustralisException cause) {
        invoke(target -> target.onRefusal(this, cause));
    }

    void notifyClose() {
        releaseMessage();
        link = null;
        if (dialer != null && !closed) {
            dialer.scheduleReopen(this);
        }
        invoke(target -> target.onClose(this));
    }

    private void invoke(Consumer<SessionHandler> callback) {
        if (closed || handler == null) {
            return;
        }
        try {
            callback.accept(handler);
        } catch (RuntimeException exception) {
            reset(exception);
        }
    }

    private void reset(Throwable cause) {
        LOGGER.warn("Resetting the {} session with {} after its handler failed", service, peerName, cause);
        messenger.reportFailure(cause);
        closeCurrentSession();
    }

    private void closeCurrentSession() {
        if (link != null) {
            link.closeSession(sessionId);
            notifyClose();
        }
    }
}
