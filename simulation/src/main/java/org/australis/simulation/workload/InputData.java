package org.australis.simulation.workload;

import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Durations;
import org.australis.sql.catalog.MemoryCatalog;
import org.australis.sql.catalog.SqlCatalog;
import org.australis.sql.statement.StatementParser;
import org.australis.testkit.SimulatedWorld;

/**
 * The input of a simulation, as a pure function of the seed. Time is cut into ticks of 100 ms from the world's origin.
 * Each site has two streams of {@code events}, and site 0 also has the only streams of {@code notices} and {@code versions}.
 *
 * <p>Within one cell and any 500 ms, each event has a different bit set in {@code row_mask}. The sum of that column
 * therefore identifies exactly which events an aggregate has counted.
 *
 * @param hasIndependentBoundaries whether each stream of {@code events} ends its segments at a phase of its own. A site then has further streams
 *     without rows, so that its region's members round the boundaries. The rows of a tick are still sent at its end.
 */
public record InputData(long seed, boolean hasIndependentBoundaries) {
    public static final long TICK_NANOS = 100 * Timestamps.MILLISECOND;
    public static final String EVENTS = "events";
    public static final String NOTICES = "notices";
    public static final String VERSIONS = "versions";
    public static final String LABELS = "labels";
    public static final String SCHEMA_SQL = """
            CREATE TABLE events (
              ts TIMESTAMP(6) NOT NULL, stream_id INT NOT NULL, site INT NOT NULL, id BIGINT NOT NULL,
              cell INT NOT NULL, row_mask BIGINT NOT NULL, amount DOUBLE
            ) WITH (time_column = 'ts', stream_column = 'stream_id', site_column = 'site');
            CREATE TABLE notices (ts TIMESTAMP(6) NOT NULL, stream_id INT NOT NULL, id BIGINT NOT NULL, cell INT NOT NULL)
              WITH (time_column = 'ts', stream_column = 'stream_id');
            CREATE TABLE versions (ts TIMESTAMP(6), stream_id INT NOT NULL, id BIGINT NOT NULL, cell INT PRIMARY KEY);
            CREATE REFERENCE TABLE labels (cell INT NOT NULL, label VARCHAR NOT NULL);
            """;

    static final int MAX_SITE_COUNT = 12;

    /** Of each table that has streams. */
    static final int STREAM_COLUMN = 1;

    static final SqlCatalog CATALOG = MemoryCatalog.fromStatements(StatementParser.parseScript(SCHEMA_SQL));

    private static final int CELL_COUNT = 6;
    private static final int EMPTY_STREAM_COUNT = 18;
    private static final int TICKS_PER_MASK = 5;
    /** Their sum depends on the order of addition unless it is exact. */
    private static final double[] EXTREME_AMOUNTS = {1e16, -1e16, 0.0, -0.0, 1e-9};

    public InputData(long seed) {
        this(seed, false);
    }

    /** Returns {@link #SCHEMA_SQL} with a retention on its unversioned tables, unless that is {@code Timestamps.END}. */
    public static String formatSchema(long retentionNanos) {
        return retentionNanos == Timestamps.END
                ? SCHEMA_SQL
                : SCHEMA_SQL.replace(
                        "WITH (", "WITH (retention = '" + Durations.formatDuration(retentionNanos) + "', ");
    }

    /** Returns the event time at which a tick begins. */
    public static long getTickStart(int tick) {
        return SimulatedWorld.WALL_CLOCK_ORIGIN + tick * TICK_NANOS;
    }

    public static int getTick(long eventTime) {
        return (int) Math.floorDiv(eventTime - SimulatedWorld.WALL_CLOCK_ORIGIN, TICK_NANOS);
    }

    public static List<String> listTables(int site) {
        return site == 0 ? List.of(EVENTS, NOTICES, VERSIONS) : List.of(EVENTS);
    }

    public List<String> listStreams(String table, int site) {
        if (!table.equals(EVENTS)) {
            return List.of("0");
        }
        int firstEmptyStream = 2 * MAX_SITE_COUNT + site * EMPTY_STREAM_COUNT;
        return IntStream.concat(
                        IntStream.of(2 * site, 2 * site + 1),
                        IntStream.range(
                                firstEmptyStream,
                                firstEmptyStream + (hasIndependentBoundaries ? EMPTY_STREAM_COUNT : 0)))
                .mapToObj(String::valueOf)
                .toList();
    }

