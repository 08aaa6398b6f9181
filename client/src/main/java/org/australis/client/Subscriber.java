package org.australis.client;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.australis.client.subscriber.QueryEvent;
import org.australis.client.subscriber.QueryListener;
import org.australis.client.subscriber.RecordCursor;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowOrder;
import org.australis.core.schema.AlertTiming;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.australis.transport.Endpoint;
import org.australis.transport.SubscriberMemory;
import org.jspecify.annotations.Nullable;

/**
 * A blocking iterator of a query's events. It ends after the stable event that ends the query, or when it is closed. A
 * subscription that fails throws {@link AustralisException} after the events before the failure. Any thread may close it.
 */
public final class Subscriber implements Iterator<QueryEvent>, AutoCloseable {
    private static final long EVENT_OVERHEAD_BYTES = 1024;

    /** The reading thread sorts larger events, since the event loop can be that of a node. */
    private static final int MAX_SORTED_ROW_COUNT = 8_192;

    /** {@code withdrawalDelayNanos} replaces that of the query for this event, unless it is null. */
    private record QueuedEvent(
            QueryEvent event,
            long latestVersionId,
            @Nullable Long withdrawalDelayNanos) {}

    private final ClientLoop loop;
    private final Subscription subscription;
    private final Object monitor = new Object();
    private final ArrayDeque<QueuedEvent> events = new ArrayDeque<>();
    private final SubscriberMemory memory;
    private long queuedBytes;

    /** The size of the event that the caller is processing. */
    private long currentEventBytes;

    /** The end of the last stable event that {@link #next} has returned. */
    private long returnedPosition;

    private long processedPosition;
    private @Nullable Long resumePosition;
    private long latestVersionId;
    private long returnedVersionId;
    private long heldBytes;
    private boolean isClosedByCaller;
    private @Nullable QueryDescription query;
    private AlertTiming alertTiming = AlertTiming.UNBOUNDED;
    private boolean needsWithdrawalDelay;
    private @Nullable Long returnedWithdrawalDelayNanos;
    private @Nullable AustralisException failure;
    private boolean paused;
    private boolean isResumable = true;
    private boolean ended;

    Subscriber(ClientLoop loop, SubscriberMemory memory, Consumer<Object> closeListener) {
        this.memory = memory;
        this.loop = loop;
        subscription = new Subscription(loop.process(), memory, _ -> closeListener.accept(this));
    }

    /** Waits until a node has described the query. It does not wait once an event with a span has been returned. */
    public QueryDescription getQuery() {
        synchronized (monitor) {
            loop.waitUntil(monitor, () -> query != null || ended);
            if (query != null) {
                return query;
            }
            throw failure != null
                    ? ClientLoop.copyError(failure)
                    : new AustralisException(AustralisException.Code.UNAVAILABLE, "the subscriber is closed");
        }
    }

    /** Returns the timing that holds for the events so far. Unlike that of {@link #getQuery}, it follows replacements. */
    public AlertTiming getAlertTiming() {
        synchronized (monitor) {
            return alertTiming.withOverrides(returnedWithdrawalDelayNanos, null);
        }
    }

    /**
     * For a query with an unbounded withdrawal delay, adds a stable event with an empty span when sessions have ended. For that
     * event, {@link #getAlertTiming} has a bounded delay.
     */
    public void enableWithdrawalEvents() {
        synchronized (monitor) {
            needsWithdrawalDelay = true;
        }
    }

    /** Returns the id of the query's latest version that the last event of {@link #next} reflects. */
    public long getVersionId() {
        synchronized (monitor) {
            return returnedVersionId;
        }
    }

    /** Returns whether {@link #next} would return an event without waiting. */
    public boolean hasQueuedEvent() {
        synchronized (monitor) {
            return !events.isEmpty();
        }
    }

