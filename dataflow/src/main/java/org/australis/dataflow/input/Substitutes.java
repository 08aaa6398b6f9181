package org.australis.dataflow.input;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.australis.ingest.log.StreamSet;

/** Which other members send the rows of the streams that the main member of a partition lacks. */
final class Substitutes {
    private record Assignment(StreamSet streams, long expiryNanos) {}

    private final Map<String, Assignment> assignmentsByNode = new HashMap<>();
    private final long durationNanos;

    /** A member sends its streams until it has not been needed for {@code durationNanos}. */
    Substitutes(long durationNanos) {
        this.durationNanos = durationNanos;
    }

    boolean isEmpty() {
        return assignmentsByNode.isEmpty();
    }

    StreamSet getStreams(String nodeName) {
        Assignment assignment = assignmentsByNode.get(nodeName);
        return assignment == null ? new StreamSet() : assignment.streams();
    }

    /** Assigns each of {@code lackingStreams} to the first of {@code links} for which {@code lackFinder} does not return it. */
    void updateAssignments(
            StreamSet lackingStreams,
            List<MemberLink> links,
            Function<MemberLink, StreamSet> lackFinder,
            long nowNanos) {
        assignmentsByNode.values().removeIf(assignment -> nowNanos >= assignment.expiryNanos());
        StreamSet unassignedStreams = lackingStreams;
        for (int index = 0; index < links.size() && !unassignedStreams.isEmpty(); index++) {
            StreamSet streams = StreamSet.subtractSet(unassignedStreams, lackFinder.apply(links.get(index)));
            assignStreams(links.get(index), streams, nowNanos);
            unassignedStreams = StreamSet.subtractSet(unassignedStreams, streams);
        }
        // Each member lacks another part of these streams.
        for (MemberLink link : links) {
            assignStreams(link, unassignedStreams, nowNanos);
        }
    }

    private void assignStreams(MemberLink link, StreamSet streams, long nowNanos) {
        if (!streams.isEmpty()) {
            assignmentsByNode.put(
                    link.getNodeName(),
                    new Assignment(
                            StreamSet.uniteSets(getStreams(link.getNodeName()), streams), nowNanos + durationNanos));
        }
    }
}
