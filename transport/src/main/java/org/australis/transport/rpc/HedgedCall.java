package org.australis.transport.rpc;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * An idempotent call that goes to one more node each time a node fails or a delay passes, until one answers. An error
 * other than UNAVAILABLE is an answer.
 */
public final class HedgedCall<R> {
    private static final long RETRY_DELAY_NANOS = 200 * Timestamps.MILLISECOND;

    private final Scheduler scheduler;
    private final List<String> nodeNames;
    private final long hedgeDelayNanos;
    private final Function<String, CompletableFuture<R>> attempt;
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private final Set<String> pendingNodes = new HashSet<>();
    private Scheduler.@Nullable Timer hedgeTimer;
    private int nextIndex;
    private String lastError = "no response";

    private HedgedCall(
            Scheduler scheduler,
            List<String> nodeNames,
            long hedgeDelayNanos,
            Function<String, CompletableFuture<R>> attempt) {
        this.scheduler = scheduler;
        this.nodeNames = nodeNames;
        this.hedgeDelayNanos = hedgeDelayNanos;
        this.attempt = attempt;
    }

    /**
     * Starts a call.
     *
     * @param nodeNames in order of preference; not empty
     * @param attempt sends the request to one node
     */
    public static <R> CompletableFuture<R> start(
            Scheduler scheduler,
            List<String> nodeNames,
            long hedgeDelayNanos,
            long timeoutNanos,
            Function<String, CompletableFuture<R>> attempt) {
        HedgedCall<R> call = new HedgedCall<>(scheduler, nodeNames, hedgeDelayNanos, attempt);
        Scheduler.Timer timeout = scheduler.schedule(
                timeoutNanos,
                () -> call.result.completeExceptionally(new AustralisException(
                        AustralisException.Code.UNAVAILABLE,
                        "no node answered within " + timeoutNanos / Timestamps.MILLISECOND + " ms; last error: "
                                + call.lastError)));
        Futures.addCallbacks(call.result, value -> timeout.cancel(), error -> timeout.cancel());
        call.sendToNextNode();
        return call.result;
    }

    private void sendToNextNode() {
        if (result.isDone()) {
            return;
        }
        String nodeName = nodeNames.get(nextIndex++ % nodeNames.size());
        scheduleNextAttempt(
                nextIndex < nodeNames.size() ? hedgeDelayNanos : Math.max(hedgeDelayNanos, RETRY_DELAY_NANOS));
        if (pendingNodes.add(nodeName)) {
            Futures.addCallbacks(attempt.apply(nodeName), result::complete, error -> handleError(nodeName, error));
        }
    }

    private void handleError(String nodeName, AustralisException error) {
        pendingNodes.remove(nodeName);
        if (error.code() != AustralisException.Code.UNAVAILABLE) {
            result.completeExceptionally(error);
            return;
        }
        lastError = String.valueOf(error.getMessage());
        if (nextIndex < nodeNames.size()) {
            scheduleNextAttempt(0);
        }
    }

    private void scheduleNextAttempt(long delayNanos) {
        if (hedgeTimer != null) {
            hedgeTimer.cancel();
        }
        hedgeTimer = scheduler.schedule(delayNanos, this::sendToNextNode);
    }
}
