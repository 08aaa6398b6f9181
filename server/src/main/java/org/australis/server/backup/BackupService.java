package org.australis.server.backup;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.australis.core.time.Timestamps;
import org.australis.node.ClusterNode;
import org.australis.runtime.FileSnapshot;
import org.australis.runtime.ProcessEnvironment;
import org.australis.transport.Endpoint;
import org.australis.transport.rpc.Rpc;

/** Serves {@link BackupMethods} on one node. Use it on the event loop. */
public final class BackupService {
    /** A session without a call for this long is closed, since its command may have been killed. */
    private static final long IDLE_TIMEOUT_NANOS = 120 * Timestamps.SECOND;

    private static final int MAX_SESSION_COUNT = 16;

    private final ProcessEnvironment process;
    private final Endpoint endpoint;
    private final ClusterNode node;
    private final Map<Long, BackupSession> sessions = new HashMap<>();

    public BackupService(ProcessEnvironment process, Endpoint endpoint, ClusterNode node) {
        this.process = process;
        this.endpoint = endpoint;
        this.node = node;
    }

    public void start() {
        endpoint.storage().delete(FileSnapshot.DIRECTORY);
        Rpc rpc = endpoint.rpc();
        rpc.register(
                BackupMethods.OPEN_SESSION,
                id -> CompletableFuture.completedFuture(openSession(id).createReport()));
        rpc.register(BackupMethods.CAPTURE_CATALOG, id -> renewSession(id).captureCatalog());
        rpc.register(
                BackupMethods.CAPTURE_FILES,
                request -> renewSession(request.sessionId()).captureFiles(request));
        rpc.register(BackupMethods.RESUME_TRIMMING, id -> {
            renewSession(id).resumeTrimming();
            return CompletableFuture.completedFuture(true);
        });
        rpc.register(
                BackupMethods.READ_BLOCK,
                request -> renewSession(request.sessionId()).readBlock(request));
        rpc.register(BackupMethods.VERIFY_SESSION, id -> renewSession(id).verifyCaptures());
        rpc.register(BackupMethods.CLOSE_SESSION, id -> closeSession(id).thenApply(_ -> true));
        endpoint.scheduler().scheduleRepeatedly(IDLE_TIMEOUT_NANOS / 4, this::closeIdleSessions);
    }

    private BackupSession openSession(long id) {
        if (sessions.size() >= MAX_SESSION_COUNT) {
            throw BackupMethods.createRetryError(
                    MAX_SESSION_COUNT + " backups are running or have just been interrupted");
        }
        return sessions.computeIfAbsent(id, _ -> new BackupSession(process, endpoint, node));
    }

    private BackupSession renewSession(long id) {
        BackupSession session = sessions.get(id);
        if (session == null) {
            throw BackupMethods.createRetryError("the node has restarted, or the backup has been idle for too long");
        }
        session.recordCall();
        return session;
    }

    private CompletableFuture<?> closeSession(long id) {
        BackupSession session = sessions.remove(id);
        return session == null ? CompletableFuture.completedFuture(true) : session.releaseResources();
    }

    private void closeIdleSessions() {
        Map.copyOf(sessions).forEach((id, session) -> {
            if (session.getIdleNanos() > IDLE_TIMEOUT_NANOS) {
                var _ = closeSession(id);
            }
        });
    }
}
