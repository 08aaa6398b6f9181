package org.australis.connectors.kafka;

import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.Uuid;
import org.australis.connectors.ingest.RowFeed;
import org.australis.connectors.kafka.PartitionCheckpoint.LogEnd;

/** Keeps what this machine has seen of a topic, since the group's offsets can expire, be lost with the records, or be unreachable. */
final class TopicEvidence {
    private record Content(Map<Integer, LogEnd> endsByPartition) {}

    private static final Content EMPTY = new Content(Map.of());

    private final RowFeed.LocalState state;
    private Content storedContent = EMPTY;
    private boolean hasStoredOutage;

    TopicEvidence(RowFeed.LocalState state) {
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

    /** Returns whether the last run has ended during an outage of Kafka, or the wait after one. */
    boolean readOutage(Uuid topicId) {
        hasStoredOutage = Objects.requireNonNullElse(state.readValue(formatOutageName(topicId), Boolean.class), false);
        return hasStoredOutage;
    }

    void storeOutage(Uuid topicId, boolean hasOutage) {
        if (hasOutage != hasStoredOutage) {
            state.storeValue(formatOutageName(topicId), hasOutage);
            hasStoredOutage = hasOutage;
        }
    }

    private static String formatOutageName(Uuid topicId) {
        return "outage-" + topicId + ".v1.json";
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
