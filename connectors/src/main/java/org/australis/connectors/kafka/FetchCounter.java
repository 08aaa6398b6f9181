package org.australis.connectors.kafka;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Counts the fetched records of a partition, from the fetch that has its first unacknowledged offset on. */
final class FetchCounter {
    /** A run has fetched {@code recordCount} records before {@code offset}. */
    private record Sample(long offset, long recordCount) {}

    /** The ends of the fetches after {@link #first}. */
    private final Deque<Sample> samples = new ArrayDeque<>();

    private Sample first;

    FetchCounter(long startOffset) {
        first = new Sample(startOffset, 0);
    }

    /** Adds those {@code records} before {@code nextOffset} that no earlier fetch has had. */
    void addFetch(long nextOffset, List<ConsumerRecord<byte[], byte[]>> records) {
        Sample last = getLastSample();
        if (nextOffset > last.offset()) {
            long newCount = records.stream()
                    .filter(record -> record.offset() >= last.offset())
                    .count();
            samples.add(new Sample(nextOffset, last.recordCount() + newCount));
        }
    }

    void removePassed(long acknowledgedOffset) {
        while (!samples.isEmpty() && samples.getFirst().offset() <= acknowledgedOffset) {
            first = samples.removeFirst();
        }
    }

    PartitionCheckpoint.RecordCount getRecordCount() {
        return new PartitionCheckpoint.RecordCount(
                first.offset(), getLastSample().offset(), getLastSample().recordCount() - first.recordCount());
    }

    private Sample getLastSample() {
        return samples.isEmpty() ? first : samples.getLast();
    }
}
