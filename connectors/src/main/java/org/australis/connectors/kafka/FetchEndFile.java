package org.australis.connectors.kafka;

import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.Uuid;
import org.australis.connectors.ingest.RowFeed;
import org.australis.connectors.kafka.PartitionCheckpoint.LogEnd;

/** Keeps how far this machine has fetched each partition. A broker that loses records in a power loss loses the group's offsets with them. */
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

    private static String formatName(Uuid topicId) {
        return "fetch-ends-" + topicId + ".v1.json";
    }
}
