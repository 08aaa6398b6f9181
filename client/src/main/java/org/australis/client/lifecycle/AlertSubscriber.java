package org.australis.client.lifecycle;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.australis.client.AustralisClient;
import org.australis.client.Subscriber;
import org.australis.client.subscriber.QueryDroppedException;
import org.australis.client.subscriber.QueryEvent;
import org.australis.client.subscriber.RecordCursor;
import org.australis.core.AustralisException;
import org.australis.core.schema.AlertTiming;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.jspecify.annotations.Nullable;

/**
 * A blocking reader of a query's alert changes, for one thread. A change is returned until it is acknowledged, also to
 * the next subscriber that opens the same state file. Closing the client ends the subscription from another thread.
 */
public final class AlertSubscriber implements AutoCloseable {
    private final AlertOptions options;
    private final Consumer<QueryEvent.Status> statusListener;
    private final AlertStore store;
    private final Subscriber subscriber;
    private LongConsumer resumePositionListener = _ -> {};

    /** Opens the state file and subscribes. {@code statusListener} runs inside {@link #readChanges}. */
    public AlertSubscriber(
            AustralisClient client, String query, AlertOptions options, Consumer<QueryEvent.Status> statusListener)
            throws IOException {
        this.options = options;
        this.statusListener = statusListener;
        store = new AlertStore(options);
        try {
            QueryDescription storedQuery = store.findQuery();
            if (storedQuery != null && (isComplete() || !storedQuery.name().equals(query))) {
                // No event would reveal a state file of another query before its content takes effect.
                store.bindQuery(client.describeQuery(query));
            }
            long firstId = storedQuery == null ? RecordCursor.ANY_QUERY : storedQuery.firstId();
            subscriber = client.subscribe(query, new RecordCursor(firstId, store.getStableFrontier(), options.until()));
            if (options.withdrawalDelayNanos() == null) {
                subscriber.enableWithdrawalEvents();
            }
            updateResumePosition();
        } catch (RuntimeException exception) {
            store.close();
            throw exception;
        }
    }

    /** Reports the time from which the state file needs the record: at once, and then inside {@link #readChanges}. */
    public void setResumePositionListener(LongConsumer listener) {
        resumePositionListener = listener;
        updateResumePosition();
    }

    /** Returns the query's description. It does not wait once a change has been returned. */
    public QueryDescription getQuery() {
        return Objects.requireNonNullElseGet(store.findQuery(), subscriber::getQuery);
    }

    /** Returns the unacknowledged changes in order, and waits if there are none. An empty list ends the subscription. */
    public List<AlertChange> readChanges() {
        List<AlertChange> changes = store.listPendingChanges();
        while (changes.isEmpty() && !isComplete() && waitForEvent()) {
            QueryEvent event = subscriber.next().clipAt(options.until());
            if (event instanceof QueryEvent.Status status) {
                statusListener.accept(status);
            } else if (event != null) {
                boolean isLast = event instanceof QueryEvent.Stable stable && stable.to() == options.until();
                store.bindQuery(subscriber.getQuery());
                AlertTiming timing = subscriber
                        .getAlertTiming()
                        .withOverrides(options.withdrawalDelayNanos(), options.idRetentionNanos());
                store.setIdRetention(timing.idRetentionNanos());
                store.applyEvent(event, isLast ? 0 : timing.withdrawalDelayNanos());
                updateResumePosition();
                changes = store.listPendingChanges();
            }
        }
        return store.listPendingChanges();
    }

    /**
     * Acknowledges the first {@code count} unacknowledged changes; this survives a crash of the process. Call it after
     * an action for at-least-once delivery. For at-most-once delivery, see {@link #beginAction}.
     */
    public void acknowledgeChanges(int count) {
        store.acknowledgeChanges(count);
    }

    /** Returns the number of acknowledged changes, including those of earlier subscribers with the same state file. */
    public long getAcknowledgedCount() {
        return store.getAcknowledgedCount();
    }

    /** Acknowledges the first unacknowledged change durably. Call it before an action that must not repeat, and {@link #endAction} after it. */
    public void beginAction() {
        store.beginAction();
    }

    public void endAction() {
        store.endAction();
    }

    /** Returns the change of a {@link #beginAction} without an {@link #endAction}, as after a crash. Call it before {@link #readChanges}. */
    public @Nullable AlertChange findUnfinishedAction() {
        return store.findUnfinishedAction();
    }

    /** Waits until the changes returned so far and their acknowledgements would survive a power loss. */
    public void syncState() {
        store.syncState();
    }

    @Override
    public void close() throws IOException {
        try (store) {
            subscriber.close();
        }
    }

    /** At the end of a dropped query's record, returns false if that withdraws alerts. The next call then throws. */
    private boolean waitForEvent() {
        try {
            return subscriber.hasNext();
        } catch (AustralisException error) {
            if (error.code() == AustralisException.Code.NOT_FOUND) {
                store.discardStart();
            } else if (error instanceof QueryDroppedException && store.findQuery() != null) {
                store.bindQuery(subscriber.getQuery());
                if (store.withdrawOpenAlerts()) {
                    return false;
                }
            }
            throw error;
        }
    }

    private void updateResumePosition() {
        if (options.stateFile() != null) {
            long position = store.advanceSyncedFrontier(System.nanoTime());
            subscriber.setResumePosition(position);
            resumePositionListener.accept(position);
        }
    }

    private boolean isComplete() {
        return store.getStableFrontier() >= options.until();
    }
}
