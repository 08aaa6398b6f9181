package org.australis.dataflow.chain;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.australis.core.time.Timestamps;
import org.australis.transport.session.Session;

/** Sends the trees of one producer, which is a head or a stage, to the replicas of its consumers, and collects their demands. */
final class LaneSender {
    /** The session of one consuming replica. */
    final class Subscriber {
        private final Session session;
        private final LaneCodec codec;
        private final PlanFragment fragment;
        private LaneMessage.Demand demand = LaneMessage.Demand.NONE;
        private LaneMessage.Offer sentOffer = LaneMessage.Offer.NONE;
        private long sentFrontier = Timestamps.BEGINNING;

        private Subscriber(Session session, PlanFragment fragment) {
            this.session = session;
            this.fragment = fragment;
            codec = new LaneCodec(session);
        }

        PlanFragment getFragment() {
            return fragment;
        }

        boolean isWritable() {
            return session.isWritable();
        }

        void onMessage(LaneMessage message) {
            // A peer passes on no event, and its demand may be stale by the time it arrives.
            if (message instanceof LaneMessage.Demand newDemand && !isPeer()) {
                demand = newDemand;
                updateDemand();
            } else if (message
                            instanceof
                            LaneMessage.Acknowledgement(long treeId, long nextSequence, LaneMessage.Flow flow)
                    && logs.containsKey(treeId)
                    && !isPeer()) {
                logs.get(treeId).recordAcknowledgement(this, nextSequence, flow);
                context.requestUpdate();
            }
        }

        void onWritable() {
            context.requestUpdate();
        }

        void onClose() {
            subscribers.remove(this);
            logs.values().forEach(log -> log.removeSubscriber(this));
            updateDemand();
        }

        /** Omits the rows that are neither for this consumer nor for a stage after it. */
        void sendEvent(long treeId, long sequence, long byteCount, LaneEvent event) {
            codec.sendMessage(new LaneMessage.Event(
                    treeId,
                    sequence,
                    byteCount,
                    event instanceof LaneEvent.Step step && !step.rows().isEmpty()
                            ? step.withRows(step.rows().stream()
                                    .filter(rows -> leadsTo(rows.consumer()))
                                    .toList())
                            : event));
        }

        private boolean leadsTo(PlanFragment consumer) {
            return consumer.stage() == fragment.stage()
                    ? consumer.equals(fragment)
                    : context.graph().dependsOn(consumer.stage(), fragment.stage());
        }

        /** Another replica of a head's fragment is a head itself, and gets only the committed frontier. */
        private boolean isPeer() {
            return fragment.equals(context.fragment())
                    && !session.getPeerName().equals(context.endpoint().name());
        }

        private void sendTrees(LaneMessage.Offer offer) {
            List<LaneTree> trees = new ArrayList<>(offer.trees());
            LaneMessage.Offer ownOffer = trees.removeIf(
                            tree -> !Objects.requireNonNull(logs.get(tree.id())).canContinue(this))
                    ? new LaneMessage.Offer(
                            offer.timeliness(), offer.hasSteadyLag(), offer.routes(), trees, offer.viableTreeIds())
                    : offer;
            if (!ownOffer.equals(sentOffer)) {
                codec.sendMessage(ownOffer);
            }
            sentOffer = ownOffer;
            for (LaneTree tree : ownOffer.trees()) {
                Objects.requireNonNull(logs.get(tree.id())).sendEvents(tree.id(), this);
            }
        }
    }

    private final ChainContext context;
    private final Runnable demandListener;
    private final long retentionNanos;
    private final List<Subscriber> subscribers = new ArrayList<>();
    private final Map<Long, EventLog> logs = new LinkedHashMap<>();
    private LaneMessage.Demand totalDemand = LaneMessage.Demand.NONE;

    LaneSender(ChainContext context, Runnable demandListener) {
        this.context = context;
        this.demandListener = demandListener;
        retentionNanos = context.hasLongLookback()
                ? context.getRetentionNanos()
                : context.endpoint().timeouts().sessionTimeoutNanos();
    }

    Subscriber addSubscriber(Session session, PlanFragment fragment) {
        Subscriber subscriber = new Subscriber(session, fragment);
        subscribers.add(subscriber);
        if (!subscriber.isPeer()) {
            logs.values().forEach(log -> log.addSubscriber(subscriber));
        }
        context.requestUpdate();
        return subscriber;
    }

    EventLog openLog(long treeId) {
        EventLog log = new EventLog(
                context.logMemory(), context.endpoint().environment().clock(), context.updateRequester());
        subscribers.stream().filter(subscriber -> !subscriber.isPeer()).forEach(log::addSubscriber);
        logs.put(treeId, log);
        return log;
    }

    void closeLog(long treeId) {
        EventLog log = logs.remove(treeId);
        if (log != null) {
            log.close();
        }
    }

    LaneMessage.Demand getDemand() {
        return totalDemand;
    }

    private void updateDemand() {
        totalDemand = subscribers.stream()
                .map(subscriber -> subscriber.demand)
                .reduce(LaneMessage.Demand.NONE, LaneMessage.Demand::addDemand);
        demandListener.run();
    }

    /** Sends each subscriber {@code offer} if it is new, and the next events of its trees. */
    void sendTrees(LaneMessage.Offer offer) {
        for (Subscriber subscriber : subscribers) {
            if (!subscriber.isPeer() && subscriber.isWritable()) {
                subscriber.sendTrees(offer);
            }
        }
        logs.values().forEach(log -> log.expireEvents(retentionNanos));
    }

    void sendCommittedFrontier(long frontier) {
        for (Subscriber subscriber : subscribers) {
            if (frontier != subscriber.sentFrontier && subscriber.isWritable()) {
                subscriber.sentFrontier = frontier;
                subscriber.codec.sendMessage(new LaneMessage.CommittedFrontier(frontier));
            }
        }
    }

    /** Closes the sessions, whose consumers subscribe again. */
    void close() {
        subscribers.forEach(subscriber -> subscriber.session.close());
        subscribers.clear();
    }
}
