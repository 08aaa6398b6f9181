package org.australis.connectors.kafka;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.australis.client.AustralisClient;
import org.australis.client.Subscriber;
import org.australis.client.subscriber.QueryDroppedException;
import org.australis.client.subscriber.QueryEvent;
import org.australis.client.subscriber.RecordCursor;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.jspecify.annotations.Nullable;

/** Publishes a query's output exactly once: each transaction has some records, and the state from which to resume after them. */
public final class KafkaPublisher {
    private static final long MAX_TRANSACTION_NANOS = 200 * Timestamps.MILLISECOND;

    /** Without records, the state is stored this often, so that it stays within the query's retention. */
    private static final long IDLE_COMMIT_INTERVAL_NANOS = 10 * Timestamps.SECOND;

    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    /** The Kafka clients of one attempt. */
    private record Connection(TransactionWriter writer, HangingTransactions transactions) {}

    private final AustralisClient client;
    private final KafkaOutput output;
    private final Consumer<String> messages;
    private final StateTopic stateTopic;
    private final TakeoverDetector takeoverDetector;
    private final long queryId;
    private boolean hasConnected;

    /** Whether the coordinator knew the transactional id before this run, or this run has committed a transaction. */
    private boolean hasUsedId;

    /** Whether this run has had a record, or has advanced its position. */
    private boolean hasAdvanced;
    /** When the open transaction began, or null. */
    private @Nullable Long transactionNanos;

    private long committedRecordCount;

    /** It stays open during an outage of Kafka, since its lease holds the record from the committed position on. */
    private @Nullable Subscriber latestSubscriber;

    public KafkaPublisher(AustralisClient client, KafkaOutput output, Consumer<String> messages) {
        this.client = client;
        this.output = output;
        takeoverDetector =
                new TakeoverDetector(output.transactionalId(), output.settings().getTransactionTimeoutMillis());
        queryId = client.describeQuery(output.query()).firstId();
        this.messages = line -> messages.accept(output.query() + ": " + line);
        stateTopic = new StateTopic(output, queryId, this.messages);
    }

    /** Returns when the query's output has ended. After an outage of Kafka it recovers as it would after a crash. */
    public void publishOutput() throws InterruptedException {
        try {
            publishWithRetries();
        } finally {
            replaceSubscriber(null);
        }
    }

    private void publishWithRetries() throws InterruptedException {
        while (true) {
            try (HangingTransactions transactions = new HangingTransactions(output)) {
                publishUntilEnd(transactions);
                messages.accept("the output has ended; published " + committedRecordCount + " records");
                return;
            } catch (KafkaException exception) {
                if (!hasConnected
                        || !(isTransient(exception)
                                || isTransactionExpired()
                                || takeoverDetector.tryRestoreTimeout()
                                || hasLostEpochs())) {
                    throw exception;
                }
                messages.accept("Kafka: " + exception.getMessage() + "; retrying");
                raiseExceededTimeout();
            } finally {
                transactionNanos = null;
            }
            Thread.sleep(RETRY_DELAY);
        }
    }

    private void raiseExceededTimeout() {
        int timeoutMillis = takeoverDetector.getTimeoutMillis();
        if (transactionNanos != null
                && System.nanoTime() - transactionNanos >= timeoutMillis * Timestamps.MILLISECOND) {
            takeoverDetector.raiseTimeout();
            messages.accept("the transaction has exceeded its timeout of " + timeoutMillis
                    + " ms; raising that, if the broker's transaction.max.timeout.ms permits it");
        }
    }

