package org.australis.lab.skywatch.check;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.lab.skywatch.reference.InputView;
import org.australis.lab.skywatch.reference.QueryResult;
import org.australis.lab.skywatch.workload.QueryFamily;
import org.australis.lab.skywatch.workload.SkyWatchQuery;

/**
 * Rows that must reach a subscriber within max_delay of their due time.
 *
 * <p>Around an outage, a correct engine may answer from any input between a smallest and a largest view. A row is
 * required if it is in the results over both, which for these queries puts it in the result over every view between.
 *
 * @param exact for each row, whether all its values are the same over every admissible view
 * @param minDeadline no row has to arrive before this time
 */
public record RequiredRows(Batch rows, boolean[] exact, long minDeadline) {
    /** Requires every row of the failure-free result. */
    public static List<RequiredRows> selectAll(QueryResult complete) {
        boolean[] exact = new boolean[complete.rows().rowCount()];
        Arrays.fill(exact, true);
        return List.of(new RequiredRows(complete.rows(), exact, Timestamps.BEGINNING));
    }

    /**
     * Selects the rows of a subscription that went through an outage.
     *
     * @param results returns the query's result over a view
     * @param recoveryTime when the subscription was stable and current again
     */
    public static List<RequiredRows> selectAroundOutage(
            SkyWatchQuery query,
            Reachability reachability,
            long recoveryTime,
            Function<InputView, QueryResult> results) {
        QueryResult complete = results.apply(InputView.COMPLETE);
        QueryResult smallest = results.apply(reachability.createSmallestView());
        QueryResult largest = results.apply(reachability.createLargestViewBeforeHealing());
        // A row may be computed at any time up to max_delay after its due time, from what is reachable by then.
        long firstAffectedTime = reachability.outage().cutStart() - query.maxDelayNanos();
        long firstHealedTime = reachability.outage().healStart() - query.maxDelayNanos();
        QueryFamily family = query.family();
        // A transient alert that is equal over two different views can have other values over a view between them.
        boolean boundsValues = family != QueryFamily.TRANSIENT_ALERT
                || (reachability.hasChain() && reachability.unreachableRegions().isEmpty());
        RequiredRows correctionRows =
                intersectResults(family, smallest, complete, firstHealedTime, recoveryTime, boundsValues);
        List<RequiredRows> required = new ArrayList<>(List.of(
                intersectResults(family, complete, complete, Timestamps.BEGINNING, firstAffectedTime, true),
                intersectResults(family, smallest, largest, firstAffectedTime, firstHealedTime, boundsValues),
                correctionRows,
                intersectResults(family, complete, complete, recoveryTime, Timestamps.END, true)));
        if (reachability.needsFallbackHead()) {
            QueryResult fallback = results.apply(reachability.createSmallestFallbackView());
            long startTime = reachability.outage().cutEnd() + Reachability.FALLBACK_START_NANOS;
            required.add(intersectResults(family, fallback, largest, firstAffectedTime, firstHealedTime, boundsValues)
                    .postponeUntil(startTime));
            required.add(intersectResults(family, fallback, complete, firstHealedTime, recoveryTime, boundsValues)
                    .removeRows(correctionRows, complete)
                    .postponeUntil(startTime));
        }
        return required;
    }

    private RequiredRows postponeUntil(long time) {
        return new RequiredRows(rows, exact, time);
    }

    /** Both sets are rows of {@code result}. */
    private RequiredRows removeRows(RequiredRows other, QueryResult result) {
        LongOpenHashSet otherHashes = new LongOpenHashSet(result.hashColumns(other.rows, result.listColumnNames()));
        long[] hashes = result.hashColumns(rows, result.listColumnNames());
        int[] indexes = IntStream.range(0, hashes.length)
                .filter(row -> !otherHashes.contains(hashes[row]))
                .toArray();
        boolean[] keptExact = new boolean[indexes.length];
        for (int row = 0; row < indexes.length; row++) {
            keptExact[row] = exact[indexes[row]];
        }
        return new RequiredRows(rows.gather(indexes, indexes.length), keptExact, minDeadline);
    }

    /**
     * Returns the rows of {@code larger} that are due in {@code [from, to)} and are also in {@code smaller}.
     *
     * @param boundsValues whether a row that is equal in both results has those values over every view between
     */
    private static RequiredRows intersectResults(
            QueryFamily family, QueryResult smaller, QueryResult larger, long from, long to, boolean boundsValues) {
        Batch candidates = selectByDueTime(larger, from, to);
        Batch others = selectByDueTime(smaller, from, to);
        List<String> invariantColumns = family.listInvariantColumns();
        List<String> allColumns = larger.listColumnNames();
        LongOpenHashSet otherKeys = new LongOpenHashSet(smaller.hashColumns(others, invariantColumns));
        LongOpenHashSet otherRows = new LongOpenHashSet(smaller.hashColumns(others, allColumns));
        long[] keys = larger.hashColumns(candidates, invariantColumns);
        long[] rowHashes = larger.hashColumns(candidates, allColumns);
        IntArrayList selectedRows = new IntArrayList();
        boolean[] exact = new boolean[keys.length];
        for (int row = 0; row < keys.length; row++) {
            if (otherKeys.contains(keys[row])) {
                exact[selectedRows.size()] = boundsValues && otherRows.contains(rowHashes[row]);
                selectedRows.add(row);
            }
        }
        return new RequiredRows(
                candidates.gather(selectedRows.elements(), selectedRows.size()), exact, Timestamps.BEGINNING);
    }

    private static Batch selectByDueTime(QueryResult result, long from, long to) {
        Batch rows = result.rows();
        return new Batch(rows.rowCount(), result.getDueTimes(rows), rows.columns()).slice(from, to);
    }
}
