package org.australis.server.backup;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import org.australis.client.AustralisClient;
import org.australis.core.AustralisException;
import org.australis.protocol.RpcMethod;
import org.australis.server.backup.BackupMethods.NodeReport;

/** The sessions of one attempt of a backup, with every node that answers. Its methods block. Thread-safe. */
final class NodeSessions implements AutoCloseable {
    private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(4);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

    private final AustralisClient client;
    private final CopyFaults faults;
    private final long id = new SecureRandom().nextLong();
    private final Map<String, NodeReport> reportsByNode = new ConcurrentSkipListMap<>();

    NodeSessions(AustralisClient client, CopyFaults faults) {
        this.client = client;
        this.faults = faults;
    }

    void openSessions(List<String> nodes) {
        ConcurrentTasks.runAll(
                nodes,
                node -> tryCall(node, BackupMethods.OPEN_SESSION).ifPresent(report -> reportsByNode.put(node, report)));
        if (reportsByNode.isEmpty()) {
            throw BackupMethods.createRetryError("no node answers");
        }
    }

    long getId() {
        return id;
    }

    /** Returns what each node with an open session had when it opened it. */
    Map<String, NodeReport> getReports() {
        return reportsByNode;
    }

    /** An INTERNAL error, as of a full disk, becomes UNAVAILABLE, since the next attempt prefers other nodes. */
    <Q, R> R callNode(String node, RpcMethod<Q, R> method, Q request) {
        try {
            return client.callNode(node, method, request, CALL_TIMEOUT);
        } catch (AustralisException exception) {
            // The failure of another node interrupts this call.
            if (!Thread.currentThread().isInterrupted()) {
                faults.recordFailure(node);
            }
            AustralisException.Code code = exception.code() == AustralisException.Code.INTERNAL
                    ? AustralisException.Code.UNAVAILABLE
                    : exception.code();
            throw new AustralisException(code, node + ": " + exception.getMessage(), exception);
        }
    }

    /** A failure, as at an unreadable sector, makes the next attempts prefer another copy of the file at {@code path}. */
    BackupMethods.Block readBlock(String node, String path, BackupMethods.BlockRequest request) {
        try {
            return callNode(node, BackupMethods.READ_BLOCK, request);
        } catch (AustralisException exception) {
            if (!Thread.currentThread().isInterrupted()) {
                faults.recordFailedRead(node, path);
            }
            throw exception;
        }
    }

    /** A node that does not get the call closes its session after a timeout. */
    void closeSession(String node) {
        if (reportsByNode.remove(node) != null) {
            var _ = tryCall(node, BackupMethods.CLOSE_SESSION);
        }
    }

    @Override
    public void close() {
        ConcurrentTasks.runAll(List.copyOf(reportsByNode.keySet()), this::closeSession);
    }

    private <R> Optional<R> tryCall(String node, RpcMethod<Long, R> method) {
        try {
            return Optional.of(client.callNode(node, method, id, OPEN_TIMEOUT));
        } catch (AustralisException exception) {
            if (exception.code() != AustralisException.Code.UNAVAILABLE) {
                throw exception;
            }
            return Optional.empty();
        }
    }
}
