package org.australis.cluster.admin;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods.ScriptOutcome;
import org.australis.protocol.admin.AdminMethods.SqlResponse;
import org.australis.protocol.admin.Futures;

/** The outcomes of this node's running and recent scripts, for callers whose connection failed meanwhile. */
final class RecentScripts {
    private static final int MAX_FINISHED_COUNT = 64;
    private static final long RETENTION_NANOS = 60 * Timestamps.SECOND;

    private final Scheduler scheduler;
    private final Set<Long> runningIds = new HashSet<>();
    private final LinkedHashMap<Long, ScriptOutcome> outcomesById = new LinkedHashMap<>();

    RecentScripts(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Records the outcome of {@code response}, and returns it. */
    CompletableFuture<SqlResponse> trackScript(long requestId, CompletableFuture<SqlResponse> response) {
        runningIds.add(requestId);
        Futures.addCallbacks(
                response,
                value -> recordOutcome(requestId, new ScriptOutcome.Succeeded(value)),
                error -> recordOutcome(
                        requestId, new ScriptOutcome.Failed(error.code(), String.valueOf(error.getMessage()))));
        return response;
    }

    ScriptOutcome getOutcome(long requestId) {
        return runningIds.contains(requestId)
                ? new ScriptOutcome.Running()
                : outcomesById.getOrDefault(requestId, new ScriptOutcome.Unknown());
    }

    private void recordOutcome(long requestId, ScriptOutcome outcome) {
        runningIds.remove(requestId);
        outcomesById.put(requestId, outcome);
        if (outcomesById.size() > MAX_FINISHED_COUNT) {
            outcomesById.pollFirstEntry();
        }
        scheduler.schedule(RETENTION_NANOS, () -> outcomesById.remove(requestId));
    }
}
