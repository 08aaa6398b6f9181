package org.australis.lab.skywatch.check;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.lab.skywatch.reference.QueryResult;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.lab.skywatch.traffic.TrafficSchemas;
import org.australis.lab.skywatch.workload.QueryFamily;
import org.australis.protocol.feed.MissingInput;

/**
 * Checks that each tentative row of one subscription can be a true result for a subset of the input, and that a row which differs
 * from the record comes with the name of missing input.
 *
 * <p>The check is exact for the joins, which are monotone. For an aggregate, the exact question is a subset sum, so the check
 * requires what every subset implies. {@code transient_alert} is not monotone, so its values are compared with the input instead.
 */
public final class TentativeRowChecker {
    /** The aggregates that cannot exceed their value over the complete input. */
    private static final List<String> MONOTONE_COLUMNS =
            List.of("hit_count", "beam_count", "site_count", "peak_snr", "max_dm", "total_width_ms");

    /** The averages of positive values, whose sums are therefore monotone. */
    private static final List<String> AVERAGE_COLUMNS = List.of("mean_snr", "mean_dm");

    private static final double ROUNDING_ALLOWANCE = 1 + 1e-9;
    private static final List<String> DETECTION_COLUMNS = List.of("stream_id", "ts", "dm", "snr");

    private final SubscriptionHistory history;
    private final QueryResult complete;
    private final SkyWatchTraffic traffic;
    private final AlertCandidates alertCandidates;
    private final QueryFamily family;
    private final LongOpenHashSet completeRowHashes;
    private final Long2ObjectOpenHashMap<IntArrayList> completeRowsByGroup = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectOpenHashMap<LongOpenHashSet> detectionHashesBySiteTick = new Long2ObjectOpenHashMap<>();

    /** {@code complete} is the query's failure-free result over {@code traffic}. */
    public TentativeRowChecker(
            SubscriptionHistory history,
            QueryResult complete,
            SkyWatchTraffic traffic,
            AlertCandidates alertCandidates) {
        this.alertCandidates = alertCandidates;
        this.history = history;
        this.complete = complete;
        this.traffic = traffic;
        family = history.getQuery().family();
        completeRowHashes = new LongOpenHashSet(complete.hashColumns(complete.rows(), complete.listColumnNames()));
        long[] groups = hashGroups(complete.rows());
        for (int row = 0; row < groups.length; row++) {
            completeRowsByGroup
                    .computeIfAbsent(groups[row], _ -> new IntArrayList())
                    .add(row);
        }
    }

    public List<Violation> findViolations() {
        List<Violation> violations = new ArrayList<>();
        for (SubscriptionHistory.Receipt receipt : history.listReceipts()) {
            if (receipt.event() instanceof QueryEvent.Tentative tentative
                    && !tentative.rows().isEmpty()) {
                checkEvent(tentative, receipt.time(), violations);
            }
        }
        return violations;
    }

    private void checkEvent(QueryEvent.Tentative event, long receiptTime, List<Violation> violations) {
        Batch rows = event.rows();
        long[] rowHashes = complete.hashColumns(rows, complete.listColumnNames());
        long[] groups = hashGroups(rows);
        long[] dueTimes = complete.getDueTimes(rows);
        boolean namesMissingInput =
                event.missing().stream().anyMatch(input -> input.cause() != MissingInput.Cause.UNCOMMITTED);
        for (int row = 0; row < rowHashes.length; row++) {
            if (completeRowHashes.contains(rowHashes[row])) {
                continue;
            }
            boolean isPossible = isResultOfSubset(rows, row, groups[row]);
            if (!isPossible || !namesMissingInput) {
                violations.add(new Violation(
                        isPossible ? Violation.Kind.UNNAMED : Violation.Kind.UNTRUE,
                        history,
                        dueTimes[row],
                        receiptTime - dueTimes[row],
                        Batch.EMPTY,
                        0,
                        rows.gather(new int[] {row}, 1)));
            }
        }
    }

