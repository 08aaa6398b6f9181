package org.australis.connectors.kafka;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.FinalizedVersionRange;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.jspecify.annotations.Nullable;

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
            TransactionDescription current = describeTransaction(admin, output);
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
                if (entry.getValue().currentTransactionStartOffset().isPresent()) {
                    abortTransaction(admin, entry.getKey(), entry.getValue());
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

    /**
     * Aborts the uncommitted transactions of {@code output} whose marker only an output partition lacks, since the next commit there
     * would make their records visible. Call it once the state is readable, and before any transaction begins.
     *
     * @param committedOffsets the offset of the last committed record by partition, or null if the stored state has none
     * @return the entries of {@code committedOffsets} whose transaction is open although it committed. The next commit there ends it.
     */
    static Map<Integer, Long> abortUncommittedOutput(
            KafkaOutput output,
            List<TopicPartition> outputPartitions,
            @Nullable Map<Integer, Long> committedOffsets,
            Consumer<String> messages)
            throws InterruptedException {
        Map<Integer, Long> openOffsets = new HashMap<>();
        try (Admin admin = output.settings().createAdmin()) {
            Map<TopicPartition, Long> stableEnds =
                    fetchEndOffsets(admin, outputPartitions, IsolationLevel.READ_COMMITTED);
            Map<TopicPartition, Long> ends = fetchEndOffsets(admin, outputPartitions, IsolationLevel.READ_UNCOMMITTED);
            // Describing producers needs a further permission, so it is left for a topic with an open transaction.
            if (stableEnds.equals(ends)) {
                return openOffsets;
            }
            long producerId = describeTransaction(admin, output).producerId();
            for (Map.Entry<TopicPartition, ProducerState> entry :
                    fetchProducerStates(admin, outputPartitions, producerId).entrySet()) {
                TopicPartition partition = entry.getKey();
                OptionalLong start = entry.getValue().currentTransactionStartOffset();
                if (start.isEmpty()) {
                    continue;
                }
                String description = partition + " has a hanging transaction at offset " + start.getAsLong();
                Long committedOffset =
                        committedOffsets == null ? null : committedOffsets.getOrDefault(partition.partition(), -1L);
                if (committedOffset != null && committedOffset < start.getAsLong()) {
                    abortTransaction(admin, partition, entry.getValue());
                    messages.accept(description + ", which had not committed; aborted it");
                } else if (committedOffset != null && Objects.equals(ends.get(partition), committedOffset + 1)) {
                    openOffsets.put(partition.partition(), committedOffset);
                    messages.accept(
                            description + ", which has committed; consumers get it with that partition's next record");
                } else {
                    throw new KafkaException(
                            description + ", whose records may be committed and are then not published again."
                                    + " Copy them with isolation.level=read_uncommitted, and abort it with kafka-transactions.sh");
                }
            }
            return openOffsets;
        } catch (ExecutionException exception) {
            if (exception.getCause() instanceof UnsupportedVersionException) {
                return openOffsets;
            }
            throw new KafkaException(
                    "cannot check the open transactions of topic '" + output.topic() + "'", exception.getCause());
        }
    }

    private static TransactionDescription describeTransaction(Admin admin, KafkaOutput output)
            throws ExecutionException, InterruptedException {
        return admin.describeTransactions(List.of(output.transactionalId()))
                .description(output.transactionalId())
                .get();
    }

    private static void abortTransaction(Admin admin, TopicPartition partition, ProducerState state)
            throws ExecutionException, InterruptedException {
        admin.abortTransaction(new AbortTransactionSpec(
                        partition,
                        state.producerId(),
                        (short) state.producerEpoch(),
                        state.coordinatorEpoch().orElse(0)))
                .all()
                .get();
    }

    private static Map<TopicPartition, Long> fetchEndOffsets(
            Admin admin, List<TopicPartition> partitions, IsolationLevel isolationLevel)
            throws ExecutionException, InterruptedException {
        Map<TopicPartition, OffsetSpec> request =
                partitions.stream().collect(Collectors.toMap(partition -> partition, _ -> OffsetSpec.latest()));
        return admin.listOffsets(request, new ListOffsetsOptions(isolationLevel)).all().get().entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().offset()));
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