    private void publishUntilEnd(HangingTransactions transactions) throws InterruptedException {
        TransactionRepairer repairer = new TransactionRepairer(output, stateTopic, transactions, messages);
        TransactionDescription last = transactions.findLastTransaction();
        hasUsedId |= last != null && !hasConnected;
        repairer.requireStateOfEarlierOutput(hasUsedId);
        if (last != null) {
            takeoverDetector.requireNoSuccessor(last.transactionTimeoutMs());
            if (last.state() == TransactionState.COMPLETE_COMMIT) {
                hasConnected = true;
                repairer.repairLastCommit();
            }
            skipLostEpochs(transactions);
        }
        try (TransactionWriter writer = new TransactionWriter(
                output.settings(), output.transactionalId(), takeoverDetector.getTimeoutMillis())) {
            hasConnected = true;
            takeoverDetector.recordOwnership();
            Connection connection = new Connection(writer, transactions);
            List<byte[]> state = repairer.loadRepairedState();
            writer.adoptRanges(repairer.fetchStoredRanges());
            EventEncoder encoder = createEncoder(state);
            // An earlier --from corrects the stored one while nothing is published. A later one would skip rows.
            if (state.isEmpty()
                    || (stateTopic.isInitial()
                            && output.from() != Timestamps.BEGINNING
                            && output.from() < encoder.getResumeTime())) {
                publishFromStart(connection, state.isEmpty() ? new byte[0] : state.getFirst());
            } else {
                publishUntilDrop(connection, encoder);
            }
            transactions.waitForMarkers(writer.getLastRanges());
        }
    }

    /** Each new producer raises the coordinator's epoch by one. */
    private void skipLostEpochs(HangingTransactions transactions) throws InterruptedException {
        int lostCount = transactions.countLostEpochs();
        if (lostCount > 0) {
            hasConnected = true;
            messages.accept("the coordinator has lost " + lostCount + " epochs of transactional id '"
                    + output.transactionalId() + "'; skipping them");
        }
        for (int index = 0; index < lostCount; index++) {
            new TransactionWriter(output.settings(), output.transactionalId(), takeoverDetector.getTimeoutMillis())
                    .close();
            takeoverDetector.recordOwnership();
            TransactionDescription current = transactions.findLastTransaction();
            if (current != null) {
                takeoverDetector.requireNoSuccessor(current.transactionTimeoutMs());
            }
        }
    }

    private boolean hasLostEpochs() throws InterruptedException {
        try (HangingTransactions transactions = new HangingTransactions(output)) {
            return transactions.countLostEpochs() > 0;
        } catch (KafkaException exception) {
            return isTransient(exception);
        }
    }

    private EventEncoder createEncoder(List<byte[]> state) {
        return output.publishesChanges()
                ? new AlertEncoder(output.from(), state)
                : new StableRowEncoder(output.from(), state);
    }

    /** Stores {@code --from}, and restores {@code previousState} if the record does not reach back to it. */
    private void publishFromStart(Connection connection, byte[] previousState) throws InterruptedException {
        EventEncoder encoder = createEncoder(List.of());
        commitRecords(connection, List.of(), encoder.saveState(), true);
        try {
            publishUntilDrop(connection, encoder);
        } catch (AustralisException exception) {
            if (exception.code() == AustralisException.Code.NOT_FOUND && !hasAdvanced) {
                commitRecords(connection, List.of(), new EventEncoder.StateEntry(0, previousState), true);
            }
            throw exception;
        }
    }

    /** A drop ends the output. After a purge, the last rows may be unpublished, and describing the query fails too. */
    private void publishUntilDrop(Connection connection, EventEncoder encoder) throws InterruptedException {
        try {
            publishEvents(connection, encoder);
        } catch (QueryDroppedException exception) {
            QueryDescription query = client.describeQuery(output.query());
            if (query.firstId() != stateTopic.getFirstId()) {
                throw exception;
            }
            List<EventEncoder.Message> records = encoder.encodeDrop(query);
            if (!records.isEmpty()) {
                commitRecords(connection, records, encoder.saveState(), false);
            }
            if (!exception.isRecordComplete()) {
                throw exception;
            }
        }
    }

