package org.australis.connectors.kafka;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;

/**
 * Detects records that wait beyond a high watermark, as they do for a follower that is cut off only from its leader. No request of a
 * client returns the end of a log, but a leader reports no offset for the maximum timestamp while that record is not replicated.
 */
final class ReplicationMonitor {
    /** See {@link TopicProbe#probeOffsets}. */
    interface OffsetProbe {
        Map<TopicPartition, Long> probeOffsets(Set<TopicPartition> partitions, OffsetSpec spec)
                throws InterruptedException;
    }

    private final OffsetProbe probe;
    private Map<TopicPartition, Long> previousWatermarks = Map.of();

    /** When an unreplicated record was first seen at the current high watermark. */
    private final Map<TopicPartition, Long> stallNanos = new HashMap<>();

    /** The greatest known offset of a record with a timestamp. A log has no maximum timestamp unless it still has such a record. */
    private final Map<TopicPartition, Long> timestampedOffsets = new HashMap<>();

    ReplicationMonitor(OffsetProbe probe) {
        this.probe = probe;
    }

    /** Returns whether a record has been beyond one of {@code watermarks} since the previous call. {@code answerListener} runs after each request. */
    boolean hasStalledPartition(
            TopicDescription topic,
            Map<TopicPartition, Long> watermarks,
            Map<TopicPartition, RecordFingerprint> lastRecords,
            Runnable answerListener)
            throws InterruptedException {
        Set<TopicPartition> partitions = new HashSet<>();
        for (TopicPartitionInfo info : topic.partitions()) {
            TopicPartition partition = new TopicPartition(topic.name(), info.partition());
            RecordFingerprint last = lastRecords.get(partition);
            if (last != null && last.timestamp() >= 0) {
                timestampedOffsets.merge(partition, last.offset(), Math::max);
            }
            if (info.isr().size() > 1 && Objects.equals(watermarks.get(partition), previousWatermarks.get(partition))) {
                partitions.add(partition);
            }
        }
        previousWatermarks = watermarks;
        Map<TopicPartition, Long> maxTimestampOffsets = probe.probeOffsets(partitions, OffsetSpec.maxTimestamp());
        answerListener.run();
        maxTimestampOffsets.forEach((partition, offset) -> {
            if (offset >= 0) {
                timestampedOffsets.merge(partition, offset, Math::max);
            }
        });
        partitions.retainAll(timestampedOffsets.keySet());
        partitions.removeIf(partition -> maxTimestampOffsets.getOrDefault(partition, 0L) >= 0);
        stallNanos.keySet().retainAll(partitions);
        long nowNanos = System.nanoTime();
        Set<TopicPartition> stalledPartitions = new HashSet<>();
        for (TopicPartition partition : partitions) {
            Long startNanos = stallNanos.putIfAbsent(partition, nowNanos);
            if (startNanos != null && nowNanos - startNanos < OutageTracker.MAX_RECONNECT_NANOS) {
                stalledPartitions.add(partition);
            }
        }
        Map<TopicPartition, Long> firstOffsets = probe.probeOffsets(stalledPartitions, OffsetSpec.earliestLocal());
        answerListener.run();
        return firstOffsets.entrySet().stream()
                .anyMatch(entry -> entry.getValue() <= Objects.requireNonNull(timestampedOffsets.get(entry.getKey())));
    }
}
