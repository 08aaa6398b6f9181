package org.australis.ingest.replication;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.NodeEntry;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.core.io.Futures;
import org.australis.ingest.store.DiskSpace;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes this copy's catalog calls, one at a time: set changes, their completion, and confirmation of the epoch. */
final class SetChanger {
    private static final Logger LOG = LoggerFactory.getLogger(SetChanger.class);

    private final Replica replica;
    private final PeerGroup peers;

    private final RecoveryDelay recoveryDelay;
    private final HomeMonitor homeMonitor;
    private final SlowMemberDetector slowMembers;
    private boolean busy;
    private boolean closed;
    private boolean catalogFailed;
    /** Whether the last round of probes reached too few nodes for any set. */
    private boolean isolated;

    private long nextAttemptNanos;
    private long nextRepairNanos;
    private long spaceDemandExpiryNanos = Long.MIN_VALUE;

    SetChanger(Replica replica, PeerGroup peers) {
        this.replica = replica;
        this.peers = peers;
        recoveryDelay = new RecoveryDelay(replica.timeouts);
        homeMonitor = new HomeMonitor(replica, () -> nextRepairNanos = 0);
        slowMembers = new SlowMemberDetector(replica.timeouts);
    }

    /** Every member calls it once per heartbeat interval, so that a later primary also avoids the node. */
    void detectSlowMember() {
        boolean wasSlow = slowMembers.findSlowMember() != null;
        slowMembers.recordLags(
                replica.isMember() ? replica.getEntry().members() : List.of(),
                peers::getLagNanos,
                replica.endpoint.monotonicNanos());
        if (!wasSlow && slowMembers.findSlowMember() != null) {
            LOG.warn(
                    "The syncs of {} delay the commits of {}",
                    slowMembers.findSlowMember(),
                    replica.getEntry().id());
            nextRepairNanos = 0;
        }
    }

    void recordSpaceDemand() {
        spaceDemandExpiryNanos = replica.endpoint.monotonicNanos() + replica.timeouts.getRepairNanos();
    }

    /** For the primary: replaces failed, draining or unfit members, releases the predecessors, or restores the default set. */
    void maintainSet(boolean historyComplete) {
        PartitionEntry entry = replica.getEntry();
        long now = replica.endpoint.monotonicNanos();
        if (entry.members().stream().anyMatch(member -> isSilent(member) || hasFailedDisk(member))) {
            proposeChange(entry.members());
            return;
        }
        recoveryDelay.reset();
        isolated = false;
        catalogFailed = false;
        homeMonitor.poll(() -> createPlanner().listCandidates(entry.id().region(), false));
        if (!entry.predecessors().isEmpty()) {
            if (historyComplete && isIdle()) {
                submitEntry(
                        new PartitionEntry(entry.id(), entry.epoch(), entry.members()).withStandbys(entry.standbys()));
            } else if (homeMonitor.hasReturned() && now >= nextRepairNanos && isIdle()) {
                // Copying the history can take hours, and a split meanwhile would leave the sources without a member.
                nextRepairNanos = now + replica.timeouts.getRepairNanos();
                proposeChange(entry.members());
            }
        } else if (now >= nextRepairNanos && isIdle()) {
            nextRepairNanos = now + replica.timeouts.getRepairNanos();
            List<String> drainingMembers = entry.members().stream()
                    .filter(member -> !NodeEntry.isActive(replica.catalog.getSnapshot(), member))
                    .toList();
            String unfitMember = findUnfitMember();
            if (!drainingMembers.isEmpty()) {
                // One member leaves per epoch, so a trusted member remains that can take over alone.
                if (historyComplete) {
                    proposeChange(entry.members(), drainingMembers.subList(0, 1), _ -> true);
                }
            } else if (unfitMember != null && historyComplete) {
                replaceUnfitMember(entry, unfitMember);
            } else if (!createPlanner().isDefaultSet(entry.id().region(), entry.members())) {
                proposeChange(entry.members());
            } else {
                replaceFarMember(entry);
            }
        }
    }

    /** Returns a member that works, but is slow or lacks the space for waiting input. */
    private @Nullable String findUnfitMember() {
        String slowMember = slowMembers.findSlowMember();
        return slowMember != null || replica.endpoint.monotonicNanos() > spaceDemandExpiryNanos
                ? slowMember
                : replica.getEntry().members().stream()
                        .min(Comparator.comparingLong(peers::getUsableBytes))
                        .filter(member -> DiskSpace.fromUsableBytes(peers.getUsableBytes(member)) != DiskSpace.AMPLE)
                        .orElse(null);
    }

