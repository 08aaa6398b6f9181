package org.australis.node.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.transport.rpc.CallerCheck;
import org.australis.transport.rpc.RemoteScript;

/** Checks the client of a script on the connection of its request or, after that has failed, on that of its next outcome request. */
final class ScriptCaller implements CallerCheck {

    private final Scheduler scheduler;
    private final CallerCheck requestCheck;
    private final List<CompletableFuture<Boolean>> pendingChecks = new ArrayList<>();

    ScriptCaller(Scheduler scheduler, CallerCheck requestCheck) {
        this.scheduler = scheduler;
        this.requestCheck = requestCheck;
    }

    @Override
    public CompletableFuture<Boolean> isWaiting() {
        return requestCheck.isWaiting().exceptionallyCompose(_ -> {
            CompletableFuture<Boolean> check = new CompletableFuture<>();
            pendingChecks.add(check);
            return Futures.setTimeout(
                    check,
                    scheduler,
                    RemoteScript.CONTACT_TIMEOUT_NANOS,
                    "the connection to the client was lost, so the remaining statements were not run");
        });
    }

    /** Answers the pending checks through an outcome request, which must stay outstanding until the result completes. */
    CompletableFuture<?> resolveChecks(CallerCheck outcomeRequestCheck) {
        pendingChecks.removeIf(CompletableFuture::isDone);
        List<CompletableFuture<Boolean>> checks = List.copyOf(pendingChecks);
        return checks.isEmpty()
                ? CompletableFuture.completedFuture(true)
                : outcomeRequestCheck
                        .isWaiting()
                        .thenAccept(waiting -> checks.forEach(check -> check.complete(waiting)));
    }
}