    /** Returns whether {@link #next} would sort a large event, which can take seconds. */
    public boolean needsSorting() {
        synchronized (monitor) {
            return !events.isEmpty() && isUnsorted(events.getFirst().event());
        }
    }

    @Override
    public boolean hasNext() {
        synchronized (monitor) {
            releaseEvent();
            loop.waitUntil(monitor, () -> !events.isEmpty() || ended);
            if (events.isEmpty() && failure != null) {
                throw ClientLoop.copyError(failure);
            }
            return !events.isEmpty();
        }
    }

    @Override
    public QueryEvent next() {
        QueryEvent event = takeEvent();
        if (!isUnsorted(event)) {
            return event;
        }
        QueryEvent sorted = event instanceof QueryEvent.Tentative tentative
                ? new QueryEvent.Tentative(
                        tentative.from(), tentative.to(), RowOrder.sort(tentative.rows()), tentative.missing())
                : sortRows((QueryEvent.Stable) event);
        synchronized (monitor) {
            currentEventBytes /= 2;
            updateHeldBytes();
        }
        return sorted;
    }

    private static QueryEvent sortRows(QueryEvent.Stable stable) {
        return new QueryEvent.Stable(stable.from(), stable.to(), RowOrder.sort(stable.rows()));
    }

    private static boolean isUnsorted(QueryEvent event) {
        return switch (event) {
            case QueryEvent.Stable stable -> stable.rows().rowCount() > MAX_SORTED_ROW_COUNT;
            case QueryEvent.Tentative tentative ->
                tentative.versions().size() == 1 && tentative.rows().rowCount() > MAX_SORTED_ROW_COUNT;
            case QueryEvent.Undo _, QueryEvent.Status _ -> false;
        };
    }

    private QueryEvent takeEvent() {
        synchronized (monitor) {
            if (!hasNext()) {
                throw new NoSuchElementException("the subscription has ended");
            }
            QueuedEvent queued = events.remove();
            QueryEvent event = queued.event();
            returnedVersionId = queued.latestVersionId();
            returnedWithdrawalDelayNanos = queued.withdrawalDelayNanos();
            if (event instanceof QueryEvent.Stable stable) {
                returnedPosition = stable.to();
            }
            currentEventBytes = estimateBytes(event);
            queuedBytes -= currentEventBytes;
            resumeIfDrained();
            return event;
        }
    }

    /** Declares that the caller no longer holds the last event, as {@link #hasNext} does. */
    public void releaseEvent() {
        synchronized (monitor) {
            currentEventBytes = 0;
            processedPosition = returnedPosition;
            updateHeldBytes();
        }
    }

    /**
     * Declares the position that the caller has stored. Retention keeps the record from there on, whatever has been read,
     * and after {@link #close} until the lease expires.
     */
    public void setResumePosition(long position) {
        synchronized (monitor) {
            resumePosition = position;
        }
    }

    /** Returns whether this subscriber holds more than its share while the memory that a node's subscribers share is exhausted. */
    public boolean isDelayingOthers() {
        synchronized (monitor) {
            return heldBytes > memory.computeQueueLimitBytes() && !memory.hasCapacityFor(Long.MAX_VALUE);
        }
    }

    /** While {@code isResumable} is false, reading the queued events does not resume a paused subscription. */
    public void setResumable(boolean isResumable) {
        synchronized (monitor) {
            this.isResumable = isResumable;
            resumeIfDrained();
        }
    }

    private void resumeIfDrained() {
        if (paused && isResumable && queuedBytes < memory.computeQueueLimitBytes() / 2) {
            paused = false;
            subscription.resume();
        }
    }

    /** Ends the subscription. The events that are already queued can still be read. */
    @Override
    public void close() {
        synchronized (monitor) {
            isClosedByCaller = true;
            updateHeldBytes();
        }
        endSubscription();
    }

    private void updateHeldBytes() {
        long byteCount = isClosedByCaller ? 0 : queuedBytes + currentEventBytes;
        memory.addHeldBytes(byteCount - heldBytes);
        heldBytes = byteCount;
    }