    /** The member stays unless the set keeps its size, and a member in the home region. */
    private void replaceUnfitMember(PartitionEntry entry, String member) {
        proposeChange(
                entry.members(),
                List.of(member),
                members -> members.size() >= entry.members().size()
                        && members.stream().anyMatch(replica::isInHomeRegion));
    }

    /** A member that was chosen while nearer regions did not answer adds its round trip to every commit. */
    private void replaceFarMember(PartitionEntry entry) {
        ReplicaSetPlanner planner = createPlanner();
        String region = entry.id().region();
        List<String> preferredNodes = new ArrayList<>(planner.listNearMembers(region, entry.members()));
        if (preferredNodes.size() < entry.members().size() && preferredNodes.contains(replica.endpoint.name())) {
            preferredNodes.addAll(planner.listNearMembers(region, planner.listCandidates(region, false)));
            preferredNodes.addAll(entry.members());
            proposeChange(preferredNodes);
        }
    }

    /** Proposes a set of this node and the best others that answer, preferring {@code preferredNodes}. */
    void proposeChange(List<String> preferredNodes) {
        proposeChange(preferredNodes, List.of(), _ -> true);
    }

    private void proposeChange(
            List<String> preferredNodes, List<String> excludedNodes, Predicate<List<String>> setFilter) {
        if (catalogFailed) {
            // A proposal that waits for the catalog would evict a member just when a split heals.
            confirmEpoch(() -> nextAttemptNanos = 0);
            return;
        }
        if (!isIdle() || replica.isDiskFull()) {
            return;
        }
        PartitionEntry entry = replica.getEntry();
        ReplicaSetPlanner planner = createPlanner();
        Set<String> nodes = new LinkedHashSet<>(List.of(replica.endpoint.name()));
        nodes.addAll(preferredNodes);
        nodes.addAll(planner.listCandidates(entry.id().region(), recoveryDelay.isSplit(), List.copyOf(nodes)));
        nodes.removeAll(excludedNodes);
        runExclusively(replica.probeCandidates(nodes), statuses -> {
            if (entry.equals(replica.getEntry())) {
                submitChange(planner, listAvailableNodes(nodes, statuses), statuses, setFilter);
            }
        });
    }

    /**
     * Asks the catalog whether the epoch is still current. A copy that has lost data may have forgotten that it was
     * sealed for a later epoch, and must not help an earlier one to commit.
     */
    void confirmEpoch(Runnable callback) {
        Transaction transaction = isIdle() ? replica.createTransaction() : null;
        if (transaction != null) {
            runExclusively(replica.catalog.submit(transaction), isCurrent -> {
                if (isCurrent) {
                    callback.run();
                }
            });
        }
    }

    void close() {
        closed = true;
    }

    private void submitChange(
            ReplicaSetPlanner planner,
            List<String> available,
            Map<String, Probes.Status> statuses,
            Predicate<List<String>> setFilter) {
        PartitionEntry entry = replica.getEntry();
        long now = replica.endpoint.monotonicNanos();
        List<String> members = planner.selectMembers(
                entry.id().region(),
                available.stream()
                        .filter(node -> isFit(node, statuses.get(node)))
                        .toList());
        if (members == null && hasLostMember()) {
            members = planner.selectMembers(entry.id().region(), available);
        } else if (members == null
                ? planner.selectMembers(entry.id().region(), available) != null
                : !setFilter.test(members)) {
            return;
        }
        // A round that spans the healing of a split reaches an arbitrary subset of the nodes, so another must follow.
        boolean wasIsolated = isolated;
        isolated = members == null;
        if (members == null || (!replica.hasDemand() && available.stream().noneMatch(replica::isInHomeRegion))) {
            recoveryDelay.recordSplit(now);
        } else if (!entry.members().containsAll(members)
                || !available.containsAll(entry.members())
                || (members.size() < entry.members().size()
                        && planner.isDefaultSet(entry.id().region(), members)
                        && !planner.isDefaultSet(entry.id().region(), entry.members()))) {
            if (!wasIsolated && !recoveryDelay.isDelayed(now)) {
                LOG.info("Proposing members {} instead of {} for {}", members, entry.members(), entry.id());
                Map<String, Long> processIds = new TreeMap<>();
                statuses.forEach((node, status) -> processIds.put(node, status.processId()));
                submitEntry(entry.createSuccessor(members, processIds)
                        .withStandbys(selectStandbys(members, statuses.keySet())));
            }
        }
    }

