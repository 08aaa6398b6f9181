package org.australis.dataflow;

import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.core.io.Environment;
import org.australis.core.io.Futures;
import org.australis.dataflow.deployment.FragmentId;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the delivered frontiers of this node's last-stage replicas durable, in one group commit at a time. It also knows which replicas
 * have never run here. A missing entry shows that only if the file has listed all replicas since it was compared with the leader's catalog.
 */
final class FrontierCommitter {
    private static final Logger LOG = LoggerFactory.getLogger(FrontierCommitter.class);
    /** Limits the fsyncs of a fast disk, which would otherwise get one for each step of each replica. */
    private static final int MAX_COMMITS_PER_HEARTBEAT = 4;

    private enum State {
        IDLE,
        SCHEDULED,
        SYNCING,
        /** As {@link #SYNCING}, with a later change that the next commit takes. */
        SYNCING_OUTDATED
    }

    private final Environment environment;
    private final FrontierFile file;
    private final Map<FragmentId, DeliveredFrontier> frontiers;
    private final Map<FragmentId, Runnable> commitListeners = new LinkedHashMap<>();
    /** The replicas that this process has started, or that were assigned before it read the leader's catalog. */
    private final Set<FragmentId> possiblyStartedFragments = new LinkedHashSet<>();

    /** The frontiers that have been put since the last commit began. */
    private Map<FragmentId, DeliveredFrontier> changedFrontiers = new LinkedHashMap<>();

    /** Whether more than the times of {@link #changedFrontiers} differs from what the last commit has written. */
    private boolean needsFullWrite = true;

    private final Map<FragmentId, DeliveredFrontier> durableFrontiers = new HashMap<>();
    private State state = State.IDLE;
    private long nextCommitNanos;
    private boolean listsAllReplicas;
    private boolean isCatalogSynchronized;

    FrontierCommitter(Environment environment) {
        this.environment = environment;
        file = new FrontierFile(environment.storage(), environment.bootRegisters());
        FrontierFile.Content content = file.readContent();
        frontiers = new LinkedHashMap<>(content.frontiers());
        listsAllReplicas = content.listsAllReplicas();
        nextCommitNanos = environment.clock().monotonicNanos();
    }

    void synchronizeCatalog(ReplicatedCatalog catalog) {
        Futures.addCallbacks(
                catalog.synchronize(ReplicatedCatalog.CHANGE_TIMEOUT_NANOS),
                _ -> onCatalogSynchronized(),
                _ -> environment
                        .scheduler()
                        .schedule(ReplicatedCatalog.LOOKUP_TIMEOUT_NANOS, () -> synchronizeCatalog(catalog)));
    }

    private void onCatalogSynchronized() {
        isCatalogSynchronized = true;
        if (!listsAllReplicas) {
            listsAllReplicas = true;
            needsFullWrite = true;
            possiblyStartedFragments.forEach(id -> frontiers.putIfAbsent(id, DeliveredFrontier.UNKNOWN));
            requestCommit();
        }
    }

    /** An outdated copy of the catalog may lack an assignment, so it deletes no entry. */
    void applyAssignments(Set<FragmentId> assignedFragments) {
        commitListeners.keySet().retainAll(assignedFragments);
        if (isCatalogSynchronized) {
            possiblyStartedFragments.retainAll(assignedFragments);
            needsFullWrite |= frontiers.keySet().retainAll(assignedFragments);
        } else {
            possiblyStartedFragments.addAll(assignedFragments);
        }
    }

    /** Returns what the earlier runs of a replica that starts now have delivered, or null if there certainly was none. */
    @Nullable
    DeliveredFrontier recordStart(FragmentId id, boolean isLastStage) {
        boolean isFirstStart = possiblyStartedFragments.add(id);
        if (isLastStage && (listsAllReplicas || frontiers.containsKey(id))) {
            return frontiers.get(id);
        }
        return isFirstStart ? null : DeliveredFrontier.UNKNOWN;
    }

    /** {@code listener} runs after each commit that may have changed the frontier, until it is replaced or the replica is unassigned. */
    void setCommitListener(FragmentId id, Runnable listener) {
        commitListeners.put(id, listener);
    }

    void putFrontier(FragmentId id, DeliveredFrontier frontier) {
        DeliveredFrontier previous = frontiers.put(id, frontier);
        needsFullWrite |= previous == null
                || previous.isComplete() != frontier.isComplete()
                || !previous.replicas().equals(frontier.replicas());
        changedFrontiers.put(id, frontier);
        requestCommit();
    }

    /** Returns the latest frontier that this process has synced, or {@code BEGINNING}. */
    long getDurableFrontier(FragmentId id) {
        return durableFrontiers.getOrDefault(id, DeliveredFrontier.UNKNOWN).time();
    }

    private void requestCommit() {
        if (state == State.IDLE) {
            state = State.SCHEDULED;
            environment
                    .scheduler()
                    .schedule(Math.max(0, nextCommitNanos - environment.clock().monotonicNanos()), this::startCommit);
        } else if (state == State.SYNCING) {
            state = State.SYNCING_OUTDATED;
        }
    }

    private void startCommit() {
        nextCommitNanos = environment.clock().monotonicNanos()
                + environment.timeouts().heartbeatIntervalNanos() / MAX_COMMITS_PER_HEARTBEAT;
        boolean isFullWrite = needsFullWrite;
        Map<FragmentId, DeliveredFrontier> committedFrontiers =
                isFullWrite ? new LinkedHashMap<>(frontiers) : changedFrontiers;
        changedFrontiers = new LinkedHashMap<>();
        needsFullWrite = false;
        try {
            state = State.SYNCING;
            Runnable callback = () -> finishCommit(committedFrontiers, isFullWrite);
            if (isFullWrite) {
                file.writeContent(new FrontierFile.Content(committedFrontiers, listsAllReplicas), callback);
            } else {
                file.updateTimes(committedFrontiers, callback);
            }
        } catch (UncheckedIOException exception) {
            LOG.warn("Stable output waits, because its frontier cannot be written: {}", exception.getMessage());
            needsFullWrite = true;
            state = State.SCHEDULED;
            environment.scheduler().schedule(environment.timeouts().sessionTimeoutNanos(), this::startCommit);
        }
    }

    private void finishCommit(Map<FragmentId, DeliveredFrontier> committedFrontiers, boolean isFullWrite) {
        if (isFullWrite) {
            durableFrontiers.clear();
        }
        durableFrontiers.putAll(committedFrontiers);
        boolean isOutdated = state == State.SYNCING_OUTDATED;
        state = State.IDLE;
        if (isOutdated) {
            requestCommit();
        }
        committedFrontiers
                .keySet()
                .forEach(id -> commitListeners.getOrDefault(id, () -> {}).run());
    }
}
