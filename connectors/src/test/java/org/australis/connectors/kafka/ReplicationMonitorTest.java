package org.australis.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A partition with two in-sync replicas, of which this machine has fetched no record. */
class ReplicationMonitorTest {
    private static final TopicPartition PARTITION = new TopicPartition("topic", 0);
    private static final List<Node> REPLICAS = List.of(new Node(1, "leader", 1), new Node(2, "follower", 1));
    private static final TopicDescription TOPIC = new TopicDescription(
            PARTITION.topic(), false, List.of(new TopicPartitionInfo(0, REPLICAS.getFirst(), REPLICAS, REPLICAS)));

    private final ReplicationMonitor monitor = new ReplicationMonitor(this::listOffsets);
    private long firstOffset;
    private long highWatermark;
    private long endOffset;

    @Test
    void anUnreplicatedRecordStallsAQuietPartition() throws InterruptedException {
        highWatermark = 5;
        endOffset = 5;
        assertThat(detectStall()).isFalse();

        endOffset = 6;

        assertThat(detectStall()).isTrue();
    }

    /** The leader lists the same offsets as for an empty log, so a fix needs another request. */
    @Test
    @ExpectedToFail(value = "N3282", withExceptions = AssertionError.class)
    void anUnreplicatedRecordStallsAnEmptyPartition() throws InterruptedException {
        endOffset = 1;

        assertThat(detectStall()).isTrue();
    }

    @Test
    void aPartitionWithoutRecordsIsNotStalled() throws InterruptedException {
        assertThat(detectStall()).isFalse();
        highWatermark = 5;
        endOffset = 5;
        assertThat(detectStall()).isFalse();

        firstOffset = 5;

        assertThat(detectStall()).isFalse();
    }

    /** Returns whether one of three successive probes reports a stall. */
    private boolean detectStall() throws InterruptedException {
        boolean isStalled = false;
        for (int index = 0; index < 3; index++) {
            isStalled |= monitor.hasStalledPartition(TOPIC, Map.of(PARTITION, highWatermark), Map.of(), () -> {});
        }
        return isStalled;
    }

    /** The last record has the maximum timestamp. */
    private Map<TopicPartition, Long> listOffsets(Set<TopicPartition> partitions, OffsetSpec spec) {
        long maxTimestampOffset = endOffset > highWatermark || endOffset == firstOffset ? -1 : endOffset - 1;
        return partitions.isEmpty()
                ? Map.of()
                : Map.of(PARTITION, spec instanceof OffsetSpec.MaxTimestampSpec ? maxTimestampOffset : firstOffset);
    }
}
