package org.australis.connectors.kafka;

import java.util.Arrays;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the last fetched record of a partition. A broker that is restored from a copy uses its leader epochs again, so they do not.
 *
 * @param maxTimestamp the latest of all fetched records, in milliseconds. A record with a later one is none of them.
 */
record RecordFingerprint(long offset, long timestamp, int valueHash, long maxTimestamp) {
    /** Returns the fingerprint after the next {@code records}. */
    static @Nullable RecordFingerprint addRecords(
            @Nullable RecordFingerprint earlier, List<ConsumerRecord<byte[], byte[]>> records) {
        if (records.isEmpty()) {
            return earlier;
        }
        ConsumerRecord<byte[], byte[]> last = records.getLast();
        long maxTimestamp = records.stream()
                .mapToLong(ConsumerRecord::timestamp)
                .reduce(earlier == null ? Long.MIN_VALUE : earlier.maxTimestamp, Math::max);
        return new RecordFingerprint(last.offset(), last.timestamp(), Arrays.hashCode(last.value()), maxTimestamp);
    }

    boolean matchesRecord(ConsumerRecord<byte[], byte[]> record) {
        return record.timestamp() == timestamp && Arrays.hashCode(record.value()) == valueHash;
    }
}
