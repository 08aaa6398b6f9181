package org.australis.cluster.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.australis.cluster.catalog.CatalogSnapshot;
import org.australis.cluster.ingest.StreamAdministration;
import org.australis.cluster.metadata.TableEntry;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.admin.Futures;
import org.australis.sql.statement.StartOption;

/** The event times of the tables that the {@code start} options of some queries need. Immutable once fetched. */
final class InputTimes {
    private final Map<String, CompletableFuture<Long>> latestTimesByTable = new TreeMap<>();
    private final Map<String, CompletableFuture<Long>> retainedTimesByTable = new TreeMap<>();

    private InputTimes() {}

    /** Asks the partitions of every table. A failure matters only to the queries that read that table. */
    static CompletableFuture<InputTimes> fetch(
            StreamAdministration streams, CatalogSnapshot snapshot, List<StartOption> options) {
        InputTimes times = new InputTimes();
        for (TableEntry table : snapshot.list(TableEntry.KIND)) {
            if (table.streams().isEmpty()) {
                continue;
            }
            for (StartOption option : options) {
                if (option instanceof StartOption.Latest) {
                    times.latestTimesByTable.computeIfAbsent(table.definition().name(), streams::findLatestTime);
                } else {
                    times.retainedTimesByTable.computeIfAbsent(
                            table.definition().name(), streams::findRetainedFrom);
                }
            }
        }
        List<CompletableFuture<Long>> requests = new ArrayList<>(times.latestTimesByTable.values());
        requests.addAll(times.retainedTimesByTable.values());
        return Futures.collectAll(requests).handle((values, error) -> times);
    }

    /** Returns the start of a query. Where its tables disagree, the later time counts, so that no input is trimmed. */
    long resolveStart(StartOption option, QueryPlan plan) {
        if (option instanceof StartOption.Latest) {
            return getMaxTime(latestTimesByTable, plan);
        }
        long retainedFrom = getMaxTime(retainedTimesByTable, plan);
        if (!(option instanceof StartOption.At(long timestamp))) {
            return retainedFrom;
        }
        if (timestamp < retainedFrom) {
            throw AustralisException.invalid("start " + Timestamps.format(timestamp)
                    + " is before the retained input, which begins at " + Timestamps.format(retainedFrom));
        }
        return timestamp;
    }

    private static long getMaxTime(Map<String, CompletableFuture<Long>> timesByTable, QueryPlan plan) {
        long maxTime = Timestamps.BEGINNING;
        for (QueryPlan.Scan scan : plan.scans()) {
            CompletableFuture<Long> time = timesByTable.get(scan.table());
            if (time != null && time.isCompletedExceptionally()) {
                AustralisException cause = Futures.unwrapError(time.exceptionNow());
                throw new AustralisException(
                        cause.code(),
                        "cannot resolve start in table '" + scan.table() + "': " + cause.getMessage(),
                        cause);
            }
            maxTime = time == null ? maxTime : Math.max(maxTime, time.resultNow());
        }
        return maxTime;
    }
}
