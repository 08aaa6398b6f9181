package org.australis.transport.rpc;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.australis.protocol.RpcMethod;

/** Calls methods of nodes, and serves the local ones. Futures complete on the event loop. */
public interface Rpc {
    /** The message of the UNAVAILABLE error that refuses a call on a foreign session. */
    String FOREIGN_CALLER_MESSAGE =
            "the node and its caller do not follow the same catalog; erase the nodes that a restore has missed";

    /**
     * Sends a request at most once. The future fails with the handler's {@code AustralisException}, or with UNAVAILABLE
     * if no response arrives within the timeout.
     */
    default <Q, R> CompletableFuture<R> call(String nodeName, RpcMethod<Q, R> method, Q request, long timeoutNanos) {
        return call(nodeName, method, request, timeoutNanos, CallerCheck.LOCAL);
    }

    /** Forwards a client's request. The handler's {@link CallerCheck} passes only if {@code upstreamCheck} does too. */
    <Q, R> CompletableFuture<R> call(
            String nodeName, RpcMethod<Q, R> method, Q request, long timeoutNanos, CallerCheck upstreamCheck);

    <Q, R> void register(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler);

    /** Like {@link #register}, for a response that depends on the caller. */
    <Q, R> void registerWithCaller(RpcMethod<Q, R> method, BiFunction<Caller, Q, CompletableFuture<R>> handler);
}
