package org.australis.simulation.random;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.core.time.Timestamps;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.replication.Member;
import org.australis.simulation.SimulatedCluster;
import org.australis.simulation.invariant.Correction;
import org.australis.simulation.invariant.Violation;
import org.australis.simulation.invariant.ViolationError;
import org.australis.testkit.SimulatedNetwork;
import org.australis.testkit.SimulatedWorld;

/**
 * Runs a {@link FileBackup} of every node during an episode of faults and a failover, and then restores some nodes in turn.
 * A query reads only one member of a partition, so it also compares the members' logs.
 */
final class BackupEpisode {
    private static final int RESTORE_COUNT = 3;

    private final SimulatedWorld world;
    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final Consumer<String> scriptListener;
    private final Map<String, FileBackup> backupsByNode = new TreeMap<>();

    /** In the order of their restores. */
    private final List<String> nodes = new ArrayList<>();

    BackupEpisode(
            SimulatedWorld world, SimulatedCluster cluster, RandomGenerator random, Consumer<String> scriptListener) {
        this.world = world;
        this.cluster = cluster;
        this.random = random;
        this.scriptListener = scriptListener;
        cluster.getConfig().nodes().forEach(node -> nodes.add(node.name()));
        Collections.shuffle(nodes, random);
    }

    /** The faults end {@link Correction#BOUND_NANOS} before {@code episodeNanos} have passed. */
    void run(long episodeNanos) {
        for (String node : nodes) {
            long durationNanos = episodeNanos - random.nextLong(Correction.BOUND_NANOS / 2);
            backupsByNode.put(node, new FileBackup(world, world.getProcess(node), random.nextLong(), durationNanos));
        }
        long splitNanos = random.nextLong(Timestamps.SECOND, 2500 * Timestamps.MILLISECOND);
        world.schedule(random.nextLong(episodeNanos - Correction.BOUND_NANOS + 1), () -> isolatePrimary(splitNanos));
        world.runFor(episodeNanos + splitNanos);
        for (String node : nodes.subList(0, RESTORE_COUNT)) {
            scriptListener.accept(
                    Objects.requireNonNull(backupsByNode.get(node)).restoreNode());
            world.runFor(Correction.BOUND_NANOS);
            cluster.getCatalog().list(PartitionEntry.KIND).forEach(this::compareMembers);
        }
    }

    /** The primary still reaches its sources, so it logs entries that its successor replaces. */
    private void isolatePrimary(long splitNanos) {
        String node = nodes.stream().filter(this::isPrimary).findFirst().orElseGet(nodes::getFirst);
        Collections.swap(nodes, 0, nodes.indexOf(node));
        scriptListener.accept(
                node + " is cut off from the other nodes for " + splitNanos / Timestamps.MILLISECOND + " ms");
        SimulatedNetwork.Split split =
                world.getNetwork().split(List.of(node), List.copyOf(nodes.subList(1, nodes.size())));
        world.schedule(splitNanos, () -> {
            backupsByNode.values().forEach(backup -> backup.copyFiles(2));
            world.getNetwork().heal(split);
        });
    }

    private boolean isPrimary(String node) {
        return cluster.getCatalog().list(PartitionEntry.KIND).stream()
                .flatMap(partition -> findMember(node, partition))
                .anyMatch(member -> member.getPrimary() != null);
    }

    /** Skips a disk with flipped bits, whose chunks may not be readable before the scrub has found them. */
    private void compareMembers(PartitionEntry partition) {
        Map<Long, LogEntry> entriesByIndex = new HashMap<>();
        partition.members().stream()
                .filter(node -> !world.getProcess(node).getDisk().isCorrupted())
                .flatMap(node -> findMember(node, partition))
                .map(Member::getStore)
                .forEach(store -> {
                    for (long index = store.getLog().getContiguousStart();
                            index <= store.getCommitted().getLastIndex();
                            index++) {
                        LogEntry entry = store.getLog().getEntry(index);
                        if (!entry.equals(entriesByIndex.computeIfAbsent(index, _ -> entry))) {
                            String message = "the members " + partition.members() + " of " + partition.id()
                                    + " have committed different entries at index " + index;
                            throw new ViolationError(Violation.Severity.SAFETY, world.describe(message));
                        }
                    }
                });
    }

    private Stream<Member> findMember(String node, PartitionEntry partition) {
        return Stream.ofNullable(cluster.getNode(node).getIngestService().findMember(partition.id()));
    }
}
