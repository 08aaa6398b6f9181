package org.australis.simulation.history;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Environment;
import org.australis.simulation.workload.InputData;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedNetwork;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.jspecify.annotations.Nullable;

/** Takes a {@link ClusterSample} at each tick by observing the world, so that any fault script can be checked. */
public final class ClusterSampler {
    /** How long a process may take to catch up after a restart or a pause, or to copy state in a fault-free cluster. */
    public static final int RECOVERY_TICKS = 50;

    private final SimulatedWorld world;
    private final List<String> nodeNames;
    private final Map<String, Environment> environments = new HashMap<>();
    private final Map<String, SimulatedDisk> disks = new HashMap<>();
    private final Map<String, Integer> lastInactiveTicks = new HashMap<>();
    private final Map<String, Integer> lastSlowTicks = new HashMap<>();
    private final Map<String, Integer> lastArrivalTicks = new HashMap<>();
    private final Set<SimulatedDisk> corruptedDisks = new HashSet<>();
    private final Set<SimulatedDisk> recoveredDisks = new HashSet<>();
    private final Set<String> erasedProcesses = new HashSet<>();
    private final Set<List<String>> newAssignments = new HashSet<>();
    private Set<List<String>> assignments = Set.of();
    private @Nullable ClusterSample lastSample;
    private long catalogVersion = -1;
    private int lastDisturbanceTick = -RECOVERY_TICKS;

    public ClusterSampler(SimulatedWorld world, ClusterConfig config) {
        this.world = world;
        nodeNames = config.nodes().stream().map(ClusterConfig.Node::name).toList();
    }

    /** {@code awaitsIdleSource} says that an active stream may have a source that is not sending, which is a fault. */
    public ClusterSample takeSample(
            int tick, CatalogSnapshot catalog, List<SourceHistory> sources, boolean awaitsIdleSource) {
        List<SimulatedProcess> processes = world.listProcesses();
        Set<List<String>> blockedLinks = listBlockedLinks(tick, processes);
        Set<String> activeProcesses = new HashSet<>();
        Set<String> hungDisks = new TreeSet<>();
        for (SimulatedProcess process : processes) {
            if (observeProcess(process)) {
                activeProcesses.add(process.getName());
            }
            if (!activeProcesses.contains(process.getName())
                    || process.getDisk().isLimited()
                    || process.getDisk().isSlow()
                    || process.isBackgroundDelayed()) {
                lastInactiveTicks.put(process.getName(), tick);
            }
            if (process.getDisk().isHung()) {
                hungDisks.add(process.getName());
            }
        }
        for (SourceHistory source : sources) {
            if (!source.isPunctual()) {
                lastInactiveTicks.put(source.getProcessName(), tick);
            }
            if (source.isSilent()) {
                activeProcesses.remove(source.getProcessName());
            }
        }
        boolean hasOtherFault = awaitsIdleSource || !blockedLinks.isEmpty() || lastInactiveTicks.containsValue(tick);
        hungDisks.forEach(name -> lastInactiveTicks.put(name, tick));
        if (observeAssignments(catalog) || hasOtherFault || !hungDisks.isEmpty()) {
            lastDisturbanceTick = tick;
        } else if (tick - lastDisturbanceTick >= RECOVERY_TICKS) {
            erasedProcesses.clear();
            newAssignments.clear();
        }
        Set<String> liveProcesses = new HashSet<>(activeProcesses);
        liveProcesses.removeAll(erasedProcesses);
        liveProcesses.removeIf(name -> tick - lastInactiveTicks.getOrDefault(name, -RECOVERY_TICKS) < RECOVERY_TICKS);
        ClusterSample sample = new ClusterSample(
                activeProcesses,
                liveProcesses,
                blockedLinks,
                findComponents(processes),
                Set.copyOf(newAssignments),
                catalog,
                hungDisks,
                listDelayedSources(tick, sources, activeProcesses),
                hasOtherFault);
        // Equal samples share one instance, which makes comparing them cheap for the invariants.
        if (lastSample == null || !sample.equals(lastSample)) {
            lastSample = sample;
        }
        return lastSample;
    }

    private Set<String> listDelayedSources(int tick, List<SourceHistory> sources, Set<String> activeProcesses) {
        Set<String> delayedSources = new HashSet<>();
        for (SourceHistory source : sources) {
            String name = source.getProcessName();
            if (activeProcesses.contains(name)) {
                int delayTicks = (int) Math.ceilDiv(world.getNetwork().getExtraDelay(name), InputData.TICK_NANOS);
                lastArrivalTicks.merge(name, tick + delayTicks, Math::max);
            } else if (tick <= lastArrivalTicks.getOrDefault(name, -1)) {
                delayedSources.add(name);
            }
        }
        return delayedSources;
    }

