package org.australis.connectors.kafka;

import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.Uuid;
import org.australis.connectors.ingest.RowFeed;
import org.australis.connectors.kafka.PartitionCheckpoint.LogEnd;

/** Keeps the evidence of lost records on this machine, since the group's offsets can expire, or be lost with those records. */
final class FetchEndFile {
    private record Content(Map<Integer, LogEnd> endsByPartition) {}

    private static final Content EMPTY = new Content(Map.of());

    private final RowFeed.LocalState state;
    private Content storedContent = EMPTY;

    FetchEndFile(RowFeed.LocalState state) {
        this.state = state;
    }

    /** Without a topic id, the ends might be those of an earlier topic, so there are none. */
    Map<Integer, LogEnd> readEnds(Uuid topicId) {
        storedContent = topicId.equals(Uuid.ZERO_UUID)
                ? EMPTY
                : Objects.requireNonNullElse(state.readValue(formatName(topicId), Content.class), EMPTY);
        return storedContent.endsByPartition();
    }

    void storeEnds(Uuid topicId, Map<Integer, LogEnd> endsByPartition) {
        Content content = new Content(endsByPartition);
        if (!topicId.equals(Uuid.ZERO_UUID) && !content.equals(storedContent)) {
            state.storeValue(formatName(topicId), content);
            storedContent = content;
        }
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
