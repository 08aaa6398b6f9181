package org.australis.ingest.admission;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.australis.protocol.source.MemberMessage;
import org.australis.protocol.source.PendingSpan;
import org.australis.protocol.source.SourceMessage;
import org.australis.transport.session.Session;

/** Asks the sources of a partition which spans they have yet to deliver. */
final class PendingSpanPoller {
    /** Below the timeout of the call that waits for the result. */
    private static final long TIMEOUT_NANOS = 1500 * Timestamps.MILLISECOND;

    private record RequestKey(Session session, long id) {}

    private final Scheduler scheduler;
    private final Map<RequestKey, CompletableFuture<List<PendingSpan>>> requests = new HashMap<>();
    private long lastRequestId;

    PendingSpanPoller(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Omits the sources that are unreachable. Fails with UNAVAILABLE if another does not answer. */
    CompletableFuture<List<PendingSpan>> fetchSpans(Collection<Session> sessions) {
        return Futures.collectAll(sessions.stream()
                        .filter(Session::isPeerReachable)
                        .map(this::sendRequest)
                        .toList())
                .thenApply(reports -> reports.stream().flatMap(List::stream).toList());
    }

    void handleReport(Session session, SourceMessage.PendingReport report) {
        CompletableFuture<List<PendingSpan>> result = requests.remove(new RequestKey(session, report.requestId()));
        if (result != null) {
            result.complete(report.spans());
        }
    }

    private CompletableFuture<List<PendingSpan>> sendRequest(Session session) {
        RequestKey key = new RequestKey(session, ++lastRequestId);
        CompletableFuture<List<PendingSpan>> result = new CompletableFuture<>();
        requests.put(key, result);
        session.send(new MemberMessage.PendingRequest(key.id())::write);
        scheduler.schedule(TIMEOUT_NANOS, () -> {
            requests.remove(key);
            result.completeExceptionally(new AustralisException(
                    AustralisException.Code.UNAVAILABLE,
                    "source '" + session.getPeerName() + "' has not reported its backlog"));
        });
        return result;
    }
}