    /** A transaction ends before each wait for an event, since consumers cannot read past an open one. */
    private void publishEvents(Connection connection, EventEncoder encoder) throws InterruptedException {
        if (encoder.getResumeTime() == Timestamps.END && queryId <= stateTopic.getFirstId()) {
            return;
        }
        messages.accept(
                "publishing from " + Timestamps.format(encoder.getResumeTime()) + " to topic '" + output.topic() + "'");
        long startTime = encoder.getResumeTime();
        Subscriber subscriber =
                client.subscribe(output.query(), new RecordCursor(stateTopic.getFirstId(), startTime, Timestamps.END));
        subscriber.setResumePosition(startTime);
        if (output.publishesChanges() && output.withdrawalDelayNanos() == null) {
            subscriber.enableWithdrawalEvents();
        }
        replaceSubscriber(subscriber);
        long commitNanos = System.nanoTime();
        while (subscriber.hasNext()) {
            List<EventEncoder.Message> records = encodeQueuedEvents(subscriber, encoder);
            hasAdvanced |= !records.isEmpty() || encoder.getResumeTime() > startTime;
            if (!records.isEmpty()
                    || encoder.getResumeTime() == Timestamps.END
                    || (hasAdvanced && System.nanoTime() - commitNanos >= IDLE_COMMIT_INTERVAL_NANOS)) {
                commitRecords(connection, records, encoder.saveState(), false);
                subscriber.setResumePosition(encoder.getResumeTime());
                commitNanos = System.nanoTime();
            }
        }
    }

    private void replaceSubscriber(@Nullable Subscriber subscriber) {
        if (latestSubscriber != null) {
            latestSubscriber.close();
        }
        latestSubscriber = subscriber;
    }

    private List<EventEncoder.Message> encodeQueuedEvents(Subscriber subscriber, EventEncoder encoder) {
        List<EventEncoder.Message> records = new ArrayList<>();
        long startNanos = System.nanoTime();
        do {
            QueryEvent event = subscriber.next();
            if (!(event instanceof QueryEvent.Status)) {
                encoder.setAlertTiming(subscriber
                        .getAlertTiming()
                        .withOverrides(output.withdrawalDelayNanos(), output.idRetentionNanos()));
                records.addAll(encoder.encodeEvent(subscriber.getQuery(), event));
            }
        } while (subscriber.hasQueuedEvent() && System.nanoTime() - startNanos < MAX_TRANSACTION_NANOS);
        return records;
    }

    private void commitRecords(
            Connection connection, List<EventEncoder.Message> records, EventEncoder.StateEntry state, boolean isInitial)
            throws InterruptedException {
        TransactionWriter writer = connection.writer();
        // Where the previous transaction lacks its marker, an abort of this one would cover both.
        connection.transactions().waitForMarkers(writer.getLastRanges());
        List<OffsetRange> previousRanges = writer.getLastRanges().entrySet().stream()
                .filter(entry -> entry.getKey().topic().equals(output.topic()))
                .flatMap(entry -> entry.getValue().stream())
                .toList();
        transactionNanos = System.nanoTime();
        writer.beginTransaction();
        List<OffsetRange> ranges = writer.sendRecords(records.stream()
                .map(message -> new ProducerRecord<>(
                        output.topic(), message.key().getBytes(StandardCharsets.UTF_8), message.value()))
                .toList());
        writer.sendRecords(stateTopic.encodeEntry(stateTopic.divideEntry(state, isInitial).stream()
                .map(part -> part.withRanges(ranges, previousRanges))
                .toList()));
        writer.commitTransaction();
        hasUsedId = true;
        transactionNanos = null;
        committedRecordCount += records.size();
    }

    /**
     * Returns whether Kafka has aborted the open transaction at its timeout, and no other publisher has taken over. The
     * producer's error does not tell, since both raise its epoch.
     */
    private boolean isTransactionExpired() throws InterruptedException {
        if (transactionNanos == null) {
            return false;
        }
        long ageMillis = (System.nanoTime() - transactionNanos) / Timestamps.MILLISECOND;
        try (Admin admin = output.settings().createAdmin()) {
            TransactionDescription transaction = admin.describeTransactions(List.of(output.transactionalId()))
                    .description(output.transactionalId())
                    .get();
            return ageMillis >= transaction.transactionTimeoutMs()
                    && (transaction.state() == TransactionState.PREPARE_ABORT
                            || transaction.state() == TransactionState.COMPLETE_ABORT);
        } catch (ExecutionException | KafkaException exception) {
            return isTransient(exception);
        }
    }

    /**
     * Being fenced is not transient: two publishers that retried would fence each other forever. Once the settings have
     * worked, a {@code ConfigException} means that no broker's name resolves.
     */
    private static boolean isTransient(Throwable error) {
        return error instanceof RetriableException
                || error instanceof TopicExistsException
                || error instanceof ConfigException
                || (error.getCause() != null && isTransient(error.getCause()));
    }
}
