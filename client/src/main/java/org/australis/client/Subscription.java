package org.australis.client;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.australis.client.subscriber.QueryListener;
import org.australis.client.subscriber.QuerySubscription;
import org.australis.client.subscriber.RecordCursor;
import org.australis.core.io.Futures;
import org.australis.runtime.ProcessEnvironment;
import org.australis.transport.Endpoint;
import org.australis.transport.SubscriberMemory;
import org.jspecify.annotations.Nullable;

/** The thread-safe handle of a subscription that has a listener. */
public final class Subscription implements AutoCloseable {
    private final ProcessEnvironment process;
    private final SubscriberMemory memory;
    private final Consumer<Object> closeListener;
    private volatile boolean closed;
    private volatile boolean paused;
    // These two belong to the event loop.
    private final CompletableFuture<Void> closure = new CompletableFuture<>();
    private @Nullable QuerySubscription subscription;

    Subscription(ProcessEnvironment process, SubscriberMemory memory, Consumer<Object> closeListener) {
        this.memory = memory;
        this.process = process;
        this.closeListener = closeListener;
    }

    /** Stops the delivery of events, apart from those in transit. Other subscriptions are not delayed. */
    public void pause() {
        setPaused(true);
    }

    public void resume() {
        setPaused(false);
    }

    @Override
    public void close() {
        closed = true;
        runOnLoop(current -> {
            subscription = null;
            current.close();
            closure.complete(null);
        });
        closeListener.accept(this);
    }

    /** The operation stays pending until {@link #close}, so the listener also learns that the loop has stopped. */
    void start(Endpoint endpoint, String query, RecordCursor cursor, QueryListener applicationListener) {
        QueryListener listener = new GuardedListener(applicationListener, this::close);
        CompletableFuture<Void> operation = process.submit(() -> {
            if (closed) {
                return CompletableFuture.completedFuture(null);
            }
            subscription = new QuerySubscription(endpoint, query, cursor, listener, memory);
            return closure;
        });
        Futures.addCallbacks(operation, _ -> {}, error -> {
            if (!closed) {
                listener.onFailure(error);
            }
        });
    }

    /** The loop applies the latest value, so calls from different threads cannot overtake each other. */
    private void setPaused(boolean isPaused) {
        paused = isPaused;
        runOnLoop(current -> {
            if (paused) {
                current.pause();
            } else {
                current.resume();
            }
        });
    }

    /** Inside a listener the action takes effect at once, before the next event. */
    private void runOnLoop(Consumer<QuerySubscription> action) {
        if (process.isLoopThread() && subscription != null) {
            action.accept(subscription);
            return;
        }
        process.execute(() -> {
            if (subscription != null) {
                action.accept(subscription);
            }
        });
    }
}