    /** A session over a subset can start later and end earlier, so only its key identifies it. */
    private long[] hashGroups(Batch rows) {
        return complete.hashColumns(
                rows, family == QueryFamily.BURST_SESSION ? List.of("sky_cell") : family.getIdentityColumns());
    }

    /** The row is not in the complete result. */
    private boolean isResultOfSubset(Batch rows, int row, long group) {
        IntStream completeRows =
                completeRowsByGroup.getOrDefault(group, IntArrayList.of()).intStream();
        return switch (family) {
            case PAIR_COINCIDENCE, CONE_COINCIDENCE, COUNTERPART -> false;
            // Their HAVING clauses are monotone, so the complete result has the group.
            case SITE_CLUSTER, BEAM_HEALTH, SKY_HOTSPOT ->
                completeRows.anyMatch(completeRow -> isPartialAggregate(rows, row, completeRow));
            case BURST_SESSION ->
                completeRows.anyMatch(completeRow ->
                        isInsideSession(rows, row, completeRow) && isPartialAggregate(rows, row, completeRow));
            case BRIGHTEST ->
                isDetection(rows, row)
                        && completeRows.allMatch(completeRow ->
                                getNumber(rows, row, "row_rank") < getNumber(complete.rows(), completeRow, "row_rank"));
            case RFI_VETO -> isDetection(rows, row);
            case TRANSIENT_ALERT -> alertCandidates.supportsAlert(complete.schema(), rows, row);
        };
    }

    /** A subset with the group's whole {@code hit_count} gives the complete row, so a different row must have fewer. */
    private boolean isPartialAggregate(Batch rows, int row, int completeRow) {
        double hitCount = getNumber(rows, row, "hit_count");
        double completeHitCount = getNumber(complete.rows(), completeRow, "hit_count");
        return hitCount >= 1
                && hitCount < completeHitCount
                && selectColumns(MONOTONE_COLUMNS)
                        .allMatch(name -> getNumber(rows, row, name) <= getNumber(complete.rows(), completeRow, name))
                && selectColumns(AVERAGE_COLUMNS)
                        .allMatch(name -> getNumber(rows, row, name) * hitCount
                                <= getNumber(complete.rows(), completeRow, name)
                                        * completeHitCount
                                        * ROUNDING_ALLOWANCE);
    }

    private boolean isInsideSession(Batch rows, int row, int completeRow) {
        int startColumn = complete.schema().indexOf("window_start");
        return rows.getLongs(startColumn)[row] >= complete.rows().getLongs(startColumn)[completeRow]
                && complete.getDueTimes(rows)[row] <= complete.getDueTimes(complete.rows())[completeRow];
    }

    /** Returns whether the input has a detection with the row's values. */
    private boolean isDetection(Batch rows, int row) {
        int site = rows.getInts(complete.schema().indexOf("site"))[row];
        long time = rows.getLongs(complete.schema().indexOf("ts"))[row];
        if (site < 0 || site >= traffic.siteCount() || time < traffic.getTickStart(0)) {
            return false;
        }
        long tick = (time - traffic.getTickStart(0)) / SkyWatchTraffic.TICK_DURATION;
        return detectionHashesBySiteTick
                .computeIfAbsent(tick * traffic.siteCount() + site, _ -> hashDetections(site, tick))
                .contains(complete.hashColumns(rows.gather(new int[] {row}, 1), DETECTION_COLUMNS)[0]);
    }

    private LongOpenHashSet hashDetections(int site, long tick) {
        Batch detections = traffic.generateDetections(site, tick);
        return new LongOpenHashSet(
                new QueryResult(TrafficSchemas.DETECTIONS, detections).hashColumns(detections, DETECTION_COLUMNS));
    }

    private Stream<String> selectColumns(List<String> names) {
        return names.stream().filter(name -> complete.schema().indexOf(name) >= 0);
    }

    private double getNumber(Batch rows, int row, String columnName) {
        int column = complete.schema().indexOf(columnName);
        return rows.getColumn(column) instanceof Column.Doubles doubles
                ? doubles.values()[row]
                : (double) rows.getLongs(column)[row];
    }
}
