package org.australis.lab.skywatch.check;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.lab.skywatch.reference.SkyWatchInput;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.lab.skywatch.traffic.TrafficSchemas;
import org.australis.lab.skywatch.workload.QueryFamily;

/**
 * The detections that can contribute to a {@code transient_alert} over some subset of the input. A subset can lack every veto, so none
 * is applied. The constants are the weakest of that family's SQL. Thread-safe.
 */
public final class AlertCandidates {
    private static final double MIN_SNR = 8.5;
    private static final double MIN_PAIR_SNR = 19;
    private static final double MIN_DM = 50;
    private static final double DM_BIN_WIDTH = 8;
    private static final int MAX_RANK = 3;
    private static final int PAIR_TICK_COUNT = 2;
    private static final int NOTICE_TICK_COUNT = 5 * SkyWatchTraffic.TICKS_PER_SECOND;
    private static final long EVENT_WINDOW_NANOS = 250 * Timestamps.MILLISECOND;
    private static final int SUMMARY_TICK_COUNT = 10;

    private record Detection(long tick, int site, int skyCell, double dm, double snr) {}

    /** A cluster's {@code dm} and {@code snr} can come from different detections, so partners need only adjacent bins. */
    private record Pair(Detection first, double pairSnr) {}

    private final SkyWatchInput input;
    private final Map<Integer, NavigableSet<Long>> eventTimesByCell = new ConcurrentHashMap<>();
    private final Map<Integer, NavigableMap<Long, List<Detection>>> detectionsByCell;

    /** Generates all of {@code input} once. */
    public AlertCandidates(SkyWatchInput input) {
        this.input = input;
        detectionsByCell = LongStream.range(0, input.tickCount())
                .parallel()
                .boxed()
                .flatMap(tick -> selectDetections(input.traffic(), tick))
                .toList()
                .stream()
                .collect(Collectors.groupingBy(
                        Detection::skyCell, Collectors.groupingBy(Detection::tick, TreeMap::new, Collectors.toList())));
    }

    private static Stream<Detection> selectDetections(SkyWatchTraffic traffic, long tick) {
        Batch rows = traffic.generateAllDetections(tick, tick + 1);
        if (rows.isEmpty()) {
            return Stream.empty();
        }
        int[] sites = rows.getInts(TrafficSchemas.DETECTIONS.indexOf("site"));
        int[] skyCells = rows.getInts(TrafficSchemas.DETECTIONS.indexOf("sky_cell"));
        double[] dms = rows.getDoubles(TrafficSchemas.DETECTIONS.indexOf("dm"));
        double[] snrs = rows.getDoubles(TrafficSchemas.DETECTIONS.indexOf("snr"));
        return IntStream.range(0, rows.rowCount())
                .filter(row -> snrs[row] > MIN_SNR && computeBin(dms[row]) >= computeBin(MIN_DM))
                .mapToObj(row -> new Detection(tick, sites[row], skyCells[row], dms[row], snrs[row]));
    }

    /** Returns whether the input has detections or a notice for each value of a {@code transient_alert} row. */
    boolean supportsAlert(Schema schema, Batch rows, int row) {
        int skyCell = rows.getInts(schema.indexOf("sky_cell"))[row];
        double dm = rows.getDoubles(schema.indexOf("dm"))[row];
        double pairSnr = rows.getDoubles(schema.indexOf("pair_snr"))[row];
        ToLongFunction<String> getLong = name -> rows.getLongs(schema.indexOf(name))[row];
        long windowEnd = getLong.applyAsLong(QueryFamily.DUE_COLUMN) - SkyWatchTraffic.TICK_DURATION;
        long endTick = (windowEnd - input.getStartTime()) / SkyWatchTraffic.TICK_DURATION;
        List<Pair> pairs =
                streamPairs(skyCell, endTick - SUMMARY_TICK_COUNT, endTick).toList();
        return pairSnr > MIN_PAIR_SNR
                && pairs.stream().anyMatch(pair -> pair.pairSnr() == pairSnr)
                && dm > MIN_DM
                && pairs.stream().anyMatch(pair -> pair.first().dm() == dm)
                && isCountWithin(
                        getLong.applyAsLong("site_count"),
                        pairs.stream()
                                .map(pair -> pair.first().site())
                                .distinct()
                                .count())
                && isCountWithin(getLong.applyAsLong("repeat_count"), countEvents(skyCell, windowEnd))
                && isCountWithin(getLong.applyAsLong("row_rank"), MAX_RANK)
                && (rows.getColumn(schema.indexOf("notice_id")).isNull(row)
                        || hasNotice(getLong.applyAsLong("notice_id"), skyCell, endTick));
    }

    /** Returns the pairs whose first detection is in the ticks {@code [firstTick, endTick)}. */
    private Stream<Pair> streamPairs(int skyCell, long firstTick, long endTick) {
        NavigableMap<Long, List<Detection>> detections =
                detectionsByCell.getOrDefault(skyCell, Collections.emptyNavigableMap());
        return detections.subMap(firstTick, endTick).values().stream()
                .flatMap(List::stream)
                .flatMap(first -> detections.subMap(first.tick() - PAIR_TICK_COUNT, first.tick() + 1).values().stream()
                        .flatMap(List::stream)
                        .filter(second -> second.site() != first.site()
                                && Math.abs(computeBin(first.dm()) - computeBin(second.dm())) <= 1)
                        .map(second -> new Pair(first, first.snr() + second.snr())));
    }

    private int countEvents(int skyCell, long endTime) {
        return eventTimesByCell
                .computeIfAbsent(
                        skyCell,
                        _ -> streamPairs(skyCell, 0, input.tickCount())
                                .filter(pair -> pair.pairSnr() > MIN_PAIR_SNR)
                                .map(pair -> input.traffic()
                                        .getTickStart(pair.first().tick()))
                                .map(time -> time - time % EVENT_WINDOW_NANOS)
                                .collect(Collectors.toCollection(TreeSet::new)))
                .headSet(endTime)
                .size();
    }

    private boolean hasNotice(long noticeId, int skyCell, long endTick) {
        return LongStream.range(endTick - SUMMARY_TICK_COUNT - NOTICE_TICK_COUNT, endTick)
                .mapToObj(input.traffic()::generateNotices)
                .anyMatch(notices -> IntStream.range(0, notices.rowCount())
                        .anyMatch(row -> notices.getLongs(TrafficSchemas.NOTICES.indexOf("notice_id"))[row] == noticeId
                                && notices.getInts(TrafficSchemas.NOTICES.indexOf("sky_cell"))[row] == skyCell));
    }

    private static boolean isCountWithin(long count, long maxCount) {
        return count >= 1 && count <= maxCount;
    }

    private static int computeBin(double dm) {
        return (int) (dm / DM_BIN_WIDTH);
    }
}
