package org.australis.simulation.lifecycle;

import java.util.List;
import java.util.function.Supplier;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.core.time.Timestamps;
import org.australis.ingest.PartitionView;
import org.australis.simulation.random.ClusterFaults;
import org.australis.simulation.random.Fault;
import org.australis.simulation.random.FaultKind;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedNetwork;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;

/**
 * Aims faults at the holders of one ingest partition while its new members copy the history. It erases copies repeatedly, but only
 * while another member has all rows. It inspects the nodes to choose its targets; no expected result depends on that.
 */
final class HistoryCopyFaults {
    private static final long DEFAULT_SYNC_NANOS = 2 * Timestamps.MILLISECOND;
    /** A member with this much space stays in the set, but copies no history. */
    private static final long LOW_CAPACITY_BYTES = 128 << 20;

    private enum Action {
        ERASE_COPY,
        RESTART_WITH_FULL_DISK,
        LOW_DISK_SPACE,
        HOLDER_SPLIT,
        POWER_LOSS,
        PAUSE
    }

    private final RunContext context;
    private final SimulatedWorld world;
    private final ClusterFaults faults;

    HistoryCopyFaults(RunContext context, ClusterFaults faults) {
        this.context = context;
        this.faults = faults;
        world = context.world();
    }

    void runEpisode() {
        world.runFor(5 * Timestamps.SECOND);
        waitForCopies();
        List<PartitionEntry> partitions = context.cluster().getCatalog().list(PartitionEntry.KIND).stream()
                .filter(entry -> !listCompleteHolders(entry).isEmpty())
                .toList();
        if (partitions.isEmpty()) {
            return;
        }

        PartitionId id = context.drawElement(partitions).id();
        long syncNanos = context.random().nextInt(2, 300) * Timestamps.MILLISECOND;
        context.listNodes().forEach(node -> node.getDisk().setSyncLatency(syncNanos));
        long endTime = 0;
        for (int remainingCount = context.random().nextInt(4, 16); remainingCount > 0; remainingCount--) {
            PartitionEntry entry = getEntry(id);
            List<String> completeHolders = listCompleteHolders(entry);
            context.logEvent(entry + "; complete: " + completeHolders);
            Action action = context.drawElement(List.of(Action.values()));
            List<String> targets = context.random().nextInt(3) == 0
                    ? completeHolders
                    : List.of(context.drawElement(entry.listHolders()));
            for (String node : targets) {
                endTime = Math.max(
                        endTime,
                        context.scheduleRepair(action.name(), startFault(action, entry, world.getProcess(node))));
            }
            // The next fault follows a finished copy at once.
            long deadline = world.getTime() + context.random().nextLong(12 * Timestamps.SECOND);
            while (world.getTime() < deadline && completeHolders.containsAll(listCompleteHolders(getEntry(id)))) {
                world.runFor(100 * Timestamps.MILLISECOND);
            }
        }
        world.runFor(Math.max(0, endTime - world.getTime()) + Timestamps.SECOND);
        context.listNodes().forEach(node -> node.getDisk().setSyncLatency(DEFAULT_SYNC_NANOS));
    }

    /** Waits until every partition has released its earlier holders. */
    void waitForCopies() {
        Supplier<List<PartitionEntry>> unfinished =
                () -> context.cluster().getCatalog().list(PartitionEntry.KIND).stream()
                        .filter(entry -> !entry.predecessors().isEmpty())
                        .toList();
        context.waitUntil(() -> unfinished.get().isEmpty(), () -> "a history copy did not finish: " + unfinished.get());
    }

    private Fault startFault(Action action, PartitionEntry entry, SimulatedProcess node) {
        return switch (action) {
            case ERASE_COPY -> eraseCopy(entry, node);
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
    private Fault eraseCopy(PartitionEntry entry, SimulatedProcess node) {
        if (!node.isRunning()
                || listCompleteHolders(entry).stream()
                        .noneMatch(name ->
                                !name.equals(node.getName()) && entry.members().contains(name))) {
            return new Fault(node.getName() + " is skipped", () -> {});
        }

        node.getEnvironment().storage().delete("ingest/" + entry.id());
        node.crash();
        return new Fault(node.getName(), () -> ClusterFaults.restartIfDown(node));
    }

    private PartitionEntry getEntry(PartitionId id) {
        return context.cluster().getCatalog().get(PartitionEntry.KIND, id.toString());
    }

    /** Returns the running holders whose log reaches back to its first entry. */
    private List<String> listCompleteHolders(PartitionEntry entry) {
        return entry.listHolders().stream()
                .filter(name -> {
                    PartitionView view =
                            context.cluster().getNode(name).getLocalPartitions().findStoredPartition(entry.id());
                    return world.getProcess(name).isRunning()
                            && view != null
                            && view.getRetainedFrom() == Timestamps.BEGINNING;
                })
                .toList();
    }
}
