package org.australis.benchmarks.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchCodec;
import org.australis.core.batch.Column;
import org.australis.core.time.Timestamps;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.lab.skywatch.traffic.TrafficSchemas;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;

/** Records Sky Watch traffic: 3,000 streams and 49,152 Zipf-distributed sky cells. */
public final class DetectionInput {
    public static final int RATE = 400_000;
    public static final int STREAM_COUNT = 3000;
    public static final int CELL_COUNT = 49_152;

    /** The table of the queries A to E begins with the columns that they read. */
    private static final String TABLE_SQL = """
    CREATE TABLE detections (ts TIMESTAMP(6) NOT NULL, stream_id INT NOT NULL, site INT NOT NULL, sky_cell INT NOT NULL, $doubles)
      WITH (stream_column = 'stream_id', site_column = 'site');
    """;

    private static final List<String> DOUBLE_COLUMNS = List.of("snr", "ra", "decl", "dm", "width_ms");

    public static final int STREAM = 1;
    public static final int SITE = 2;
    public static final int CELL = 3;
    public static final int SNR = 4;

    private DetectionInput() {}

    public static SkyWatchTraffic createTraffic(long seed, int rate) {
        return new SkyWatchTraffic(seed, rate, SkyWatchTraffic.FULL_SITE_COUNT, RecordedInput.START_TIME);
    }

    /** Returns the statement that creates the table of the queries A to E. A narrow one lacks the unread columns. */
    public static String formatTableSql(boolean isNarrow) {
        return TABLE_SQL.replace(
                "$doubles",
                streamDoubleColumns(isNarrow)
                        .map(name -> name + " DOUBLE NOT NULL")
                        .collect(Collectors.joining(", ")));
    }

    /** Records the table of the queries A to E, with one batch for each region and tick. */
    static RecordedInput recordTable(long seed, int rate, boolean isNarrow) {
        SkyWatchTraffic traffic = createTraffic(seed, rate);
        return recordRegions(
                (regionIndex, tick) -> arrangeColumns(generateRegion(traffic, regionIndex, tick), isNarrow));
    }

    static RecordedInput recordSkyWatchTables(long seed, int rate) {
        SkyWatchTraffic traffic = createTraffic(seed, rate);
        RecordedInput input = recordRegions((regionIndex, tick) -> generateRegion(traffic, regionIndex, tick));
        for (long tick = 0; tick < RecordedInput.TICK_COUNT; tick++) {
            addBatch(input.getBatches(tick), SkyWatchWorkload.NOTICES_TABLE, traffic.generateNotices(tick));
        }
        return input;
    }

    /** Deals the detections out to {@code partCount} inputs, after moving {@code hotShare} of them to cell 0. */
    public static List<RecordedInput> recordParts(long seed, int partCount, double hotShare) {
        SkyWatchTraffic traffic = createTraffic(seed, RATE);
        SplittableRandom random = new SplittableRandom(seed);
        List<RecordedInput> parts = Stream.generate(() -> new RecordedInput(new ArrayList<>()))
                .limit(partCount)
                .toList();
        for (long tick = 0; tick < RecordedInput.TICK_COUNT; tick++) {
            Batch batch = arrangeColumns(traffic.generateAllDetections(tick, tick + 1), false);
            int[] cells = batch.getInts(CELL);
            Arrays.setAll(cells, row -> random.nextDouble() < hotShare ? 0 : cells[row]);
            for (int part = 0; part < partCount; part++) {
                int[] rows = IntStream.iterate(part, row -> row < batch.rowCount(), row -> row + partCount)
                        .toArray();
                parts.get(part).ticks().add(new ArrayList<>());
                addBatch(
                        parts.get(part).ticks().getLast(),
                        SkyWatchWorkload.DETECTIONS_TABLE,
                        batch.gather(rows, rows.length));
            }
        }
        return parts;
    }

    static Batch generateRows(SkyWatchTraffic traffic, int regionIndex, long tick) {
        return arrangeColumns(generateRegion(traffic, regionIndex, tick), false);
    }

    private static Stream<String> streamDoubleColumns(boolean isNarrow) {
        return DOUBLE_COLUMNS.stream().limit(isNarrow ? 1 : DOUBLE_COLUMNS.size());
    }

    private static Batch arrangeColumns(Batch batch, boolean isNarrow) {
        if (batch.isEmpty()) {
            return batch;
        }
        Column[] columns = Stream.concat(
                        Stream.of(batch.columns()).limit(SNR),
                        streamDoubleColumns(isNarrow)
                                .map(name -> batch.getColumn(TrafficSchemas.DETECTIONS.indexOf(name))))
                .toArray(Column[]::new);
        return new Batch(batch.rowCount(), batch.times(), columns);
    }

    /** Returns the detections of one region in one tick, with times in whole milliseconds. */
    private static Batch generateRegion(SkyWatchTraffic traffic, int regionIndex, long tick) {
        return truncateTimes(Batch.concatenate(SkyWatchWorkload.listSites(regionIndex).stream()
                .map(site -> traffic.generateDetections(site, tick))
                .toList()));
    }

    private static RecordedInput recordRegions(BiFunction<Integer, Integer, Batch> rowsByRegionAndTick) {
        List<List<RecordedInput.EncodedBatch>> ticks = new ArrayList<>();
        for (int tick = 0; tick < RecordedInput.TICK_COUNT; tick++) {
            ticks.add(new ArrayList<>());
            for (int regionIndex = 0; regionIndex < SkyWatchWorkload.FULL_REGION_COUNT; regionIndex++) {
                addBatch(
                        ticks.getLast(),
                        SkyWatchWorkload.DETECTIONS_TABLE,
                        rowsByRegionAndTick.apply(regionIndex, tick));
            }
        }
        return new RecordedInput(ticks);
    }

    private static void addBatch(List<RecordedInput.EncodedBatch> batches, String table, Batch rows) {
        if (!rows.isEmpty()) {
            batches.add(new RecordedInput.EncodedBatch(
                    table, BatchCodec.encode(rows), new long[] {RecordedInput.CYCLE_DURATION}));
        }
    }

    private static Batch truncateTimes(Batch batch) {
        for (int row = 0; row < batch.rowCount(); row++) {
            batch.times()[row] -= batch.times()[row] % Timestamps.MILLISECOND;
        }
        return batch;
    }
}
