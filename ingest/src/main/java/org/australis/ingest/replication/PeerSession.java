package org.australis.ingest.replication;

import java.util.function.Function;
import org.australis.core.wire.WireReader;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.australis.transport.session.TrafficClass;

/** An outgoing session to another holder. It exchanges catalog entries before anything else. */
final class PeerSession implements SessionHandler {
    /** Receives the events of the session. */
    interface Handler {
        void onMessage(PeerMessage message);

        default void onOpen() {}

        default void onWritable() {}

        default void onClose() {}
    }

    private final Replica replica;
    private final Handler handler;
    private final Session session;

    PeerSession(Replica replica, String peer, TrafficClass trafficClass, Handler handler) {
        this(
                replica,
                handler,
                self -> replica.endpoint.messenger().connect(peer, Service.INGEST_REPLICATION, trafficClass, self));
    }

    private PeerSession(Replica replica, Handler handler, Function<SessionHandler, Session> connector) {
        this.replica = replica;
        this.handler = handler;
        session = connector.apply(this);
    }

    static PeerSession connectStripe(Replica replica, String peer, int stripeIndex, Handler handler) {
        return new PeerSession(
                replica,
                handler,
                self -> replica.endpoint
                        .messenger()
                        .connectStripe(peer, Service.INGEST_REPLICATION, stripeIndex, self));
    }

    boolean isOpen() {
        return session.isOpen();
    }

    void optimizeForThroughput() {
        session.optimizeForThroughput();
    }

    boolean isWritable() {
        return session.isWritable();
    }

    /** Returns whether the peer's process reads this connection. Its kernel, or a proxy, opens one without it. */
    boolean isPeerReading() {
        return session.getRoundTripNanos() > 0
                && session.getFrameAgeNanos() < replica.endpoint.timeouts().failureTimeoutNanos();
    }

    void send(PeerMessage message) {
        session.send(message::write);
    }

    void close() {
        session.close();
    }

    @Override
    public void onOpen(Session openSession) {
        send(new PeerMessage.Hello(replica.getEntry()));
        handler.onOpen();
    }

    @Override
    public void onMessage(Session openSession, WireReader reader) {
        PeerMessage message = PeerMessage.read(reader);
        if (message instanceof PeerMessage.Hello hello) {
            replica.owner.learnEntry(hello.entry());
        } else {
            handler.onMessage(message);
        }
    }

    @Override
    public void onWritable(Session openSession) {
        handler.onWritable();
    }

    @Override
    public void onClose(Session closedSession) {
        handler.onClose();
    }
}
