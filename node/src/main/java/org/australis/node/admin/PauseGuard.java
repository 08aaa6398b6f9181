package org.australis.node.admin;

import java.util.concurrent.CompletableFuture;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.metadata.SchemaEntry;
import org.australis.core.io.Environment;
import org.australis.core.time.Timestamps;
import org.australis.transport.rpc.CallerCheck;

/**
 * Stops the changes of a request that may have waited through a pause of this node, if a table, view or query changed in that pause.
 * It is for clients whose open connection is the only sign that they still wait. See journal/bugs/N240-http-close-not-delivered.md.
 */
public final class PauseGuard {
    private static final long PERIOD_NANOS = Timestamps.SECOND / 2;
    private static final long MIN_PAUSE_NANOS = 5 * Timestamps.SECOND;

    /** The time in which a resumed node reads the requests that its sockets hold. */
    private static final long BUFFERED_REQUEST_NANOS = 2 * Timestamps.SECOND;

    private final Environment environment;
    private final ReplicatedCatalog catalog;
    private long lastPollNanos;
    private long catalogVersion;
    private long guardEndNanos = Long.MIN_VALUE;
    private CompletableFuture<Boolean> isSchemaUnchanged = CompletableFuture.completedFuture(true);

    /** Create and use it on the node's event loop. */
    public PauseGuard(Environment environment, ReplicatedCatalog catalog) {
        this.environment = environment;
        this.catalog = catalog;
        lastPollNanos = environment.clock().monotonicNanos();
        environment.scheduler().scheduleRepeatedly(PERIOD_NANOS, this::detectPause);
        detectPause();
    }

    /** Returns the check for a request that has just been read. */
    public CallerCheck guardCheck(CallerCheck connectionCheck) {
        detectPause();
        if (environment.clock().monotonicNanos() >= guardEndNanos) {
            return connectionCheck;
        }
        CompletableFuture<Boolean> isSafe = isSchemaUnchanged;
        return () -> isSafe.thenCompose(safe -> safe ? connectionCheck.isWaiting() : isSafe);
    }

    private void detectPause() {
        long now = environment.clock().monotonicNanos();
        if (now - lastPollNanos >= MIN_PAUSE_NANOS) {
            long versionBeforePause = catalogVersion;
            guardEndNanos = now + BUFFERED_REQUEST_NANOS;
            isSchemaUnchanged = catalog.readCommittedState(ReplicatedCatalog.CHANGE_TIMEOUT_NANOS)
                    .thenApply(state -> state.getEntryVersion(SchemaEntry.KIND, SchemaEntry.NAME) <= versionBeforePause)
                    .exceptionally(_ -> false);
        } else if (now >= guardEndNanos) {
            catalogVersion = catalog.getSnapshot().getVersion();
        }
        lastPollNanos = now;
    }
}
