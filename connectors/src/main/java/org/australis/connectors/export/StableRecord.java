package org.australis.connectors.export;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.australis.client.AustralisClient;
import org.australis.client.Subscriber;
import org.australis.client.subscriber.QueryEvent;
import org.australis.client.subscriber.RecordCursor;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Durations;
import org.australis.core.value.Values;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.australis.protocol.admin.ClusterStatus;
import org.jspecify.annotations.Nullable;

/** The stable record of one query. */
public final class StableRecord {
    private static final Duration STATUS_POLL_PERIOD = Duration.ofMillis(250);

    private final AustralisClient client;
    private final QueryDescription query;
    private final Duration timeout;

    /** Gets rows in the order of the record. */
    public interface RowSink {
        void writeRows(Batch rows) throws IOException;
    }

    /**
     * The end of the stable record.
     *
     * @param failure why the query has no output after {@code time}, or empty if it has not failed
     */
    public record Frontier(long time, String failure) {}

    /** Reading fails after {@code timeout} without a stable span. */
    public StableRecord(AustralisClient client, String queryName, Duration timeout) {
        this.client = client;
        this.timeout = timeout;
        query = client.describeQuery(queryName);
    }

    public QueryDescription getQuery() {
        return query;
    }

    /** Returns the stable frontier of the replica on {@code node}, or of the most advanced replica if that is null. */
    public Frontier fetchFrontier(@Nullable String node) {
        if (node != null && !query.outputNodes().contains(node)) {
            throw AustralisException.invalid(
                    "node " + Values.quoteText(node) + " has no replica of the record of query " + query.name()
                            + "; its replicas are on " + query.outputNodes());
        }
        ClusterStatus.QueryStatus status = fetchStatusAfterRecovery();
        if (!status.recordReachable()) {
            throw status.fragments().stream().noneMatch(replica -> replica.stage() == query.outputStage())
                    ? createUnreachableError(node)
                    : new AustralisException(
                            AustralisException.Code.UNAVAILABLE,
                            "the record of " + describeRecord(node) + " may continue after "
                                    + Timestamps.format(status.stableFrontier())
                                    + ", where the replicas that answer end; pass that time as --until to export the rows before it");
        }
        long time = node == null
                ? status.stableFrontier()
                : status.fragments().stream()
                        .filter(replica -> replica.queryId() == query.id()
                                && replica.stage() == query.outputStage()
                                && replica.node().equals(node))
                        .mapToLong(replica -> Math.min(replica.stableFrontier(), status.stableFrontier()))
                        .max()
                        .orElseThrow(() -> createUnreachableError(node));
        return new Frontier(time, status.recordFailure());
    }

    /** Waits up to the timeout while the replicas that answer recompute output that they have lost. */
    private ClusterStatus.QueryStatus fetchStatusAfterRecovery() {
        long startNanos = System.nanoTime();
        while (true) {
            ClusterStatus.QueryStatus status =
                    client.getStatus(query.name()).queries().getFirst();
            if (status.recordReachable()
                    || status.fragments().stream().noneMatch(replica -> replica.stage() == query.outputStage())
                    || Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeout) >= 0) {
                return status;
            }
            LockSupport.parkNanos(STATUS_POLL_PERIOD.toNanos());
        }
    }

    private AustralisException createUnreachableError(@Nullable String node) {
        return new AustralisException(
                AustralisException.Code.UNAVAILABLE,
                "no replica of " + describeRecord(node) + " answers with its record");
    }

    /** Reads {@code [from, until)} from the replica on {@code node}, or from any if that is null. */
    public RecordDigest readSpan(long from, long until, @Nullable String node, RowSink sink) throws IOException {
        if (from >= until) {
            return new RecordDigest(until, until, 0, 0);
        }
        RecordCursor cursor = new RecordCursor(query.firstId(), from, until);
        try (Subscriber subscriber = node == null
                ? client.subscribe(query.name(), cursor)
                : client.subscribeToReplica(query.name(), cursor, node)) {
            RecordDigest digest = null;
            long progressNanos = System.nanoTime();
            while (digest == null || digest.to() < until) {
                if (subscriber.next() instanceof QueryEvent.Stable(long start, long end, Batch allRows)) {
                    Batch rows = allRows.slice(start, until);
                    if (rows.rowCount() > 0) {
                        sink.writeRows(rows);
                    }
                    digest = (digest != null
                                    ? digest
                                    : new RecordDigest(Math.min(Math.max(start, query.start()), until), start, 0, 0))
                            .addRows(rows, Math.min(end, until));
                    progressNanos = System.nanoTime();
                } else if (System.nanoTime() - progressNanos > timeout.toNanos()) {
                    throw new AustralisException(
                            AustralisException.Code.UNAVAILABLE,
                            describeRecord(node) + " has had no stable output after "
                                    + Timestamps.format(digest == null ? from : digest.to()) + " for "
                                    + Durations.formatDuration(timeout.toNanos()));
                }
            }
            return digest;
        }
    }

    private String describeRecord(@Nullable String node) {
        return "query " + query.name() + (node == null ? "" : " on node " + node);
    }
}