    private void endSubscription() {
        synchronized (monitor) {
            ended = true;
            monitor.notifyAll();
        }
        subscription.close();
    }

    void start(Endpoint endpoint, String queryName, RecordCursor cursor, UnaryOperator<List<String>> replicaSelector) {
        synchronized (monitor) {
            returnedPosition = cursor.from();
            processedPosition = cursor.from();
        }
        subscription.start(endpoint, queryName, cursor, new QueueingListener(replicaSelector));
    }

    /** It includes the sorted copy that {@link #next} has yet to make. */
    private static long estimateBytes(QueryEvent event) {
        return EVENT_OVERHEAD_BYTES
                + (isUnsorted(event) ? 2 : 1)
                        * switch (event) {
                            case QueryEvent.Stable stable -> stable.rows().estimateBytes();
                            case QueryEvent.Tentative tentative ->
                                tentative.rows().estimateBytes()
                                        * (tentative.versions().size() == 1
                                                ? 1
                                                : 1 + tentative.versions().size());
                            case QueryEvent.Undo _, QueryEvent.Status _ -> 0;
                        };
    }

    private final class QueueingListener implements QueryListener {
        private final UnaryOperator<List<String>> replicaSelector;

        QueueingListener(UnaryOperator<List<String>> replicaSelector) {
            this.replicaSelector = replicaSelector;
        }

        @Override
        public List<String> selectReplicas(List<String> outputNodes) {
            return replicaSelector.apply(outputNodes);
        }

        @Override
        public long getProcessedPosition() {
            synchronized (monitor) {
                return Objects.requireNonNullElse(resumePosition, processedPosition);
            }
        }

        @Override
        public int getMaxSortedRowCount() {
            return MAX_SORTED_ROW_COUNT;
        }

        @Override
        public boolean keepsLeaseAfterClose() {
            synchronized (monitor) {
                return resumePosition != null;
            }
        }

        @Override
        public void onStart(QueryDescription description) {
            synchronized (monitor) {
                query = description;
                alertTiming = description.alertTiming();
                monitor.notifyAll();
            }
        }

        @Override
        public void onReplacement(QueryDescription latestVersion) {
            synchronized (monitor) {
                alertTiming = latestVersion.alertTiming();
            }
        }

        @Override
        public void onLatestVersion(long id) {
            synchronized (monitor) {
                latestVersionId = id;
            }
        }

        @Override
        public boolean needsWithdrawalDelay() {
            synchronized (monitor) {
                return needsWithdrawalDelay;
            }
        }

        @Override
        public void onWithdrawalDelay(long frontier, long delayNanos) {
            enqueueEvent(new QueryEvent.Stable(frontier, frontier, Batch.EMPTY), delayNanos);
        }

        @Override
        public void onEvent(QueryEvent event) {
            enqueueEvent(event, null);
        }

        private void enqueueEvent(QueryEvent event, @Nullable Long withdrawalDelayNanos) {
            synchronized (monitor) {
                QueuedEvent queued = new QueuedEvent(event, latestVersionId, withdrawalDelayNanos);
                // Heartbeats continue during a pause, and must not accumulate.
                if (ended || (event instanceof QueryEvent.Status && queued.equals(events.peekLast()))) {
                    return;
                }
                events.add(queued);
                queuedBytes += estimateBytes(event);
                updateHeldBytes();
                if (event instanceof QueryEvent.Stable stable && stable.to() == Timestamps.END) {
                    endSubscription();
                } else if (!paused && queuedBytes > memory.computeQueueLimitBytes()) {
                    paused = true;
                    subscription.pause();
                }
                monitor.notifyAll();
            }
        }

        @Override
        public void onFailure(AustralisException error) {
            synchronized (monitor) {
                if (!ended) {
                    failure = error;
                    endSubscription();
                }
            }
        }
    }
}