    /** A home member that answers is evicted for its disk or for a drain, so it is no standby. */
    private List<String> selectStandbys(List<String> nextMembers, Set<String> answeringNodes) {
        PartitionEntry entry = replica.getEntry();
        if (nextMembers.stream().anyMatch(replica::isInHomeRegion)) {
            return List.of();
        }
        return Stream.concat(
                        entry.standbys().stream(),
                        entry.members().stream()
                                .filter(node -> replica.isInHomeRegion(node) && !answeringNodes.contains(node)))
                .toList();
    }

    private void submitEntry(PartitionEntry nextEntry) {
        Transaction transaction = replica.createTransaction();
        if (transaction != null) {
            transaction.put(PartitionEntry.KIND, nextEntry.id().toString(), nextEntry);
            runExclusively(replica.catalog.submit(transaction), applied -> {
                if (applied) {
                    replica.owner.learnEntry(nextEntry);
                }
            });
        }
    }

    private <T> void runExclusively(CompletableFuture<T> future, Consumer<T> callback) {
        busy = true;
        Futures.addCallbacks(
                future,
                value -> {
                    catalogFailed = false;
                    finishCall();
                    if (!closed) {
                        callback.accept(value);
                    }
                },
                error -> {
                    catalogFailed = true;
                    finishCall();
                    LOG.debug(
                            "Catalog call for {} failed: {}", replica.getEntry().id(), error.getMessage());
                });
    }

    private void finishCall() {
        busy = false;
        nextAttemptNanos = replica.endpoint.monotonicNanos() + replica.timeouts.getRetryNanos();
    }

    private boolean isIdle() {
        return !busy && replica.endpoint.monotonicNanos() >= nextAttemptNanos;
    }

    /** Returns those of {@code nodes} that may be in the next set. None does if the disk of this node fails. */
    private List<String> listAvailableNodes(Set<String> nodes, Map<String, Probes.Status> statuses) {
        List<String> members = replica.getEntry().members();
        List<String> available = new ArrayList<>(nodes);
        available.removeIf(node -> !isAvailable(node, statuses.get(node)));
        available.sort(Comparator.comparing(node -> !isFit(node, statuses.get(node))));
        if (replica.isMember() && !available.containsAll(members)) {
            // The set changes anyway, so a member that is about to stall leaves in the same epoch.
            available.removeIf(node ->
                    members.contains(node) && peers.getLagNanos(node) > replica.timeouts.getMemberSilenceNanos());
        }
        String self = replica.endpoint.name();
        return nodes.contains(self) && !available.contains(self) ? List.of() : available;
    }

    private boolean isAvailable(String node, Probes.@Nullable Status status) {
        if (replica.isMember() && replica.getEntry().members().contains(node)) {
            return (status != null || !isSilent(node)) && !hasFailedDisk(node);
        }
        return status != null && !status.diskFull() && !status.diskStalled();
    }

    /** Returns whether {@code node} is in the set already, or has room for the log and has not been slow. */
    private boolean isFit(String node, Probes.@Nullable Status status) {
        return node.equals(replica.endpoint.name())
                || replica.getEntry().members().contains(node)
                || (status != null
                        && status.hasRoomFor(replica.store.getLog().estimateByteCount())
                        && !slowMembers.wasSlow(node));
    }

    /** Only then does the set take a node that is not fit, since the alternative is to commit nothing. A full disk would just be passed on. */
    private boolean hasLostMember() {
        return !replica.isMember()
                || replica.getEntry().members().stream()
                        .anyMatch(member -> isSilent(member) || (hasFailedDisk(member) && !peers.isDiskFull(member)));
    }

    private boolean isSilent(String member) {
        return peers.getDisconnectionNanos(member) > replica.timeouts.getMemberSilenceNanos();
    }

    /**
     * Copying the history loads the disks, so until that is complete a stall is no reason for another set change. Only
     * a disk that stays hung for a repair period per unfinished change counts as dead.
     */
    private boolean hasFailedDisk(String member) {
        long maxLagNanos = Math.max(
                replica.timeouts.getStallNanos(),
                replica.timeouts.getRepairNanos()
                        * replica.getEntry().predecessors().size());
        return peers.isDiskFull(member) || peers.getLagNanos(member) >= maxLagNanos;
    }

    private ReplicaSetPlanner createPlanner() {
        return new ReplicaSetPlanner(
                replica.endpoint.config(),
                replica.topology,
                replica.catalog.getSnapshot(),
                replica.getEntry().id().table());
    }
}
