package org.australis.dataflow.input;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.australis.dataflow.input.wire.BitSets;

/** Which other members send the rows of the streams that the main member of a partition lacks. */
final class Substitutes {
    private record Assignment(BitSet streams, long expiryNanos) {}

    private final Map<String, Assignment> assignmentsByNode = new HashMap<>();
    private final long durationNanos;

    /** A member sends its streams until it has not been needed for {@code durationNanos}. */
    Substitutes(long durationNanos) {
        this.durationNanos = durationNanos;
    }

    boolean isEmpty() {
        return assignmentsByNode.isEmpty();
    }

    BitSet getStreams(String nodeName) {
        Assignment assignment = assignmentsByNode.get(nodeName);
        return assignment == null ? new BitSet() : assignment.streams();
    }

    /** Assigns each of {@code lackingStreams} to the first of {@code links} for which {@code lackFinder} does not return it. */
    void updateAssignments(
            BitSet lackingStreams, List<MemberLink> links, Function<MemberLink, BitSet> lackFinder, long nowNanos) {
        assignmentsByNode.values().removeIf(assignment -> nowNanos >= assignment.expiryNanos());
        BitSet unassignedStreams = BitSets.copySet(lackingStreams);
        for (int index = 0; index < links.size() && !unassignedStreams.isEmpty(); index++) {
            BitSet streams = BitSets.subtractSet(unassignedStreams, lackFinder.apply(links.get(index)));
            assignStreams(links.get(index), streams, nowNanos);
            unassignedStreams.andNot(streams);
        }
        // Each member lacks another part of these streams.
        links.forEach(link -> assignStreams(link, unassignedStreams, nowNanos));
    }

    private void assignStreams(MemberLink link, BitSet streams, long nowNanos) {
        if (!streams.isEmpty()) {
            assignmentsByNode.put(
                    link.getNodeName(),
                    new Assignment(
                            BitSets.uniteSets(getStreams(link.getNodeName()), streams), nowNanos + durationNanos));
        }
    }
}
