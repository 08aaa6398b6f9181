package org.australis.dataflow.fallback;

import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.australis.catalog.Catalog;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Durations;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.feed.StopReason;
import org.australis.dataflow.head.FallbackRun;
import org.australis.dataflow.head.FallbackStart;
import org.australis.dataflow.head.HeadHost;
import org.australis.dataflow.input.InputService;
import org.australis.engine.plan.FallbackMode;
import org.australis.engine.plan.PlanFusion;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.protocol.feed.FeedState;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Session;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The fallback head of one version of a query on this node, from the first request until the last subscriber has left.
 *
 * <p>It is <i>requested</i> until its host admits it, then <i>starting</i> until live input arrives, and then <i>running</i>. A failure, or
 * output that stays late, makes it requested again, and its subscribers are refused for a while so that they turn to another host.
 */
final class FallbackHead {
    private static final Logger LOG = LoggerFactory.getLogger(FallbackHead.class);

    /** A head outlasts its last subscriber by this, for readers that poll or pause. It also ends if it has been late for this long. */
    private static final long GRACE_NANOS = 15 * Timestamps.SECOND;

    private static final long REFUSAL_NANOS = 2 * GRACE_NANOS;

    /** With {@link FallbackMode#ALWAYS}, replicas that accept connections but have no output are given this long. */
    private static final long MAX_SILENCE_NANOS = 10 * Timestamps.SECOND;

    /** What the heads of a node share. {@code isStateScarce} is that of {@link DeployedQuery}. */
    record Context(
            Endpoint endpoint,
            Catalog catalog,
            HeadHost heads,
            InputService input,
            SplitDetector detector,
            InputScope scope,
            BooleanSupplier isStateScarce) {}

    private final Context context;
    private final Endpoint endpoint;
    private final FallbackOutput output;
    private final Set<Session> subscribers = new HashSet<>();

    /** The placed query. */
    private QueryEntry entry;

    /** The query with one stage, from the first admission on. */
    private @Nullable DeployedQuery fusedQuery;

    private @Nullable FallbackStart start;
    private @Nullable FallbackRun run;

    private long requestNanos;
    private long requestedFrom = Timestamps.END;
    private long lastSubscriberNanos;
    private long lastTimelyNanos;
    private long refusalEndNanos = Long.MIN_VALUE;

    FallbackHead(Context context, QueryEntry entry) {
        this.context = context;
        this.entry = entry;
        endpoint = context.endpoint();
        output = new FallbackOutput(endpoint, entry, this::onFailure);
        requestNanos = endpoint.monotonicNanos();
    }

    QueryEntry getEntry() {
        return entry;
    }

    FallbackOutput getOutput() {
        return output;
    }

    /** Returns whether the head is starting or running. */
    boolean isAdmitted() {
        return start != null || run != null;
    }

    boolean awaitsAdmission() {
        return !isAdmitted() && !subscribers.isEmpty() && endpoint.monotonicNanos() >= refusalEndNanos;
    }

    void addSubscriber(Session session, long from) {
        subscribers.add(session);
        requestedFrom = Math.min(requestedFrom, from);
        output.getBroadcaster().addSubscriber(session, from);
    }

    void removeSubscriber(Session session) {
        subscribers.remove(session);
        lastSubscriberNanos = endpoint.monotonicNanos();
        output.getBroadcaster().removeSubscriber(session);
    }

    /** Returns whether the query's {@code fallback} option asks for a head, because this node reaches no replica of some fragment. */
    boolean isNeeded() {
        boolean isAlways = entry.settings().fallback() == FallbackMode.ALWAYS;
        if (isAlways
                && !subscribers.isEmpty()
                && !isAdmitted()
                && endpoint.monotonicNanos() - requestNanos >= MAX_SILENCE_NANOS) {
            return true;
        }
        List<List<String>> fragments = entry.stages().stream()
                .flatMap(stage -> stage.replicasByPartition().stream())
                .toList();
        return fragments.stream().anyMatch(replicas -> replicas.stream().allMatch(this::isCutOff))
                || fragments.stream()
                        .anyMatch(replicas -> (isAlways || replicas.stream().anyMatch(this::isCutOff))
                                && replicas.stream().allMatch(node -> isCutOff(node) || isDown(node)));
    }

    /** Returns whether the head has no subscriber, and none that returns would find it useful. */
    boolean isUnused(boolean isNeeded) {
        long now = endpoint.monotonicNanos();
        return subscribers.isEmpty()
                && now >= refusalEndNanos
                && (!isAdmitted() || !isNeeded || now - lastSubscriberNanos > GRACE_NANOS);
    }

    /** Makes the subscribers turn to another host. */
    void refuseSubscribers(String reason) {
        output.getBroadcaster().announceFailure(StopReason.createFailure(reason));
    }

