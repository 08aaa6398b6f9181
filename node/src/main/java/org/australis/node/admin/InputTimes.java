package org.australis.node.admin;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.metadata.TrimLimitEntry;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.QueryPlan;
import org.australis.ingest.StreamAdministration;
import org.australis.sql.statement.StartOption;

/** The latest event times of the tables, for the {@code start} options of some queries. Immutable once fetched. */
final class InputTimes {
    private final Map<String, CompletableFuture<Long>> latestTimesByTable = new TreeMap<>();

    /** Asks the partitions of every table. A failure matters only to the queries that read that table. */
    static CompletableFuture<InputTimes> fetch(
            StreamAdministration streams, CatalogSnapshot snapshot, List<StartOption> options) {
        InputTimes times = new InputTimes();
        for (TableEntry table : snapshot.list(TableEntry.KIND)) {
            if (!table.streams().isEmpty() && options.stream().anyMatch(StartOption.Latest.class::isInstance)) {
                times.latestTimesByTable.computeIfAbsent(table.definition().name(), streams::findLatestTime);
            }
        }
        return Futures.collectAll(List.copyOf(times.latestTimesByTable.values()))
                .handle((values, error) -> times);
    }

    /** Returns a start whose input no partition has been allowed to trim, and makes the draft depend on that. */
    long resolveStart(StartOption option, QueryPlan plan, CatalogDraft draft) {
        plan.scans().forEach(scan -> draft.requireUnchanged(TrimLimitEntry.KIND, scan.table()));
        long trimLimit = findTrimLimit(draft.getSnapshot(), plan);
        long earliestStart = Timestamps.add(trimLimit, plan.startLookback());
        if (option instanceof StartOption.Latest) {
            return Math.max(earliestStart, getLatestTime(plan));
        }
        if (!(option instanceof StartOption.At(long timestamp))) {
            return earliestStart;
        }
        return requireRetainedStart(timestamp, earliestStart, trimLimit);
    }

    /** Returns the latest trim limit of the tables of {@code plan}. */
    static long findTrimLimit(CatalogSnapshot snapshot, QueryPlan plan) {
        return plan.scans().stream()
                .mapToLong(scan -> TrimLimitEntry.findLimit(snapshot, scan.table()))
                .reduce(Timestamps.BEGINNING, Math::max);
    }

    /** Returns {@code timestamp} unless it precedes {@code earliestStart}, whose input begins at {@code retainedFrom}. */
    static long requireRetainedStart(long timestamp, long earliestStart, long retainedFrom) {
        if (timestamp < earliestStart) {
            throw AustralisException.invalid("start " + Timestamps.format(timestamp)
                    + " needs input before the retained input, which begins at " + Timestamps.format(retainedFrom)
                    + "; the earliest start of this query is " + Timestamps.format(earliestStart));
        }
        return timestamp;
    }

    /** Versions can be dated ahead of the streams that read them, so they do not count. */
    private long getLatestTime(QueryPlan plan) {
        List<QueryPlan.Scan> streamScans = IntStream.range(0, plan.scans().size())
                .filter(scan -> !plan.readsVersions(new QueryPlan.StageInput(true, scan)))
                .mapToObj(plan.scans()::get)
                .toList();
        long maxTime = Timestamps.BEGINNING;
        for (QueryPlan.Scan scan : streamScans) {
            CompletableFuture<Long> time = latestTimesByTable.get(scan.table());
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
