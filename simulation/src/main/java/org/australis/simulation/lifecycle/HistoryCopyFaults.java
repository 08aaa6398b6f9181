package org.australis.simulation.lifecycle;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.TrimLimitEntry;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.australis.ingest.log.EntryLog;
import org.australis.ingest.replication.Member;
import org.australis.simulation.invariant.Violation;
import org.australis.simulation.invariant.ViolationError;
import org.australis.simulation.random.ClusterFaults;
import org.australis.simulation.random.Fault;
import org.australis.simulation.random.FaultKind;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedNetwork;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.jspecify.annotations.Nullable;

/**
 * Aims faults at the holders of one ingest partition while its new members copy the history. It erases copies repeatedly, but only
 * while another member has all rows. It inspects the nodes to choose its targets; no expected record depends on that.
 */
final class HistoryCopyFaults {
    private static final long DEFAULT_SYNC_NANOS = 2 * Timestamps.MILLISECOND;
    /** A member with this much space stays in the set, but copies no history. */
    private static final long LOW_CAPACITY_BYTES = 128 << 20;

    private enum Action {
        RESTART_WITH_FULL_DISK,
        LOW_DISK_SPACE,
        HOLDER_SPLIT,
        POWER_LOSS,
        PAUSE
    }

    private final RunContext context;
    private final SimulatedWorld world;
    private final ClusterFaults faults;
    private final Map<PartitionId, Long> commitIndexesByPartition = new HashMap<>();
    private long syncNanos;
    private Scheduler.@Nullable Timer copyCheckTimer;

    HistoryCopyFaults(RunContext context, ClusterFaults faults) {
        this.context = context;
        this.faults = faults;
        world = context.world();
    }

    void runEpisode() {
        runEpisode(this::runRandomFaults);
    }

    /** Moves the only complete copy to a member that has already answered another one that it lacks the history. */
    void runHandoverEpisode() {
        runEpisode(this::runHandoverFaults);
    }

    private void runEpisode(Consumer<PartitionId> faultRunner) {
        world.runFor(5 * Timestamps.SECOND);
        waitForCopies();
        List<PartitionEntry> partitions = context.cluster().getCatalog().list(PartitionEntry.KIND).stream()
                .filter(entry -> !listCompleteHolders(entry).isEmpty())
                .toList();
        if (partitions.isEmpty()) {
            return;
        }

        PartitionId id = context.drawElement(partitions).id();
        syncNanos = context.random().nextInt(50, 400) * Timestamps.MILLISECOND;
        context.listNodes().forEach(node -> node.getDisk().setSyncLatency(syncNanos));
        checkCopies(id);
        faultRunner.accept(id);
        context.listNodes().forEach(node -> node.getDisk().setSyncLatency(DEFAULT_SYNC_NANOS));
        Objects.requireNonNull(copyCheckTimer).cancel();
    }

    private void runHandoverFaults(PartitionId id) {
        eraseRedundantCopies(getEntry(id));
        List<String> firstHolders = listCompleteHolders(getEntry(id));
        world.runFor(context.random().nextLong(3 * Timestamps.SECOND));
        pauseNodes(firstHolders);
        List<String> incompleteMembers = new ArrayList<>(getEntry(id).members());
        incompleteMembers.removeAll(listCompleteHolders(getEntry(id)));
        if (incompleteMembers.size() < 2) {
            return;
        }
        Collections.shuffle(incompleteMembers, context.random());
        Fault lowDiskSpace = limitCapacity(world.getProcess(incompleteMembers.getFirst()), LOW_CAPACITY_BYTES);
        context.logEvent(Action.LOW_DISK_SPACE + " " + lowDiskSpace.description() + "; " + getEntry(id));
        String nextHolder = incompleteMembers.getLast();
        if (world.tryRunUntil(
                () -> getEntry(id).members().contains(nextHolder)
                        && listCompleteHolders(getEntry(id)).contains(nextHolder),
                120 * Timestamps.SECOND)) {
            PartitionEntry entry = getEntry(id);
            entry.listHolders().stream()
                    .filter(name -> !name.equals(nextHolder) && !name.equals(incompleteMembers.getFirst()))
                    .map(world::getProcess)
                    .filter(SimulatedProcess::isRunning)
                    .forEach(node -> eraseCopy(entry, node));
        }
        lowDiskSpace.repair().run();
        pauseNodes(List.of(nextHolder));
    }

