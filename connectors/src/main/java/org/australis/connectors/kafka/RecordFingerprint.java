package org.australis.connectors.kafka;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.Arrays;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Identifies a fetched record. A broker that is restored from a copy uses its leader epochs again, so they do not. */
@JsonIgnoreProperties("max_timestamp")
record RecordFingerprint(long offset, long timestamp, int valueHash) {
    static RecordFingerprint fromRecord(ConsumerRecord<byte[], byte[]> record) {
        return new RecordFingerprint(record.offset(), record.timestamp(), Arrays.hashCode(record.value()));
    }
}