    /**
     * Returns by how much the independent boundaries of a stream of {@code events} follow the ends of ticks. It is negative for the first stream
     * of a site, which has the rows up to that boundary. The second stream has the others, and its boundaries precede them.
     */
    public long getBoundaryOffset(int stream) {
        long maxPhase = stream < 2 * MAX_SITE_COUNT && stream % 2 == 1
                ? getBoundaryOffset(stream - 1) + TICK_NANOS
                : TICK_NANOS - Timestamps.MICROSECOND;
        long phase = (1 + new SplittableRandom(31 * seed + stream).nextLong(maxPhase / Timestamps.MICROSECOND))
                * Timestamps.MICROSECOND;
        return stream < 2 * MAX_SITE_COUNT && stream % 2 == 0 ? phase - TICK_NANOS : phase;
    }

    public static Batch selectStreamRows(Batch rows, int stream) {
        int[] indexes = IntStream.range(0, rows.rowCount())
                .filter(row -> rows.getInts(STREAM_COLUMN)[row] == stream)
                .toArray();
        return indexes.length == 0 ? Batch.EMPTY : rows.gather(indexes, indexes.length);
    }

    public static Batch createLabels() {
        BatchBuilder builder = createBuilder(LABELS);
        for (int cell = 0; cell < CELL_COUNT; cell += 2) {
            builder.getColumn(0).appendInt(cell);
            builder.getColumn(1).appendString("label " + cell);
            builder.endRow(0);
        }
        return builder.build();
    }

    public Batch generateRows(String table, int site, int tick) {
        boolean events = table.equals(EVENTS);
        long tickId = (long) tick * MAX_SITE_COUNT + site;
        SplittableRandom random = new SplittableRandom(seed * 1_000_000_007L + 2 * tickId + (events ? 0 : 1)).split();
        BatchBuilder builder = createBuilder(table);
        for (int cell = 0; cell < CELL_COUNT; cell++) {
            if (random.nextInt(events ? 5 : 20) != 0) {
                continue;
            }
            long time = getTickStart(tick) + drawOffset(random);
            int column = 0;
            builder.getColumn(column++).appendLong(time);
            builder.getColumn(column++).appendInt(events ? drawStream(site, time - getTickStart(tick), random) : 0);
            if (events) {
                builder.getColumn(column++).appendInt(site);
            }
            builder.getColumn(column++).appendLong(tickId * 10 + cell);
            builder.getColumn(column++).appendInt(cell);
            if (events) {
                builder.getColumn(column++).appendLong(computeRowMask(site, tick));
                appendAmount(builder.getColumn(column), random);
            }
            builder.endRow(time);
        }
        return builder.rowCount() == 0 ? Batch.EMPTY : builder.buildWithTimeColumn(0);
    }

    private int drawStream(int site, long offset, RandomGenerator random) {
        if (hasIndependentBoundaries) {
            return offset < getBoundaryOffset(2 * site) + TICK_NANOS ? 2 * site : 2 * site + 1;
        }
        return 2 * site + random.nextInt(2);
    }

    /** Favors the first and last microsecond of a tick, which are edges of segments and windows. */
    private static long drawOffset(RandomGenerator random) {
        return switch (random.nextInt(5)) {
            case 0 -> 0;
            case 1 -> TICK_NANOS - Timestamps.MICROSECOND;
            default -> random.nextLong(TICK_NANOS / Timestamps.MICROSECOND) * Timestamps.MICROSECOND;
        };
    }

    private static void appendAmount(ColumnBuilder column, RandomGenerator random) {
        switch (random.nextInt(10)) {
            case 0 -> column.appendNull();
            case 1, 2 -> column.appendDouble(EXTREME_AMOUNTS[random.nextInt(EXTREME_AMOUNTS.length)]);
            default -> column.appendDouble(random.nextDouble(100));
        }
    }

    private static BatchBuilder createBuilder(String table) {
        return new BatchBuilder(Objects.requireNonNull(CATALOG.findTable(table)).schema(), CELL_COUNT);
    }

    private static long computeRowMask(int site, int tick) {
        return 1L << (tick % TICKS_PER_MASK * MAX_SITE_COUNT + site);
    }
}