    private void pauseNodes(List<String> names) {
        context.logEvent(Action.PAUSE + " " + names);
        names.forEach(name -> world.getProcess(name).pause());
        world.runFor(context.random().nextLong(20, 40) * Timestamps.SECOND);
        names.forEach(name -> world.getProcess(name).resume());
    }

    private void runRandomFaults(PartitionId id) {
        long endTime = 0;
        for (int remainingCount = context.random().nextInt(4, 16); remainingCount > 0; remainingCount--) {
            PartitionEntry entry = getEntry(id);
            List<String> completeHolders = listCompleteHolders(entry);
            context.logEvent(entry + "; complete: " + completeHolders);
            if (completeHolders.size() > 1 && context.random().nextInt(4) > 0) {
                eraseRedundantCopies(entry);
                entry = getEntry(id);
            }
            endTime = Math.max(endTime, startFaults(entry));
            // The next faults follow a finished copy at once.
            long deadline = world.getTime() + context.random().nextLong(10 * Timestamps.SECOND);
            completeHolders = listCompleteHolders(entry);
            while (world.getTime() < deadline && completeHolders.containsAll(listCompleteHolders(getEntry(id)))) {
                world.runFor(100 * Timestamps.MILLISECOND);
            }
        }
        world.runFor(Math.max(0, endTime - world.getTime()) + Timestamps.SECOND);
    }

    /** A complete copy exists at all times. While only an evicted holder has it, a member that gives up would let it be released. */
    private void checkCopies(PartitionId id) {
        PartitionEntry entry = getEntry(id);
        List<Member> membersWithGaps = entry.members().stream()
                .map(name -> findRunningMember(entry, name))
                .filter(Objects::nonNull)
                .filter(member -> member.getEntry().epoch() == entry.epoch()
                        && member.getStore().getLog().getGaps().stream()
                                .anyMatch(gap -> gap.rowsEnd() != Timestamps.BEGINNING))
                .toList();
        if (membersWithGaps.size() == entry.members().size()
                && membersWithGaps.stream().anyMatch(Member::isHistoryComplete)
                && TrimLimitEntry.findLimit(context.cluster().getCatalog(), id.table()) == Timestamps.BEGINNING) {
            world.fail(new ViolationError(
                    Violation.Severity.SAFETY,
                    "every member lacks acknowledged rows, but one reports a complete history: " + entry));
        }
        copyCheckTimer = world.schedule(100 * Timestamps.MILLISECOND, () -> checkCopies(id));
    }

    /** Waits until every partition has released its earlier holders. */
    void waitForCopies() {
        Supplier<List<PartitionEntry>> unfinished =
                () -> context.cluster().getCatalog().list(PartitionEntry.KIND).stream()
                        .filter(entry -> !entry.predecessors().isEmpty())
                        .toList();
        context.waitUntil(() -> unfinished.get().isEmpty(), () -> "a history copy did not finish: " + unfinished.get());
    }

    /** Leaves one complete copy, and waits until the other members have begun to copy it. */
    private void eraseRedundantCopies(PartitionEntry entry) {
        List<String> holders = new ArrayList<>(listCompleteHolders(entry));
        Collections.shuffle(holders, context.random());
        for (String name : holders) {
            if (hasOtherCompleteMember(entry, name)) {
                eraseCopy(entry, world.getProcess(name));
            }
        }

        long deadline = world.getTime() + 15 * Timestamps.SECOND;
        while (world.getTime() < deadline
                && countMembersWithGaps(getEntry(entry.id())) < entry.members().size() - 1) {
            world.runFor(100 * Timestamps.MILLISECOND);
        }
    }

    private long countMembersWithGaps(PartitionEntry entry) {
        return entry.members().stream()
                .map(name -> findRunningMember(entry, name))
                .filter(member ->
                        member != null && !member.getStore().getLog().getGaps().isEmpty())
                .count();
    }

    private @Nullable Member findRunningMember(PartitionEntry entry, String name) {
        return world.getProcess(name).isRunning()
                ? context.cluster().getNode(name).getIngestService().findMember(entry.id())
                : null;
    }

