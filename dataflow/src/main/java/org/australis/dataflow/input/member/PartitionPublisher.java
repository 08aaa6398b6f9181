package org.australis.dataflow.input.member;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.io.Clock;
import org.australis.dataflow.input.wire.InputMessage;
import org.australis.dataflow.input.wire.InputRequest;
import org.australis.ingest.PartitionView;
import org.australis.transport.session.Session;

/**
 * The subscriptions to one partition. It closes all of them when the member discards readable rows, so a committed frontier never
 * follows other content than was committed in the same session.
 */
final class PartitionPublisher implements PartitionView.Observer {
    private final Clock clock;
    private final PartitionView view;
    private final Supplier<List<TableEntry.Stream>> catalogStreams;
    private final Runnable urgentChangeListener;
    private final ArrivalLog arrivals;
    private final List<Subscription> subscriptions = new ArrayList<>();
    private boolean isClosed;

    PartitionPublisher(
            Clock clock,
            PartitionView view,
            Supplier<List<TableEntry.Stream>> catalogStreams,
            Runnable urgentChangeListener) {
        this.clock = clock;
        this.view = view;
        this.catalogStreams = catalogStreams;
        this.urgentChangeListener = urgentChangeListener;
        arrivals = new ArrivalLog(view);
    }

    boolean isObserving(PartitionView currentView) {
        return !isClosed && view.equals(currentView);
    }

    Subscription addSubscription(Session session, InputRequest.Subscribe request) {
        subscriptions.add(new Subscription(clock, session, request, arrivals));
        return subscriptions.getLast();
    }

    /** Sends what has changed to those subscriptions that satisfy {@code condition} and have credit. */
    void sendChanges(Predicate<Subscription> condition) {
        arrivals.removeExpired(clock.monotonicNanos());
        List<Subscription> targets = subscriptions.stream()
                .filter(condition)
                .filter(Subscription::isWritable)
                .toList();
        if (!targets.isEmpty()) {
            InputMessage.Progress progress = ProgressReader.readProgress(view);
            List<TableEntry.Stream> streams = catalogStreams.get();
            for (Subscription subscription : targets) {
                subscription.sendCatalogStreams(streams);
                subscription.sendChanges(view, progress);
            }
            arrivals.sealArrivals();
        }
    }

    /** Sends the changes to all subscriptions. Those that have caught up since the last call have shared their encoded rows. */
    void runTick() {
        sendChanges(_ -> true);
        arrivals.clearCaches();
    }

    boolean closeIfUnused() {
        subscriptions.removeIf(subscription -> !subscription.isOpen());
        if (subscriptions.isEmpty()) {
            close();
        }
        return isClosed;
    }

    void close() {
        isClosed = true;
        view.removeObserver(this);
        subscriptions.forEach(Subscription::close);
        subscriptions.clear();
    }

    @Override
    public void onArrival(PartitionView.LiveArrival arrival) {
        arrivals.addArrival(arrival);
        onCommit();
    }

    @Override
    public void onCommit() {
        if (subscriptions.stream().anyMatch(Subscription::isUrgent)) {
            urgentChangeListener.run();
        }
    }

    @Override
    public void onDiscard() {
        close();
    }
}
