package org.australis.connectors.kafka;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.TimeoutException;

/** Detects records that wait beyond a high watermark, as they do for a follower that is cut off only from its leader. */
final class ReplicationMonitor {
    /** See {@link LogEndProbe#fetchLogEnds}. */
    private final BiFunction<TopicDescription, Map<TopicPartition, Integer>, Map<TopicPartition, Long>> logEndProbe;

    private Map<TopicPartition, ListOffsetsResultInfo> previousWatermarks = Map.of();
    private Set<TopicPartition> waitingPartitions = Set.of();

    ReplicationMonitor(
            BiFunction<TopicDescription, Map<TopicPartition, Integer>, Map<TopicPartition, Long>> logEndProbe) {
        this.logEndProbe = logEndProbe;
    }

    /** Returns whether a record has been beyond one of {@code watermarks} since the previous call, or a leader does not answer. */
    boolean hasStalledPartition(TopicDescription topic, Map<TopicPartition, ListOffsetsResultInfo> watermarks) {
        Map<TopicPartition, Integer> leaderEpochs = new HashMap<>();
        for (TopicPartitionInfo info : topic.partitions()) {
            TopicPartition partition = new TopicPartition(topic.name(), info.partition());
            ListOffsetsResultInfo watermark = watermarks.get(partition);
            ListOffsetsResultInfo previous = previousWatermarks.get(partition);
            if (info.replicas().size() > 1
                    && watermark != null
                    && (previous == null || previous.offset() == watermark.offset())) {
                watermark.leaderEpoch().ifPresent(epoch -> leaderEpochs.put(partition, epoch));
            }
        }
        previousWatermarks = watermarks;
        Set<TopicPartition> earlierPartitions = waitingPartitions;
        waitingPartitions = Set.of();
        try {
            Map<TopicPartition, Long> logEnds = logEndProbe.apply(topic, leaderEpochs);
            waitingPartitions = watermarks.entrySet().stream()
                    .filter(entry -> logEnds.getOrDefault(entry.getKey(), 0L)
                            > entry.getValue().offset())
                    .map(Map.Entry::getKey)
                    .collect(Collectors.toSet());
        } catch (TimeoutException _) {
            return true;
        }
        return waitingPartitions.stream().anyMatch(earlierPartitions::contains);
    }

    /** Returns the partitions that had a record beyond an unchanged high watermark in the last {@link #hasStalledPartition}. */
    Set<TopicPartition> getWaitingPartitions() {
        return waitingPartitions;
    }
}
