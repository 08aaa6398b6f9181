package org.australis.node.admin;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.australis.catalog.metadata.PartitionId;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.ClusterStatus.StreamStatus;

/** The few active streams that decide a diagnosis. It is made once per status, so that no query takes a pass over all streams. */
final class StreamSummary {
    private record Group(PartitionId partition, String site, boolean isSourceConnected, boolean isRefused) {}

    private final Map<PartitionId, List<StreamStatus>> slowestStreamsByPartition;
    private final List<StreamStatus> refusedStreams;
    private final List<StreamStatus> streamsBeyondClock;
    private final Map<PartitionId, List<StreamStatus>> holedStreamsByPartition;

    StreamSummary(List<StreamStatus> activeStreams) {
        Map<Group, StreamStatus> slowestStreams = new LinkedHashMap<>();
        for (StreamStatus stream : activeStreams) {
            slowestStreams.merge(
                    new Group(
                            getPartition(stream),
                            SiteMatcher.getSite(stream),
                            stream.sourceConnected(),
                            isRefused(stream)),
                    stream,
                    (first, second) -> second.liveFrontier() < first.liveFrontier() ? second : first);
        }
        slowestStreamsByPartition = groupByPartition(slowestStreams.values());
        refusedStreams = activeStreams.stream().filter(StreamSummary::isRefused).toList();
        streamsBeyondClock = activeStreams.stream()
                .filter(stream -> stream.liveFrontier() > stream.clockTime() && stream.liveFrontier() != Timestamps.END)
                .toList();
        holedStreamsByPartition = groupByPartition(
                activeStreams.stream().filter(HoleDiagnosis::hasIdleHole).toList());
    }

    static boolean isRefused(StreamStatus stream) {
        return stream.refusedTime() != Timestamps.BEGINNING;
    }

    /** Returns, of the streams of each site that agree in their connection and refusal, the one with the earliest live frontier. */
    List<StreamStatus> listSlowestStreams(PartitionId partition) {
        return slowestStreamsByPartition.getOrDefault(partition, List.of());
    }

    List<StreamStatus> getRefusedStreams() {
        return refusedStreams;
    }

    List<StreamStatus> getStreamsBeyondClock() {
        return streamsBeyondClock;
    }

    Map<PartitionId, List<StreamStatus>> getHoledStreamsByPartition() {
        return holedStreamsByPartition;
    }

    private static Map<PartitionId, List<StreamStatus>> groupByPartition(Collection<StreamStatus> streams) {
        return streams.stream().collect(Collectors.groupingBy(StreamSummary::getPartition));
    }

    private static PartitionId getPartition(StreamStatus stream) {
        return new PartitionId(stream.table(), stream.region());
    }
}
