package org.australis.connectors.webhook;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.australis.client.AustralisClient;
import org.australis.client.json.EventJsonWriter;
import org.australis.client.lifecycle.AlertChange;
import org.australis.client.lifecycle.AlertOptions;
import org.australis.client.lifecycle.AlertSubscriber;
import org.australis.client.subscriber.RecordCursor;
import org.australis.core.AustralisException;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.australis.protocol.admin.AdminMethods.RecordLease;
import org.australis.runtime.Directories;

/** Posts the alert changes of a query in order, each at least once and always with the same idempotency key. */
public final class WebhookPublisher {
    private final AustralisClient client;
    private final Webhook webhook;
    private final Consumer<String> messages;

    public WebhookPublisher(AustralisClient client, Webhook webhook, Consumer<String> messages) {
        this.client = client;
        this.webhook = webhook;
        this.messages = messages;
    }

    /**
     * Waits until no other publisher uses the state file of {@code options}, and returns at the end of the output.
     * {@code queryListener} runs before each group of changes.
     */
    public void publishChanges(String query, AlertOptions options, Consumer<QueryDescription> queryListener)
            throws IOException, InterruptedException {
        Path stateFile = Objects.requireNonNull(options.stateFile()).toAbsolutePath();
        Directories.createPrivate(stateFile.resolveSibling(".").normalize());
        try (PublisherLock lock = new PublisherLock(stateFile)) {
            if (!lock.tryAcquire()) {
                messages.accept("another publisher uses " + stateFile + "; waiting to take over");
                leaseRecordUntilAcquired(query, lock);
                messages.accept("taking over");
            }
            try (AlertSubscriber subscriber = new AlertSubscriber(client, query, options, _ -> {})) {
                subscriber.setResumePositionListener(lock::writePosition);
                for (List<AlertChange> changes = subscriber.readChanges();
                        !changes.isEmpty();
                        changes = subscriber.readChanges()) {
                    queryListener.accept(subscriber.getQuery());
                    postChanges(subscriber, changes);
                }
            }
        }
    }

    /** A paused holder of {@code lock} renews no lease, and retention would trim the rows that it has yet to post. */
    private void leaseRecordUntilAcquired(String query, PublisherLock lock) throws IOException {
        long readerId = ThreadLocalRandom.current().nextLong();
        // A renewal can wait for an unreachable cluster, which must not delay the takeover.
        ScheduledExecutorService renewals =
                Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());
        try {
            var _ = renewals.scheduleWithFixedDelay(
                    () -> renewLease(query, readerId, lock), 0, RecordLease.RENEWAL_PERIOD_NANOS, TimeUnit.NANOSECONDS);
            lock.acquire();
        } finally {
            renewals.shutdown();
        }
    }

    private void renewLease(String query, long readerId, PublisherLock lock) {
        try {
            lock.readPosition().ifPresent(position -> client.leaseRecord(query, readerId, new RecordCursor(position)));
        } catch (AustralisException | IOException exception) {
            messages.accept("cannot lease the record of " + query + ": " + exception.getMessage());
        }
    }

    /** The sync comes first: after a power loss, a posted tentative alert could otherwise never be withdrawn. */
    private void postChanges(AlertSubscriber subscriber, List<AlertChange> changes) throws InterruptedException {
        subscriber.syncState();
        for (AlertChange change : changes) {
            String json = EventJsonWriter.formatChange(subscriber.getQuery(), change);
            webhook.postUntilAccepted(formatKey(subscriber.getAcknowledgedCount() + 1, json), json);
            subscriber.acknowledgeChanges(1);
        }
    }

    /** The number separates equal changes. The digest separates those that get one number after the loss of the state file. */
    private static String formatKey(long sequenceNumber, String json) {
        return sequenceNumber + "-" + UUID.nameUUIDFromBytes(json.getBytes(StandardCharsets.UTF_8));
    }
}
