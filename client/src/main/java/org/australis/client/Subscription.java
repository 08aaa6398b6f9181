package org.australis.client;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.australis.protocol.Endpoint;
import org.australis.protocol.admin.Futures;
import org.jspecify.annotations.Nullable;
import org.australis.runtime.ProcessEnvironment;
import org.australis.client.subscriber.QueryListener;
/** The thread-safe handle of a subscription that has a listener. */
public final class Subscription implements AutoCloseable {
    private final ProcessEnvironment process;
    private final Consumer<Object> closeListener;
    private volatile boolean closed;
    // These two belong to the event loop.
    private final CompletableFuture<Void> closure = new CompletableFuture<>();
    private @Nullable QuerySubscription subscription;

    Subscription(ProcessEnvironment process, Consumer<Object> closeListener) {
        this.process = process;
        this.closeListener = closeListener;
    }

    /** Stops the delivery of events, apart from those in transit. Other subscriptions are not delayed. */
    public void pause() {
        runOnLoop(QuerySubscription::pause);
    }

    public void resume() {
        runOnLoop(QuerySubscription::resume);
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
    void start(Endpoint endpoint, String query, long from, QueryListener listener) {
        CompletableFuture<Void> operation = process.submit(() -> {
            if (closed) {
                return CompletableFuture.completedFuture(null);
            }
            subscription = new QuerySubscription(endpoint, query, from, listener);
            return closure;
        });
        Futures.addCallbacks(operation, _ -> {}, error -> {
            if (!closed) {
                listener.onFailure(error);
            }
        });
    }

    private void runOnLoop(Consumer<QuerySubscription> action) {
        process.execute(() -> {
            if (subscription != null) {
                action.accept(subscription);
            }
        });
    }
}
