package org.australis.transport.rpc;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.australis.core.io.Scheduler;
import org.australis.protocol.RpcMethod;
import org.australis.transport.session.Messenger;
import org.australis.transport.session.Service;

/** Calls over one session per node. The session opens with the first call and closes when it has been idle. */
public final class SessionRpc implements Rpc {
    private final Messenger messenger;
    private final Scheduler scheduler;
    private final int maxMessageBytes;
    private final RpcServer server;
    private final Map<String, RpcChannel> channels = new HashMap<>();

    /**
     * Creates the caller and the server of one endpoint.
     *
     * @param maxMessageBytes the largest message that a node accepts from this endpoint
     * @param failureListener gets each exception of a handler that is not an {@code AustralisException}
     */
    public SessionRpc(
            Messenger messenger, Scheduler scheduler, int maxMessageBytes, Consumer<Throwable> failureListener) {
        this.maxMessageBytes = maxMessageBytes;
        this.messenger = messenger;
        this.scheduler = scheduler;
        server = new RpcServer(scheduler, failureListener);
        messenger.listen(Service.RPC, _ -> server.createSessionHandler());
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
            String nodeName, RpcMethod<Q, R> method, Q request, long timeoutNanos, CallerCheck upstreamCheck) {
        return channels.computeIfAbsent(
                        nodeName,
                        key -> new RpcChannel(messenger, scheduler, key, maxMessageBytes, () -> channels.remove(key)))
                .call(method, request, timeoutNanos, upstreamCheck);
    }

    /** Returns the names of the registered methods, in order. */
    public List<String> listMethodNames() {
        return server.listMethodNames();
    }

    @Override
    public <Q, R> void register(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
        server.register(method, (_, request) -> handler.apply(request));
    }

    @Override
    public <Q, R> void registerWithCaller(RpcMethod<Q, R> method, BiFunction<Caller, Q, CompletableFuture<R>> handler) {
        server.register(method, handler);
    }
}