    /** Opens the readers of the input. */
    void admit() {
        if (fusedQuery == null) {
            fusedQuery =
                    new DeployedQuery(context.catalog(), fuseEntry(), endpoint.capacities(), context.isStateScarce());
            fusedQuery.update(fusedQuery.getEntry());
        }
        output.getBroadcaster().announceFailure(StopReason.NONE);
        runGuarded(this::openStart);
    }

    /** Compiles the plan and starts the lanes, if the head is starting and its input has arrived. Returns whether it was so. */
    boolean tryStartRun() {
        FallbackStart readyStart = start;
        FallbackStart.Position position = readyStart == null
                ? null
                : readyStart.findPosition(
                        Math.max(requestedFrom, output.getBroadcaster().getLiveFrontier()),
                        context.scope()::containsRegion);
        if (readyStart == null || position == null) {
            return false;
        }
        LOG.info("Starting a fallback head of query {} at {}", entry.name(), Timestamps.format(position.outputFrom()));
        lastTimelyNanos = endpoint.monotonicNanos();
        runGuarded(() -> run = context.heads()
                .startFallbackRun(Objects.requireNonNull(fusedQuery), context.input(), position, output));
        readyStart.close();
        start = null;
        return true;
    }

    /** Adopts a later entry of the same version. */
    void applyEntry(QueryEntry newEntry) {
        entry = newEntry;
        DeployedQuery query = fusedQuery;
        if (query != null) {
            runGuarded(() -> {
                query.update(fuseEntry());
                if ((start != null && !query.isCurrent(start.getStreams()))
                        || (run != null && !run.tryUpdateStreams())) {
                    stopRun();
                    openStart();
                }
            });
        }
    }

    void poll(long nextPollNanos) {
        output.getBroadcaster().poll(nextPollNanos);
        FallbackRun currentRun = run;
        if (currentRun != null) {
            runGuarded(() -> pollRun(currentRun));
        }
    }

    /** Returns null unless the head is running. */
    ClusterStatus.@Nullable FallbackStatus findStatus() {
        return run == null
                ? null
                : new ClusterStatus.FallbackStatus(
                        entry.id(),
                        endpoint.name(),
                        output.isStalled() ? FeedState.STALLED : FeedState.TENTATIVE,
                        subscribers.size(),
                        output.getBroadcaster().getLiveFrontier(),
                        output.getMissingAtLiveFrontier());
    }

    void close() {
        if (run != null) {
            LOG.info("Ending the fallback head of query {}", entry.name());
        }
        stopRun();
        output.close();
    }

    private void pollRun(FallbackRun currentRun) {
        long now = endpoint.monotonicNanos();
        currentRun.poll();
        output.getBroadcaster().setBehind(currentRun.isOverloaded());
        lastTimelyNanos = currentRun.isOutputLate(entry.maxDelayNanos()) ? lastTimelyNanos : now;
        if (now - lastTimelyNanos > GRACE_NANOS) {
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE,
                    "its output has missed max_delay for " + Durations.formatDuration(GRACE_NANOS));
        }
    }

    private void openStart() {
        start = new FallbackStart(
                endpoint.environment(), context.input(), Objects.requireNonNull(fusedQuery), requestNanos);
    }

    private void stopRun() {
        if (start != null) {
            start.close();
            start = null;
        }
        if (run != null) {
            run.close();
            run = null;
        }
        output.recordRunEnd();
    }

    /** A fallback head affects neither the record nor the other queries of its node, so any error only ends it. */
    private void runGuarded(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException exception) {
            onFailure(exception);
        }
    }

    private void onFailure(RuntimeException error) {
        if (error instanceof AustralisException || error instanceof UncheckedIOException) {
            LOG.warn("Stopping the fallback head of query {}: {}", entry.name(), error.getMessage());
        } else {
            LOG.error("The fallback head of query {} has failed", entry.name(), error);
        }
        stopRun();
        refusalEndNanos = endpoint.monotonicNanos() + REFUSAL_NANOS;
        refuseSubscribers(String.valueOf(error.getMessage()));
    }

    /** The first stage's deadline leaves time for the whole plan. */
    private QueryEntry fuseEntry() {
        long deadlineNanos = entry.stages().stream()
                .mapToLong(QueryEntry.StageAssignment::deadlineNanos)
                .min()
                .orElseThrow();
        QueryPlan plan = fusedQuery == null
                ? PlanFusion.fuseStages(entry.plan())
                : fusedQuery.getEntry().plan();
        return entry.withPlacedPlan(
                plan, List.of(new QueryEntry.StageAssignment(deadlineNanos, List.of(List.of(endpoint.name())))));
    }

    private boolean isCutOff(String node) {
        return endpoint.config().hasNode(node)
                && context.detector().probeRegion(endpoint.config().findRegion(node))
                        == SplitDetector.RegionState.CUT_OFF;
    }

    private boolean isDown(String node) {
        SplitDetector.NodeState state = context.detector().probeNode(node);
        return state == SplitDetector.NodeState.REFUSES || state == SplitDetector.NodeState.SILENT;
    }
}
