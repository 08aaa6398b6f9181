package org.australis.dataflow.fallback;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.australis.catalog.Catalog;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryFailures;
import org.australis.core.io.Scheduler;
import org.australis.core.wire.WireReader;
import org.australis.dataflow.exchange.BacklogSender;
import org.australis.dataflow.feed.FeedRequest;
import org.australis.dataflow.head.HeadHost;
import org.australis.dataflow.input.InputService;
import org.australis.engine.plan.FallbackMode;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.jspecify.annotations.Nullable;

/**
 * Starts and ends the fallback heads of one node, and serves their output. A subscriber only requests a head. The host starts it if it
 * finds the replicas unreachable itself, so a slow or paused subscriber or replica starts none. Without a request, the host does no work.
 */
public final class FallbackHost {

    /**
     * The part of the node that runs the replicas.
     *
     * @param isOverloaded whether the live output of some replica is late for lack of processing time
     * @param isStateScarce whether the node lacks memory for further state
     * @param admissionListener runs before a head reads input and holds state
     */
    public record Replicas(BooleanSupplier isOverloaded, BooleanSupplier isStateScarce, Runnable admissionListener) {}

    private final Endpoint endpoint;
    private final Catalog catalog;
    private final Replicas replicas;
    private final SplitDetector detector;
    private final InputScope scope;
    private final InputService input;
    private final FallbackHead.Context context;
    private final Map<Long, FallbackHead> headsByQueryId = new LinkedHashMap<>();

    private Scheduler.@Nullable Timer pollTimer;
    private boolean isStartScheduled;

    public FallbackHost(Endpoint endpoint, Catalog catalog, HeadHost heads, InputService nodeInput, Replicas replicas) {
        this.endpoint = endpoint;
        this.catalog = catalog;
        this.replicas = replicas;
        detector = new SplitDetector(endpoint, catalog);
        scope = new InputScope(endpoint, detector);
        input = nodeInput.restrictToRegions(scope::containsRegion);
        context = new FallbackHead.Context(endpoint, catalog, heads, input, detector, scope, replicas.isStateScarce());
    }

    public void start() {
        if (!endpoint.storage().list(FallbackOutput.ROOT_DIRECTORY).isEmpty()) {
            endpoint.storage().delete(FallbackOutput.ROOT_DIRECTORY);
        }
        endpoint.messenger().listen(Service.FALLBACK, _ -> new SubscriberHandler());
        catalog.addListener(this::applyCatalog);
    }

    /** Returns the heads that are running. */
    public List<ClusterStatus.FallbackStatus> listStatuses() {
        return headsByQueryId.values().stream()
                .map(FallbackHead::findStatus)
                .filter(Objects::nonNull)
                .toList();
    }

    private void applyCatalog(CatalogSnapshot snapshot) {
        for (FallbackHead head : List.copyOf(headsByQueryId.values())) {
            QueryEntry entry = findEligibleQuery(head.getEntry().id());
            if (entry == null) {
                closeHead(head);
            } else {
                head.applyEntry(entry);
            }
        }
        input.applyCatalog(snapshot);
    }

    /** Returns null unless the version is running, as far as this node knows, and may have a fallback head. */
    private @Nullable QueryEntry findEligibleQuery(long queryId) {
        CatalogSnapshot snapshot = catalog.getSnapshot();
        return snapshot.list(QueryEntry.KIND).stream()
                .filter(entry -> entry.id() == queryId
                        && !entry.dropped()
                        && !entry.isRepair()
                        && entry.settings().fallback() != FallbackMode.OFF
                        && QueryFailures.read(snapshot, entry).findQueryFailure() == null)
                .findFirst()
                .orElse(null);
    }

    private @Nullable FallbackHead findOrRequestHead(long queryId) {
        FallbackHead head = headsByQueryId.get(queryId);
        QueryEntry entry = head == null ? findEligibleQuery(queryId) : null;
        if (entry != null) {
            head = new FallbackHead(context, entry);
            headsByQueryId.put(queryId, head);
            if (pollTimer == null) {
                pollTimer = endpoint.scheduler().scheduleRepeatedly(getPollPeriodNanos(), this::poll);
                scope.updateRegions(false, false);
            }
        }
        return head;
    }

