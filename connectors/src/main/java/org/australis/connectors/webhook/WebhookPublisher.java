package org.australis.connectors.webhook;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import org.australis.client.AustralisClient;
import org.australis.client.json.EventJsonWriter;
import org.australis.client.lifecycle.AlertChange;
import org.australis.client.lifecycle.AlertOptions;
import org.australis.client.lifecycle.AlertSubscriber;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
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
        try (FileChannel lock = FileChannel.open(
                Path.of(stateFile + ".publisher-lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            if (lock.tryLock() == null) {
                messages.accept("another publisher uses " + stateFile + "; waiting to take over");
                lock.lock();
                messages.accept("taking over");
            }
            try (AlertSubscriber subscriber = new AlertSubscriber(client, query, options, _ -> {})) {
                for (List<AlertChange> changes = subscriber.readChanges();
                        !changes.isEmpty();
                        changes = subscriber.readChanges()) {
                    queryListener.accept(subscriber.getQuery());
                    postChanges(subscriber, changes);
                }
            }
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
