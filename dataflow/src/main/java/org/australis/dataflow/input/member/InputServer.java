package org.australis.dataflow.input.member;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.io.Scheduler;
import org.australis.core.wire.WireReader;
import org.australis.dataflow.input.wire.InputRequest;
import org.australis.ingest.LocalPartitions;
import org.australis.ingest.PartitionView;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.jspecify.annotations.Nullable;

/**
 * Serves the rows of this node's ingest partitions. A partition sends its changes to all sessions together, about once per heartbeat
 * interval: see {@link PartitionPublisher}.
 */
public final class InputServer {
    /** A change waits for this fraction of a tick before it is sent to urgent sessions, and twice that after the last send. */
    private static final int URGENT_TICK_DIVISOR = 4;

    private final Endpoint endpoint;
    private final LocalPartitions partitions;
    private final ReadSlots readSlots;
    private final Function<String, List<TableEntry.Stream>> catalogStreamsByTable;
    private final BiConsumer<String, InputRequest.CheckpointReport> checkpointListener;
    private final Map<PartitionId, PartitionPublisher> publishers = new LinkedHashMap<>();
    private final CompletableFuture<Void> firstSubscription = new CompletableFuture<>();
    private Scheduler.@Nullable Timer tickTimer;
    private boolean isUrgentTickScheduled;
    private long nextUrgentTickNanos = Long.MIN_VALUE;

    /** {@code checkpointListener} gets each report with the name of its sender. */
    public InputServer(
            Endpoint endpoint,
            LocalPartitions partitions,
            Function<String, List<TableEntry.Stream>> catalogStreamsByTable,
            BiConsumer<String, InputRequest.CheckpointReport> checkpointListener) {
        this.endpoint = endpoint;
        this.partitions = partitions;
        readSlots = new ReadSlots(endpoint.environment());
        this.catalogStreamsByTable = catalogStreamsByTable;
        this.checkpointListener = checkpointListener;
    }

    public void start() {
        endpoint.messenger().listen(Service.INPUT, RequestHandler::new);
    }

    public CompletableFuture<Void> awaitFirstSubscription() {
        return firstSubscription;
    }

    private @Nullable Subscription addSubscription(Session session, InputRequest.Subscribe request) {
        PartitionView view = partitions.findPartition(request.partition());
        if (view == null || !request.selection().isValidFor(view.getTable().schema())) {
            session.close();
            return null;
        }
        firstSubscription.complete(null);
        if (tickTimer == null) {
            tickTimer = endpoint.scheduler()
                    .scheduleRepeatedly(endpoint.timeouts().heartbeatIntervalNanos() / 2, this::runTick);
        }
        PartitionPublisher publisher = publishers.get(request.partition());
        if (publisher == null || !publisher.isObserving(view)) {
            if (publisher != null) {
                publisher.close();
            }
            publisher = new PartitionPublisher(
                    endpoint.environment(),
                    view,
                    () -> catalogStreamsByTable.apply(request.partition().table()),
                    this::scheduleUrgentTick);
            view.addObserver(publisher);
            publishers.put(request.partition(), publisher);
        }
        return publisher.addSubscription(session, request);
    }

    private void runTick() {
        publishers.values().removeIf(PartitionPublisher::closeIfUnused);
        publishers.values().forEach(PartitionPublisher::runTick);
        if (publishers.isEmpty() && tickTimer != null) {
            tickTimer.cancel();
            tickTimer = null;
        }
    }

    private void scheduleUrgentTick() {
        if (!isUrgentTickScheduled) {
            isUrgentTickScheduled = true;
            long delayNanos = endpoint.timeouts().heartbeatIntervalNanos() / URGENT_TICK_DIVISOR;
            long now = endpoint.monotonicNanos();
            endpoint.scheduler().schedule(Math.max(now + delayNanos, nextUrgentTickNanos) - now, () -> {
                nextUrgentTickNanos = Math.max(now + delayNanos, nextUrgentTickNanos) + 2 * delayNanos;
                isUrgentTickScheduled = false;
                publishers.values().forEach(publisher -> publisher.sendChanges(Subscription::isUrgent));
            });
        }
    }

    /** A session carries either one subscription or a sequence of fetches. */
    private final class RequestHandler implements SessionHandler {
        private final FetchResponder responder;
        private @Nullable Subscription subscription;

        RequestHandler(Session session) {
            responder = new FetchResponder(endpoint.environment(), partitions, readSlots, session);
        }

        @Override
        public void onMessage(Session session, WireReader message) {
            switch (InputRequest.read(message)) {
                case null -> {}
                case InputRequest.Subscribe request -> {
                    if (subscription != null) {
                        throw message.createError("the session already has a subscription");
                    }
                    subscription = addSubscription(session, request);
                }
                case InputRequest.Push request -> {
                    if (subscription != null) {
                        subscription.setPushedStreams(request);
                        sendChanges(subscription);
                    }
                }
                case InputRequest.Fetch request -> responder.startFetch(request);
                case InputRequest.Read request -> responder.startRead(request);
                case InputRequest.Credit credit -> responder.addCredit(credit.byteCount());
                case InputRequest.CheckpointReports request ->
                    request.reports().forEach(report -> checkpointListener.accept(session.getPeerName(), report));
            }
        }

        @Override
        public void onWritable(Session session) {
            PartitionPublisher publisher = subscription == null ? null : publishers.get(subscription.getPartition());
            if (subscription != null && publisher != null) {
                publisher.resumeSubscription(subscription);
            }
            responder.resumeFetch();
        }

        private void sendChanges(Subscription target) {
            PartitionPublisher publisher = publishers.get(target.getPartition());
            if (publisher != null) {
                publisher.sendChanges(target::equals);
            }
        }
    }
}
