package org.australis.client;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.io.Futures;
import org.australis.core.schema.Schema;
import org.australis.core.wire.WireReader;
import org.australis.protocol.admin.SelectMessage;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.australis.transport.session.TrafficClass;
import org.jspecify.annotations.Nullable;

/**
 * A blocking iterator of the rows of a one-shot SELECT, in order. If the statement fails, {@link #hasNext} throws {@link AustralisException},
 * and the earlier rows are not the whole result. Any thread may close it, which cancels the statement.
 */
public final class SelectResult implements Iterator<Batch>, AutoCloseable {
    private static final int MAX_QUEUED_BATCH_COUNT = 8;

    private final ClientLoop loop;
    private final Consumer<Object> closeListener;
    private final Object monitor = new Object();
    private final ArrayDeque<Batch> batches = new ArrayDeque<>();
    /** Completes with the node's message after the last rows. */
    private final CompletableFuture<String> outcome = new CompletableFuture<>();

    private @Nullable Schema schema;
    /** Belongs to the event loop. */
    private @Nullable Session session;

    SelectResult(ClientLoop loop, Consumer<Object> closeListener) {
        this.loop = loop;
        this.closeListener = closeListener;
    }

    public Schema getSchema() {
        synchronized (monitor) {
            loop.waitUntil(monitor, () -> schema != null || outcome.isDone());
            if (schema == null) {
                loop.await(outcome);
            }
            return Objects.requireNonNull(schema);
        }
    }

    @Override
    public boolean hasNext() {
        synchronized (monitor) {
            loop.waitUntil(monitor, () -> !batches.isEmpty() || outcome.isDone());
            if (batches.isEmpty()) {
                loop.await(outcome);
            }
            return !batches.isEmpty();
        }
    }

    @Override
    public Batch next() {
        synchronized (monitor) {
            if (!hasNext()) {
                throw new NoSuchElementException("the result has ended");
            }
            loop.process().execute(() -> Objects.requireNonNull(session).send(new SelectMessage.Credit()::write));
            return batches.remove();
        }
    }

    /** Returns the row count and the time up to which the input was complete. Call it after the last batch. */
    public String getMessage() {
        if (hasNext()) {
            throw new IllegalStateException("the result has unread rows");
        }
        return loop.await(outcome);
    }

    @Override
    public void close() {
        fail(new AustralisException(AustralisException.Code.UNAVAILABLE, "the SELECT was cancelled"));
    }

    void start(Endpoint endpoint, String node, String sql) {
        Futures.addCallbacks(
                loop.process().submit(() -> {
                    Session opened =
                            endpoint.messenger().connect(node, Service.SELECT, TrafficClass.BULK, new Handler(sql));
                    session = opened;
                    endpoint.scheduler().schedule(4 * endpoint.timeouts().sessionTimeoutNanos(), () -> {
                        if (!opened.isOpen()) {
                            failAsDisconnected(opened);
                        }
                    });
                    return outcome;
                }),
                _ -> release(),
                error -> {
                    fail(error);
                    release();
                });
    }

    private void release() {
        if (loop.process().isLoopThread()) {
            closeSession();
        } else {
            loop.process().execute(this::closeSession);
        }
        closeListener.accept(this);
        synchronized (monitor) {
            monitor.notifyAll();
        }
    }

    private void closeSession() {
        if (session != null) {
            session.close();
        }
    }

    private void fail(AustralisException error) {
        outcome.completeExceptionally(error);
    }

    private void failAsDisconnected(Session lost) {
        fail(new AustralisException(
                AustralisException.Code.UNAVAILABLE,
                "the connection to node " + lost.getPeerName() + " failed before the end of the result"));
    }

    private final class Handler implements SessionHandler {
        private final String sql;

        Handler(String sql) {
            this.sql = sql;
        }

        @Override
        public void onOpen(Session opened) {
            opened.send(new SelectMessage.Start(sql)::write);
            for (int index = 0; index < MAX_QUEUED_BATCH_COUNT; index++) {
                opened.send(new SelectMessage.Credit()::write);
            }
        }

        @Override
        public void onMessage(Session sender, WireReader reader) {
            SelectMessage message = SelectMessage.read(reader);
            synchronized (monitor) {
                switch (message) {
                    case SelectMessage.Columns columns -> schema = columns.schema();
                    case SelectMessage.Rows rows -> batches.add(rows.rows());
                    case SelectMessage.End end -> outcome.complete(end.message());
                    case SelectMessage.Failure failure ->
                        fail(new AustralisException(failure.code(), failure.message()));
                    case SelectMessage.Start _, SelectMessage.Credit _ ->
                        throw reader.createError("a node has sent a request");
                }
                monitor.notifyAll();
            }
        }

        @Override
        public void onRefusal(Session refused, AustralisException cause) {
            fail(cause);
        }

        @Override
        public void onClose(Session closed) {
            failAsDisconnected(closed);
        }
    }
}
