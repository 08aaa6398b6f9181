package org.australis.connectors.kafka;

import java.util.Objects;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * What is published, and where.
 *
 * @param declaredFrom the first result time, unless an earlier run has published some; null for the start of the record
 * @param publishesChanges whether the records are changes of alerts, and not stable rows
 * @param withdrawalDelayNanos see {@code AlertOptions}
 * @param idRetentionNanos see {@code AlertOptions}
 * @param transactionalId identifies this output across runs
 */
public record KafkaOutput(
        KafkaSettings settings,
        String query,
        @Nullable Long declaredFrom,
        boolean publishesChanges,
        @Nullable Long withdrawalDelayNanos,
        @Nullable Long idRetentionNanos,
        String topic,
        String stateTopic,
        String transactionalId) {
    long from() {
        return Objects.requireNonNullElse(declaredFrom, Timestamps.BEGINNING);
    }
}
