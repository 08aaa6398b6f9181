package org.australis.dataflow.chain;

import java.util.List;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.australis.transport.session.TrafficClass;

/** A consumer's session to one replica of a producer or head, and what that replica has announced. */
final class LaneReceiver implements SessionHandler {
    /** The consumer. */
    interface Listener {
        /** The producer does not know the consumer's position in any tree. */
        void onOpen(LaneReceiver receiver);

        /** The result of {@link #getOffer} may have changed. Events of {@code trees} may follow. */
        void onOffer(List<LaneTree> trees);

        void onEvent(PlanFragment producer, LaneMessage.Event event);

        void onCommittedFrontier();
    }

    private final PlanFragment producer;
    private final LaneMessage.Subscribe subscription;
    private final Listener listener;
    private final Session session;
    private LaneCodec codec;
    private LaneMessage.Offer offer = LaneMessage.Offer.NONE;
    private long committedFrontier = Timestamps.END;
    private LaneMessage.Demand demand = LaneMessage.Demand.NONE;
    private LaneMessage.Demand sentDemand = LaneMessage.Demand.NONE;
    private boolean isReachable;

    LaneReceiver(ChainContext context, PlanFragment producer, boolean isHead, String node, Listener listener) {
        this.producer = producer;
        this.listener = listener;
        subscription = new LaneMessage.Subscribe(context.toFragmentId(producer), isHead, context.fragment());
        session = context.endpoint().messenger().connect(node, Service.LANES, TrafficClass.LIVE, this);
        codec = new LaneCodec(session);
    }

    PlanFragment getProducer() {
        return producer;
    }

    String getNode() {
        return session.getPeerName();
    }

    /** An unreachable replica offers nothing. */
    LaneMessage.Offer getOffer() {
        return isReachable ? offer : LaneMessage.Offer.NONE;
    }

    /** Returns {@code Timestamps.END} if the replica is unreachable or has announced none. */
    long getCommittedFrontier() {
        return isReachable ? committedFrontier : Timestamps.END;
    }

    void checkReachability() {
        if (isReachable != session.isPeerReachable()) {
            isReachable = !isReachable;
            listener.onOffer(getOffer().trees());
        }
    }

    void sendMessage(LaneMessage message) {
        codec.sendMessage(message);
    }

    /** Sends {@code newDemand} once the connection has credit, unless a later one replaces it first. */
    void setDemand(LaneMessage.Demand newDemand) {
        demand = newDemand;
        onWritable(session);
    }

    void close() {
        session.close();
    }

    @Override
    public void onOpen(Session opened) {
        codec = new LaneCodec(session);
        codec.sendMessage(subscription);
        listener.onOpen(this);
        sentDemand = LaneMessage.Demand.NONE;
        onWritable(session);
    }

    @Override
    public void onWritable(Session writable) {
        if (!demand.equals(sentDemand) && session.isWritable()) {
            sentDemand = demand;
            codec.sendMessage(demand);
        }
    }

    @Override
    public void onMessage(Session source, WireReader reader) {
        LaneMessage message = codec.readMessage(reader);
        if (message instanceof LaneMessage.Event event) {
            listener.onEvent(producer, event);
        } else if (message instanceof LaneMessage.Offer newOffer) {
            offer = newOffer;
            isReachable = true;
            listener.onOffer(offer.trees());
        } else if (message instanceof LaneMessage.CommittedFrontier(long time)) {
            committedFrontier = time;
            listener.onCommittedFrontier();
        }
    }

    @Override
    public void onClose(Session closed) {
        offer = LaneMessage.Offer.NONE;
        committedFrontier = Timestamps.END;
        checkReachability();
    }
}