    /** Disturbs the holders of complete copies, and those who need them. Returns when the last fault ends. */
    private long startFaults(PartitionEntry entry) {
        List<String> holders = new ArrayList<>(entry.listHolders());
        Collections.shuffle(holders, context.random());
        long endTime = 0;
        // While the history is unavailable, one member stops asking for it, so that the others get it first.
        boolean delaysMember = listCompleteHolders(entry).stream()
                        .allMatch(name -> world.getProcess(name).isPaused())
                && entry.members().stream()
                        .noneMatch(name -> world.getProcess(name).getDisk().isLimited());
        for (String name : holders) {
            SimulatedProcess node = world.getProcess(name);
            boolean isComplete = listCompleteHolders(entry).contains(name);
            if (delaysMember
                    && !isComplete
                    && node.isRunning()
                    && entry.members().contains(name)) {
                delaysMember = false;
                endTime = Math.max(endTime, scheduleFault(Action.LOW_DISK_SPACE, entry, node));
            } else if (context.random().nextInt(isComplete ? 2 : 8) == 0) {
                endTime = Math.max(endTime, scheduleFault(context.drawElement(List.of(Action.values())), entry, node));
            }
        }
        return endTime;
    }

    /** Returns when the fault ends. */
    private long scheduleFault(Action action, PartitionEntry entry, SimulatedProcess node) {
        long durationNanos = context.random().nextLong(25 * Timestamps.SECOND)
                + (action == Action.LOW_DISK_SPACE ? 25 * Timestamps.SECOND : 0);
        return context.scheduleRepair(action.name(), startFault(action, entry, node), durationNanos);
    }

    private boolean hasOtherCompleteMember(PartitionEntry entry, String node) {
        return listCompleteHolders(entry).stream()
                .anyMatch(name -> !name.equals(node) && entry.members().contains(name));
    }

    private Fault startFault(Action action, PartitionEntry entry, SimulatedProcess node) {
        return switch (action) {
            case RESTART_WITH_FULL_DISK -> {
                node.crash();
                Fault fault = limitCapacity(node, 0);
                node.restart();
                yield fault;
            }
            case LOW_DISK_SPACE -> limitCapacity(node, LOW_CAPACITY_BYTES);
            case HOLDER_SPLIT -> {
                String peer = context.drawElement(entry.listHolders().stream()
                        .filter(name -> !name.equals(node.getName()))
                        .toList());
                SimulatedNetwork.Split split = world.getNetwork().split(node.getName(), peer);
                yield new Fault(
                        node.getName() + " and " + peer,
                        () -> world.getNetwork().heal(split));
            }
            case POWER_LOSS, PAUSE ->
                faults.startFault(FaultKind.valueOf(action.name()), new ClusterFaults.Target(node, 0, List.of()));
        };
    }

    private static Fault limitCapacity(SimulatedProcess node, long capacityBytes) {
        SimulatedDisk disk = node.getDisk();
        disk.setCapacity(capacityBytes);
        return new Fault(node.getName(), () -> disk.setCapacity(SimulatedDisk.DEFAULT_CAPACITY_BYTES));
    }

    /** Deletes only the partition's files, so that the catalog and the fragments keep their copies. */
    private void eraseCopy(PartitionEntry entry, SimulatedProcess node) {
        context.logEvent("deletion of " + entry.id() + " on " + node.getName());
        node.getEnvironment()
                .storage()
                .delete("ingest/" + entry.id().table() + "@" + entry.id().region());
        // A power loss must not undo the deletion.
        node.restoreDisk(node.getDisk().copy());
        node.getDisk().setSyncLatency(syncNanos);
        world.schedule(context.random().nextLong(4 * Timestamps.SECOND), () -> ClusterFaults.restartIfDown(node));
    }

    private PartitionEntry getEntry(PartitionId id) {
        return context.cluster().getCatalog().get(PartitionEntry.KIND, id.toString());
    }

    /** Returns the running holders whose disk has every committed entry. */
    private List<String> listCompleteHolders(PartitionEntry entry) {
        Map<String, EntryLog> logsByNode = new TreeMap<>();
        for (String name : entry.listHolders()) {
            Member member = findRunningMember(entry, name);
            if (member != null) {
                if (member.isHistoryComplete()) {
                    logsByNode.put(name, member.getStore().getLog());
                }
                commitIndexesByPartition.merge(
                        entry.id(), member.getStore().getCommitted().getLastIndex(), Math::max);
            }
        }
        logsByNode
                .values()
                .removeIf(log -> !log.getGaps().isEmpty()
                        || log.getSyncedIndex() < commitIndexesByPartition.getOrDefault(entry.id(), 0L));
        return List.copyOf(logsByNode.keySet());
    }
}
