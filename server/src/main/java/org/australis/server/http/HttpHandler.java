package org.australis.server.http;

import io.netty.channel.Channel;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.australis.protocol.security.Permission;

/** Serves the requests of an {@link HttpServer}. */
public interface HttpHandler {
    /** May block. An {@code AustralisException} becomes the response. */
    void handleRequest(HttpExchange exchange);

    /** Returns what a request for {@code rawPath} requires. The server checks it before it reads the body. */
    Permission getPermission(String rawPath);

    /** Returns the number of requests in progress that have a limit of their own, and do not count against that of connections. */
    default int countEventStreams() {
        return 0;
    }

    /** Runs {@code operation} on the thread that updates the node's authenticator. */
    default CompletableFuture<?> submitToEventLoop(Supplier<CompletableFuture<?>> operation) {
        return operation.get();
    }

    /** Adds the handlers of a connection that has begun in the PostgreSQL protocol. It must not block. */
    @SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the close.
    default void acceptPostgresConnection(Channel channel) {
        channel.close();
    }
}
