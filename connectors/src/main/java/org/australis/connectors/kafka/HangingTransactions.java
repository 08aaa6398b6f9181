package org.australis.connectors.kafka;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.FinalizedVersionRange;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnsupportedVersionException;

/**
 * Ends a transaction that its coordinator has completed without writing the markers, as after a broker's pause and crash. No
 * consumer could ever read past it. An abort is correct whatever the outcome was, provided that no partition has the marker: the
 * records and the state then vanish together.
 */
final class HangingTransactions {
    /** From this version on, each marker raises the producer's epoch in its partition. */
    private static final int MIN_TRANSACTION_VERSION = 2;

    private HangingTransactions() {}

    /** Returns whether it has aborted an earlier transaction of {@code output} that is open in {@code statePartition}. */
    static boolean tryAbortTransaction(
            KafkaOutput output, TopicPartition statePartition, List<TopicPartition> outputPartitions)
            throws InterruptedException {
        try (Admin admin = output.settings().createAdmin()) {
            TransactionDescription current = admin.describeTransactions(List.of(output.transactionalId()))
                    .description(output.transactionalId())
                    .get();
            ProducerState hanging = fetchProducerStates(admin, List.of(statePartition), current.producerId())
                    .get(statePartition);
            if (current.state() != TransactionState.EMPTY
                    || hanging == null
                    || hanging.currentTransactionStartOffset().isEmpty()
                    || hanging.producerEpoch() >= current.producerEpoch()) {
                return false;
            }
            Map<TopicPartition, ProducerState> states =
                    fetchProducerStates(admin, outputPartitions, current.producerId());
            FinalizedVersionRange version = admin.describeFeatures()
                    .featureMetadata()
                    .get()
                    .finalizedFeatures()
                    .get("transaction.version");
            if (version == null
                    || version.maxVersionLevel() < MIN_TRANSACTION_VERSION
                    || states.values().stream().anyMatch(state -> mayHaveOtherOutcome(state, hanging))) {
                throw new KafkaException(statePartition + " has a hanging transaction at offset "
                        + hanging.currentTransactionStartOffset().getAsLong()
                        + ". Abort it with kafka-transactions.sh. Its records in topic '" + output.topic()
                        + "' may be committed, and would then be published again");
            }
            // The state is last, so that an interrupted abort is continued.
            states.put(statePartition, hanging);
            for (Map.Entry<TopicPartition, ProducerState> entry : states.entrySet()) {
                ProducerState state = entry.getValue();
                if (state.currentTransactionStartOffset().isPresent()) {
                    admin.abortTransaction(new AbortTransactionSpec(
                                    entry.getKey(),
                                    state.producerId(),
                                    (short) state.producerEpoch(),
                                    state.coordinatorEpoch().orElse(0)))
                            .all()
                            .get();
                }
            }
            return true;
        } catch (ExecutionException exception) {
            if (exception.getCause() instanceof UnsupportedVersionException) {
                return false;
            }
            throw new KafkaException("cannot end an open transaction in " + statePartition, exception.getCause());
        }
    }

    /** Returns whether an output partition has the marker, or is open for an earlier transaction whose state is complete. */
    private static boolean mayHaveOtherOutcome(ProducerState state, ProducerState hanging) {
        return state.currentTransactionStartOffset().isPresent()
                ? state.producerEpoch() != hanging.producerEpoch()
                : state.producerEpoch() > hanging.producerEpoch();
    }

    private static Map<TopicPartition, ProducerState> fetchProducerStates(
            Admin admin, List<TopicPartition> partitions, long producerId)
            throws ExecutionException, InterruptedException {
        Map<TopicPartition, ProducerState> states = new LinkedHashMap<>();
        admin.describeProducers(partitions)
                .all()
                .get()
                .forEach((partition, producers) -> producers.activeProducers().stream()
                        .filter(state -> state.producerId() == producerId)
                        .forEach(state -> states.put(partition, state)));
        return states;
    }
}