    /** Returns whether the process is active and has not restarted since the last sample. */
    private boolean observeProcess(SimulatedProcess process) {
        if (!Objects.requireNonNullElse(disks.put(process.getName(), process.getDisk()), process.getDisk())
                        .equals(process.getDisk())
                || (process.getDisk().isCorrupted() && corruptedDisks.add(process.getDisk()))) {
            erasedProcesses.add(process.getName());
        }
        if (!process.isRunning()) {
            return false;
        }
        Environment previous = environments.put(process.getName(), process.getEnvironment());
        boolean hasRestarted = previous != null && !previous.equals(process.getEnvironment());
        // A running node has its state in memory, so damage can take effect as late as its next start.
        if (hasRestarted && process.getDisk().isCorrupted() && recoveredDisks.add(process.getDisk())) {
            erasedProcesses.add(process.getName());
        }
        return !process.isPaused() && !hasRestarted;
    }

    /** Returns whether a node has been given a new role since the last sample. */
    private boolean observeAssignments(CatalogSnapshot catalog) {
        if (catalog.getVersion() == catalogVersion) {
            return false;
        }
        Set<List<String>> current = new HashSet<>();
        for (PartitionEntry partition : catalog.list(PartitionEntry.KIND)) {
            partition
                    .members()
                    .forEach(node -> current.add(List.of(partition.id().toString(), node)));
        }
        for (QueryEntry query : catalog.list(QueryEntry.KIND)) {
            for (int stage = 0; stage < query.stages().size(); stage++) {
                List<List<String>> fragments = query.stages().get(stage).replicasByPartition();
                for (int partition = 0; partition < fragments.size(); partition++) {
                    for (String node : fragments.get(partition)) {
                        current.add(List.of(getFragmentName(query, stage, partition), node));
                    }
                }
            }
        }
        List<List<String>> added = catalogVersion < 0
                ? List.of()
                : current.stream()
                        .filter(assignment -> !assignments.contains(assignment))
                        .toList();
        assignments = current;
        catalogVersion = catalog.getVersion();
        newAssignments.addAll(added);
        return !added.isEmpty();
    }

    public static String getFragmentName(QueryEntry query, int stage, int partition) {
        return query.name() + "/" + stage + "/" + partition;
    }

    private Set<List<String>> listBlockedLinks(int tick, List<SimulatedProcess> processes) {
        Set<List<String>> blockedLinks = new HashSet<>();
        SimulatedNetwork network = world.getNetwork();
        for (SimulatedProcess sender : processes) {
            // Frames keep their order, so a link stays slow until the last delayed frame has arrived.
            long extraDelay = network.getExtraDelay(sender.getName());
            if (extraDelay > 0) {
                lastSlowTicks.merge(
                        sender.getName(), tick + (int) Math.ceilDiv(extraDelay, InputData.TICK_NANOS), Math::max);
            }
            boolean slow = tick <= lastSlowTicks.getOrDefault(sender.getName(), -1);
            for (SimulatedProcess receiver : processes) {
                if (slow || network.isBlocked(sender, receiver)) {
                    blockedLinks.add(List.of(sender.getName(), receiver.getName()));
                }
            }
        }
        return blockedLinks;
    }

    /** Joins two running processes if one is a node and either direction works. That overestimates, which is safe. */
    private Map<String, Integer> findComponents(List<SimulatedProcess> processes) {
        Map<String, Integer> componentIds = new HashMap<>();
        SimulatedNetwork network = world.getNetwork();
        for (SimulatedProcess root : processes) {
            int componentId = componentIds.size();
            ArrayDeque<SimulatedProcess> queue = new ArrayDeque<>();
            if (componentIds.putIfAbsent(root.getName(), componentId) == null && root.isRunning()) {
                queue.add(root);
            }
            while (!queue.isEmpty() && componentIds.size() < processes.size()) {
                SimulatedProcess process = queue.remove();
                for (SimulatedProcess other : processes) {
                    if (other.isRunning()
                            && !componentIds.containsKey(other.getName())
                            && (nodeNames.contains(process.getName()) || nodeNames.contains(other.getName()))
                            && !(network.isBlocked(process, other) && network.isBlocked(other, process))) {
                        componentIds.put(other.getName(), componentId);
                        queue.add(other);
                    }
                }
            }
        }
        return componentIds;
    }
}
