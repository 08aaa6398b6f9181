package org.australis.connectors.kafka;

import org.jspecify.annotations.Nullable;

/**
 * What is published, and where.
 *
 * @param from the first result time, unless an earlier run has published some
 * @param publishesChanges whether the records are changes of alerts, and not stable rows
 * @param withdrawalDelayNanos see {@code AlertOptions}
 * @param idRetentionNanos see {@code AlertOptions}
 * @param transactionalId identifies this output across runs
 */
public record KafkaOutput(
        KafkaSettings settings,
        String query,
        long from,
        boolean publishesChanges,
        @Nullable Long withdrawalDelayNanos,
        @Nullable Long idRetentionNanos,
        String topic,
        String stateTopic,
        String transactionalId) {}
