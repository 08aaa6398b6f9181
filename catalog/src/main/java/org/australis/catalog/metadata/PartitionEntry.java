package org.australis.catalog.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;

/**
 * The replica set of an ingest partition, stored under {@code id.toString()}.
 *
 * @param members the preferred primary, then the other members in the home region, then the remote one
 * @param predecessors earlier sets, oldest first. Their members keep their copies until this set has all retained rows.
 * @param standbys while the set has no member in the home region, the last ones there. They keep their copies and serve
 *     tentative scans in that region, which may be cut off before the set has returned. They never count in a commit.
 * @param joinedProcessIds for each holder that has joined since the oldest predecessor, the process that answered before it did.
 *     No earlier process of that node has acknowledged an entry in one of these sets.
 */
public record PartitionEntry(
        PartitionId id,
        long epoch,
        List<String> members,
        List<ReplicaSet> predecessors,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> standbys,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<String, Long> joinedProcessIds) {
    public static final CatalogKind<PartitionEntry> KIND = new CatalogKind<>("partition", PartitionEntry.class);

    private static final long EPOCHS_PER_GENERATION = 1_000_000;

    /** The members of one epoch. */
    public record ReplicaSet(long epoch, List<String> members) {}

    public PartitionEntry(PartitionId id, long epoch, List<String> members) {
        this(id, epoch, members, List.of());
    }

    public PartitionEntry(PartitionId id, long epoch, List<String> members, List<ReplicaSet> predecessors) {
        this(id, epoch, members, predecessors, List.of(), Map.of());
    }

    public static long computeFirstEpoch(long generation) {
        return generation * EPOCHS_PER_GENERATION + 1;
    }

    /** Returns how many tables with streams were dropped under the name of this partition's table, before it was created. */
    public long getGeneration() {
        return (epoch - 1) / EPOCHS_PER_GENERATION;
    }

    public PartitionEntry createSuccessor(List<String> nextMembers) {
        return createSuccessor(nextMembers, Map.of());
    }

    /** {@code processIds} has the process ids of the nodes that have just answered a probe. */
    public PartitionEntry createSuccessor(List<String> nextMembers, Map<String, Long> processIds) {
        Map<String, Long> joinedIds = new TreeMap<>(processIds);
        joinedIds.keySet().retainAll(nextMembers);
        listHolders().forEach(joinedIds::remove);
        joinedIds.putAll(joinedProcessIds);
        return new PartitionEntry(id, epoch + 1, nextMembers, listReplicaSets(), List.of(), joinedIds);
    }

    public PartitionEntry withStandbys(List<String> nodes) {
        return new PartitionEntry(id, epoch, members, predecessors, nodes, joinedProcessIds);
    }

    /** Returns the standbys that are neither draining nor removed. */
    public List<String> listActiveStandbys(CatalogSnapshot snapshot) {
        return standbys.stream()
                .filter(node -> NodeEntry.isActive(snapshot, node))
                .toList();
    }

    /** Returns the nodes that a source sends to: the members, then the active standbys. */
    public List<String> listReceivers(CatalogSnapshot snapshot) {
        return Stream.concat(members.stream(), listActiveStandbys(snapshot).stream())
                .toList();
    }

    /** Returns the predecessors and then this set. */
    public List<ReplicaSet> listReplicaSets() {
        return Stream.concat(predecessors.stream(), Stream.of(new ReplicaSet(epoch, members)))
                .toList();
    }

    /** Returns the nodes that keep a copy: the members, then those of the predecessors. */
    public List<String> listHolders() {
        return listReplicaSets().reversed().stream()
                .flatMap(set -> set.members().stream())
                .distinct()
                .toList();
    }

    /** Returns whether the catalog recorded this entry after {@code other}. */
    public boolean supersedes(PartitionEntry other) {
        return epoch > other.epoch || (epoch == other.epoch && predecessors.size() < other.predecessors.size());
    }
}
