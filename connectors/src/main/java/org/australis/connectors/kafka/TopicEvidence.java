package org.australis.connectors.kafka;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.australis.connectors.ingest.RowFeed;
import org.australis.connectors.kafka.PartitionCheckpoint.LogEnd;
import org.jspecify.annotations.Nullable;

/** Keeps what this machine has seen of a topic, since the group's offsets can expire, be lost with the records, or be unreachable. */
final class TopicEvidence {
    /** {@code earlierEndsByPartition} is omitted if empty, as it is by earlier releases. */
    private record Content(
            Map<Integer, LogEnd> endsByPartition,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
            Map<Integer, List<LogEnd>> earlierEndsByPartition) {}

    private static final Content EMPTY = new Content(Map.of(), Map.of());

    private final RowFeed.LocalState state;
    private @Nullable Content storedContent;
    /** Those of earlier runs, oldest first, until the truncations that they may show have their gaps. */
    private final Map<Integer, List<LogEnd>> earlierEndsByPartition = new HashMap<>();

    TopicEvidence(RowFeed.LocalState state) {
        this.state = state;
    }

    /** Returns the ends that earlier runs have fetched, one per leader epoch. Without a topic id, they might be those of an earlier topic, so there are none. */
    Map<Integer, List<LogEnd>> readEnds(Uuid topicId) {
        if (storedContent == null && !topicId.equals(Uuid.ZERO_UUID)) {
            storedContent = Objects.requireNonNullElse(state.readValue(formatName(topicId), Content.class), EMPTY);
            earlierEndsByPartition.putAll(storedContent.earlierEndsByPartition());
            storedContent
                    .endsByPartition()
                    .forEach((partition, end) ->
                            earlierEndsByPartition.merge(partition, List.of(end), TopicEvidence::mergeEnds));
        }
        return earlierEndsByPartition;
    }

    /** Keeps the earlier ends of {@code openPartitions}, since the group may lose its record of a truncation too. */
    void storeEnds(Uuid topicId, Map<Integer, LogEnd> endsByPartition, Set<Integer> openPartitions) {
        earlierEndsByPartition.keySet().retainAll(openPartitions);
        Content content = new Content(endsByPartition, Map.copyOf(earlierEndsByPartition));
        if (!topicId.equals(Uuid.ZERO_UUID) && !content.equals(storedContent)) {
            state.storeValue(formatName(topicId), content);
            storedContent = content;
        }
    }

    private static List<LogEnd> mergeEnds(List<LogEnd> earlierEnds, List<LogEnd> laterEnds) {
        Map<Integer, LogEnd> endsByEpoch = new LinkedHashMap<>();
        Stream.concat(earlierEnds.stream(), laterEnds.stream())
                .forEach(end -> endsByEpoch.merge(
                        end.leaderEpoch(), end, (first, second) -> second.isAfter(first) ? second : first));
        return List.copyOf(endsByEpoch.values());
    }

    /** Returns whether an agent of this machine has ever refused the topic as compacted. */
    boolean wasCompacted(Uuid topicId) {
        return state.readValue(formatCompactionName(topicId), Boolean.class) != null;
    }

    void recordCompaction(Uuid topicId) {
        if (!topicId.equals(Uuid.ZERO_UUID)) {
            state.storeValue(formatCompactionName(topicId), true);
        }
    }

    private static String formatCompactionName(Uuid topicId) {
        return "compaction-" + topicId + ".v1.json";
    }

    private static String formatName(Uuid topicId) {
        return "fetch-ends-" + topicId + ".v1.json";
    }
}
