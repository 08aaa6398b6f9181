package org.australis.catalog.metadata;

import java.util.List;
import java.util.stream.Stream;
import org.australis.catalog.CatalogKind;

/**
 * The replica set of an ingest partition, stored under {@code id.toString()}.
 *
 * @param members the preferred primary, then the other members in the home region, then the remote one
 * @param predecessors earlier sets, oldest first. Their members keep their copies until this set has all retained rows.
 */
public record PartitionEntry(PartitionId id, long epoch, List<String> members, List<ReplicaSet> predecessors) {
    public static final CatalogKind<PartitionEntry> KIND = new CatalogKind<>("partition", PartitionEntry.class);

    /** The members of one epoch. */
    public record ReplicaSet(long epoch, List<String> members) {}

    public PartitionEntry(PartitionId id, long epoch, List<String> members) {
        this(id, epoch, members, List.of());
    }

    public PartitionEntry createSuccessor(List<String> nextMembers) {
        return new PartitionEntry(id, epoch + 1, nextMembers, listReplicaSets());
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
