package org.australis.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A partition with two replicas. */
class ReplicationMonitorTest {
    private static final TopicPartition PARTITION = new TopicPartition("topic", 0);
    private static final List<Node> REPLICAS = List.of(new Node(1, "leader", 1), new Node(2, "follower", 1));

    private final List<LeaderConsumer> consumers = new ArrayList<>();
    private final LogEndProbe probe = new LogEndProbe(_ -> createConsumer());
    private final ReplicationMonitor monitor = new ReplicationMonitor(probe::fetchLogEnds);
    private List<Node> inSyncReplicas = REPLICAS;
    private long highWatermark;
    private long endOffset;
    private int leaderEpoch = 3;
    private boolean validatesSeeks = true;
    private boolean isLeaderPaused;
    private Duration blockedDuration = Duration.ZERO;

    @AfterEach
    void closeProbe() {
        probe.close();
        assertThat(consumers).allMatch(MockConsumer::closed);
    }

    @Test
    void anUnreplicatedRecordStallsAQuietPartition() {
        highWatermark = 5;
        endOffset = 5;
        assertThat(detectStall()).isFalse();

        endOffset = 6;

        assertThat(detectStall()).isTrue();
    }

    @Test
    void anUnreplicatedRecordStallsAnEmptyPartition() {
        endOffset = 1;

        assertThat(detectStall()).isTrue();
    }

    /** The high watermark stands still below {@code min.insync.replicas}. */
    @Test
    void anUnreplicatedRecordStallsAPartitionWithOneInSyncReplica() {
        inSyncReplicas = REPLICAS.subList(0, 1);
        endOffset = 1;

        assertThat(detectStall()).isTrue();
    }

    @Test
    void aPartitionWithoutUnreplicatedRecordsIsNotStalled() {
        assertThat(detectStall()).isFalse();
        highWatermark = 5;
        endOffset = 5;
        assertThat(detectStall()).isFalse();
        assertThat(monitor.getWaitingPartitions()).isEmpty();
    }

    @Test
    void aRecordThatIsReplicatedByTheNextProbeOnlyWaits() {
        assertThat(detectStall()).isFalse();
        endOffset = 1;
        assertThat(probePartition()).isFalse();
        assertThat(monitor.getWaitingPartitions()).containsExactly(PARTITION);

        highWatermark = 1;
        endOffset = 2;

        assertThat(probePartition()).isFalse();
        assertThat(monitor.getWaitingPartitions()).isEmpty();
    }

    @Test
    void aBrokerThatValidatesNoSeekStallsNothing() {
        validatesSeeks = false;

        assertThat(detectStall()).isFalse();
        assertThat(monitor.getWaitingPartitions()).isEmpty();
    }

    @Test
    void aRestoreToAnEarlierEpochStallsOneProbe() {
        assertThat(detectStall()).isFalse();

        leaderEpoch--;

        assertThat(probePartition()).isTrue();
        assertThat(detectStall()).isFalse();
        assertThat(consumers).hasSize(2);
    }

    @Test
    void aPausedLeaderBlocksANewConsumerForAtMostTenSeconds() {
        isLeaderPaused = true;
        assertThat(probePartition()).isTrue();
        assertThat(blockedDuration).isPositive().isLessThanOrEqualTo(Duration.ofSeconds(10));

        isLeaderPaused = false;

        assertThat(detectStall()).isFalse();
    }

    /** Returns whether one of three successive probes reports a stall. */
    private boolean detectStall() {
        boolean isStalled = false;
        for (int index = 0; index < 3; index++) {
            isStalled |= probePartition();
        }
        return isStalled;
    }

    private boolean probePartition() {
        TopicPartitionInfo info = new TopicPartitionInfo(0, REPLICAS.getFirst(), REPLICAS, inSyncReplicas);
        return monitor.hasStalledPartition(
                new TopicDescription(PARTITION.topic(), false, List.of(info)),
                Map.of(PARTITION, new ListOffsetsResultInfo(highWatermark, -1, Optional.of(leaderEpoch))));
    }

    private Consumer<byte[], byte[]> createConsumer() {
        consumers.add(new LeaderConsumer());
        return consumers.getLast();
    }

    /** Validates a seek as a consumer with a reset policy does. */
    private final class LeaderConsumer extends MockConsumer<byte[], byte[]> {
        private int latestEpoch;

        LeaderConsumer() {
            super("latest");
            updateBeginningOffsets(Map.of(PARTITION, 0L));
        }

        /** Uses the {@code default.api.timeout.ms} of {@link KafkaSettings}. */
        @Override
        public synchronized Map<TopicPartition, Long> beginningOffsets(Collection<TopicPartition> partitions) {
            return beginningOffsets(partitions, Duration.ofSeconds(30));
        }

        @Override
        public Map<TopicPartition, Long> beginningOffsets(Collection<TopicPartition> partitions, Duration timeout) {
            if (isLeaderPaused) {
                blockedDuration = blockedDuration.plus(timeout);
                throw new TimeoutException("no beginning offsets within " + timeout);
            }
            return super.beginningOffsets(partitions);
        }

        @Override
        public void seek(TopicPartition partition, OffsetAndMetadata position) {
            latestEpoch = Math.max(latestEpoch, position.leaderEpoch().orElseThrow());
            seek(partition, validatesSeeks ? Math.min(position.offset(), endOffset) : position.offset());
        }

        @Override
        public synchronized long position(TopicPartition partition) {
            if (latestEpoch > leaderEpoch) {
                throw new TimeoutException("no leader of epoch " + latestEpoch + " is known");
            }
            return super.position(partition);
        }
    }
}
