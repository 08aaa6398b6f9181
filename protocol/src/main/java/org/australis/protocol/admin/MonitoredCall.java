package org.australis.protocol.admin;

import java.util.concurrent.CompletableFuture;
import org.australis.core.AustralisException;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.australis.protocol.Endpoint;
import org.australis.protocol.rpc.RpcMethod;

/** A call that is sent once and may run for minutes. It fails as soon as the node stops answering pings. */
public final class MonitoredCall {
    private static final long TIMEOUT_NANOS = 600 * Timestamps.SECOND;
    private static final long PING_PERIOD_NANOS = 2 * Timestamps.SECOND;
    private static final long PING_TIMEOUT_NANOS = 10 * Timestamps.SECOND;

    private MonitoredCall() {}

    public static <Q, R> CompletableFuture<R> start(
            Endpoint endpoint, String nodeName, RpcMethod<Q, R> method, Q request) {
        CompletableFuture<R> result = new CompletableFuture<>();
        Scheduler.Timer pingTimer = endpoint.scheduler()
                .scheduleRepeatedly(
                        PING_PERIOD_NANOS,
                        () -> Futures.addCallbacks(
                                endpoint.rpc()
                                        .call(nodeName, AdminMethods.PING, new AdminMethods.Ping(), PING_TIMEOUT_NANOS),
                                response -> {},
                                error -> result.completeExceptionally(new AustralisException(
                                        AustralisException.Code.UNAVAILABLE,
                                        "node " + nodeName + " stopped answering during " + method.name()
                                                + "; the request may have taken effect in part or in full",
                                        error))));
        Futures.addCallbacks(result, response -> pingTimer.cancel(), error -> pingTimer.cancel());
        Futures.addCallbacks(
                endpoint.rpc().call(nodeName, method, request, TIMEOUT_NANOS),
                result::complete,
                result::completeExceptionally);
        return result;
    }
}
