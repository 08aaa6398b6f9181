package org.australis.node.admin;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods.ScriptOutcome;
import org.australis.protocol.admin.AdminMethods.SqlResponse;
import org.australis.transport.rpc.CallerCheck;

/** The outcomes of this node's running and recent scripts, for callers whose connection failed meanwhile. */
final class RecentScripts {
    private static final int MAX_FINISHED_COUNT = 64;
    private static final long RETENTION_NANOS = 60 * Timestamps.SECOND;
    /** The latest outcome is kept whatever its size. */
    private static final long MAX_RETAINED_BYTES = 8 << 20;

    private record RetainedOutcome(ScriptOutcome outcome, long byteCount, Scheduler.Timer timer) {}

    private final Scheduler scheduler;
    private final Map<Long, ScriptCaller> runningCallersById = new HashMap<>();
    private final LinkedHashMap<Long, RetainedOutcome> outcomesById = new LinkedHashMap<>();
    private long retainedBytes;

    RecentScripts(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Starts a script with {@code runner}, records its outcome, and returns it. */
    CompletableFuture<SqlResponse> trackScript(
            long requestId, CallerCheck requestCheck, Function<CallerCheck, CompletableFuture<SqlResponse>> runner) {
        ScriptCaller caller = new ScriptCaller(scheduler, requestCheck);
        CompletableFuture<SqlResponse> response = runner.apply(caller);
        runningCallersById.put(requestId, caller);
        Futures.addCallbacks(
                response,
                value -> recordOutcome(requestId, new ScriptOutcome.Succeeded(value)),
                error -> recordOutcome(
                        requestId, new ScriptOutcome.Failed(error.code(), String.valueOf(error.getMessage()))));
        return response;
    }

    CompletableFuture<ScriptOutcome> pollOutcome(long requestId, CallerCheck pollCheck) {
        ScriptCaller caller = runningCallersById.get(requestId);
        return caller == null
                ? CompletableFuture.completedFuture(getOutcome(requestId))
                : caller.resolveChecks(pollCheck).thenApply(_ -> getOutcome(requestId));
    }

    private ScriptOutcome getOutcome(long requestId) {
        if (runningCallersById.containsKey(requestId)) {
            return new ScriptOutcome.Running();
        }
        RetainedOutcome retained = outcomesById.get(requestId);
        return retained == null ? new ScriptOutcome.Unknown() : retained.outcome();
    }

    private void recordOutcome(long requestId, ScriptOutcome outcome) {
        runningCallersById.remove(requestId);
        removeOutcome(requestId);
        long byteCount = outcome instanceof ScriptOutcome.Succeeded(SqlResponse response)
                ? StatementResults.estimateBytes(response.results())
                : 0;
        while (!outcomesById.isEmpty()
                && (outcomesById.size() >= MAX_FINISHED_COUNT || retainedBytes + byteCount > MAX_RETAINED_BYTES)) {
            removeOutcome(outcomesById.firstEntry().getKey());
        }
        retainedBytes += byteCount;
        outcomesById.put(
                requestId,
                new RetainedOutcome(
                        outcome, byteCount, scheduler.schedule(RETENTION_NANOS, () -> removeOutcome(requestId))));
    }

    private void removeOutcome(long requestId) {
        RetainedOutcome removed = outcomesById.remove(requestId);
        if (removed != null) {
            removed.timer().cancel();
            retainedBytes -= removed.byteCount();
        }
    }
}
