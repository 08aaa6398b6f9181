package org.australis.node.admin;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.australis.catalog.metadata.PartitionId;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.Blocker;
import org.australis.protocol.admin.ClusterStatus.StreamStatus;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.source.Hole;

/** Tells a hole that no source fills from a backlog that is being transferred. */
final class HoleDiagnosis {
    /** Exceeds the 3 s by which a source delays its backlog after a long outage. */
    private static final long MIN_IDLE_NANOS = 5 * Timestamps.SECOND;

    private HoleDiagnosis() {}

    static boolean hasIdleHole(StreamStatus stream) {
        return !stream.laterSpans().isEmpty() && stream.holeIdleNanos() >= MIN_IDLE_NANOS;
    }

    /** Call it only if no fault of a node, disk or link explains the hole. {@code streamsByPartition} has those that {@link #hasIdleHole}. */
    static Optional<Blocker> findBlocker(MissingInput input, Map<PartitionId, List<StreamStatus>> streamsByPartition) {
        List<StreamStatus> blockingStreams =
                streamsByPartition.getOrDefault(new PartitionId(input.table(), input.region()), List.of()).stream()
                        .filter(new SiteMatcher(input)::coversStream)
                        .toList();
        return blockingStreams.stream().findFirst().map(first -> {
            long streamCount = blockingStreams.stream()
                    .filter(stream -> stream.committedFrontier() == first.committedFrontier())
                    .count();
            return new Blocker(
                    input,
                    Blocker.Cause.HOLE,
                    "no source is sending "
                            + new Hole(
                                    first.name(),
                                    (int) streamCount,
                                    first.listHoles().getFirst())
                            + "; resend it with ingest --resume, or abandon it with ALTER STREAM ... ABANDON HOLES");
        });
    }

    /** {@code pausedStreams} are those that were paused in a restored copy, and so do not advance. */
    static Optional<Blocker> findPauseBlocker(MissingInput input, List<StreamStatus> pausedStreams) {
        return pausedStreams.stream()
                .filter(stream ->
                        stream.table().equals(input.table()) && stream.region().equals(input.region()))
                .filter(new SiteMatcher(input)::coversStream)
                .findFirst()
                .map(stream -> new Blocker(
                        input,
                        Blocker.Cause.HOLE,
                        "stream '" + stream.name()
                                + "' was paused before its ingest members were all restored or rebooted, so a"
                                + " RESUME may be lost; RESUME it to send its later rows, or PAUSE it again"));
    }
}