    private long getPollPeriodNanos() {
        return endpoint.timeouts().heartbeatIntervalNanos();
    }

    private void poll() {
        List<FallbackHead> neededHeads = new ArrayList<>();
        for (FallbackHead head : List.copyOf(headsByQueryId.values())) {
            boolean isNeeded = head.isNeeded();
            if (head.isUnused(isNeeded)) {
                closeHead(head);
            } else {
                head.poll(endpoint.monotonicNanos() + getPollPeriodNanos());
                if (isNeeded) {
                    neededHeads.add(head);
                }
            }
        }
        if (headsByQueryId.isEmpty()) {
            stopPolling();
            return;
        }
        if (scope.updateRegions(
                headsByQueryId.values().stream().anyMatch(FallbackHead::isAdmitted), !neededHeads.isEmpty())) {
            input.applyCatalog(catalog.getSnapshot());
        }
        detector.removeUnusedProbes();
        if (scope.isKnown()) {
            admitHeads(
                    neededHeads.stream().filter(FallbackHead::awaitsAdmission).toList());
        }
        if (!isStartScheduled) {
            startNextRun();
        }
    }

    /** The heads open their readers in one turn, so that the members get the union of their selections once. */
    private void admitHeads(List<FallbackHead> heads) {
        if (heads.isEmpty()) {
            return;
        }
        if (replicas.isOverloaded().getAsBoolean() || replicas.isStateScarce().getAsBoolean()) {
            heads.forEach(
                    head -> head.refuseSubscribers("node " + endpoint.name() + " lacks processing time or memory"));
        } else {
            replicas.admissionListener().run();
            heads.forEach(FallbackHead::admit);
        }
    }

    /** Starts one run per turn of the event loop, the smallest {@code max_delay} first, since compiling a plan can take many milliseconds. */
    private void startNextRun() {
        isStartScheduled = headsByQueryId.values().stream()
                .sorted(Comparator.comparingLong(head -> head.getEntry().maxDelayNanos()))
                .anyMatch(FallbackHead::tryStartRun);
        if (isStartScheduled) {
            endpoint.scheduler().schedule(0, this::startNextRun);
        }
    }

    private void closeHead(FallbackHead head) {
        headsByQueryId.remove(head.getEntry().id());
        head.close();
    }

    private void stopPolling() {
        Objects.requireNonNull(pollTimer).cancel();
        pollTimer = null;
        detector.reset();
        scope.reset();
        input.applyCatalog(catalog.getSnapshot());
    }

    /** Serves one session of a subscriber. */
    private final class SubscriberHandler implements SessionHandler {
        private @Nullable FallbackHead subscribedHead;
        private @Nullable BacklogSender transfer;

        @Override
        public void onMessage(Session session, WireReader message) {
            switch (FeedRequest.read(message)) {
                case FeedRequest.Subscribe request when subscribedHead == null -> subscribe(session, request);
                case FeedRequest.Fetch request
                when headsByQueryId.containsKey(request.feed().queryId()) -> {
                    FallbackHead head = Objects.requireNonNull(
                            headsByQueryId.get(request.feed().queryId()));
                    transfer = head.getOutput().createTransfer(session, request.from(), request.to());
                    transfer.onWritable();
                }
                default -> {
                    onClose(session);
                    session.close();
                }
            }
        }

        private void subscribe(Session session, FeedRequest.Subscribe request) {
            subscribedHead = findOrRequestHead(request.feed().queryId());
            if (subscribedHead == null) {
                session.close();
            } else {
                subscribedHead.addSubscriber(session, request.from());
            }
        }

        @Override
        public void onWritable(Session session) {
            if (subscribedHead != null) {
                subscribedHead.getOutput().getBroadcaster().onWritable(session);
            }
            if (transfer != null) {
                transfer.onWritable();
            }
        }

        @Override
        public void onClose(Session session) {
            if (subscribedHead != null) {
                subscribedHead.removeSubscriber(session);
            }
        }
    }
}
