package org.australis.simulation.workload;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Durations;
import org.australis.engine.plan.Placement;
import org.australis.sql.statement.PlannerOptions;
import org.jspecify.annotations.Nullable;

/** Queries over {@link InputData} that together use every kind of operator. */
public enum QueryTemplate {
    ALL_EVENTS(Shape.MONOTONIC, 0, "SELECT * FROM events"),
    /** Emits equal rows. */
    PROJECTION(Shape.MONOTONIC, 0, "SELECT cell / 3 AS cell_group FROM events WHERE amount > 20"),
    UNION(Shape.MONOTONIC, 0, "SELECT id, cell FROM events WHERE cell < 2 UNION ALL SELECT id, cell FROM notices"),
    REFERENCE_JOIN(Shape.MONOTONIC, 0, "SELECT e.id, l.label FROM events e JOIN labels l ON e.cell = l.cell"),
    SELF_JOIN(Shape.MONOTONIC, 200, """
            SELECT a.id AS first_id, b.id AS second_id FROM events a JOIN events b
              ON a.cell = b.cell AND a.id < b.id
             AND b.ts BETWEEN a.ts - INTERVAL '0.2' SECOND AND a.ts + INTERVAL '0.2' SECOND"""),
    TUMBLE(Shape.MASKED, 500, """
            SELECT cell, COUNT(*) AS row_count, SUM(row_mask) AS mask_sum, SUM(amount) AS total,
                   COUNT(DISTINCT site) AS site_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
            GROUP BY window_start, window_end, cell"""),
    HOP(Shape.MASKED, 500, """
            SELECT cell, COUNT(*) AS row_count, SUM(row_mask) AS mask_sum, AVG(amount) AS mean
            FROM TABLE(HOP(TABLE events, DESCRIPTOR(ts), INTERVAL '0.1' SECOND, INTERVAL '0.5' SECOND))
            GROUP BY window_start, window_end, cell"""),
    /** The only query that reads just one site. */
    FIRST_SITE(Shape.MASKED, 250, """
            SELECT cell, COUNT(*) AS row_count, SUM(row_mask) AS mask_sum
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
            WHERE site = 0 GROUP BY window_start, window_end, cell"""),
    LONG_HOP(Shape.CONVEX, 10_000, """
            SELECT cell, COUNT(*) AS row_count, MAX(amount) AS peak
            FROM TABLE(HOP(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '10' SECOND))
            GROUP BY window_start, window_end, cell"""),
    SESSION(Shape.CONVEX, Long.MAX_VALUE, """
            SELECT cell, window_start, COUNT(*) AS row_count
            FROM TABLE(SESSION(TABLE events PARTITION BY cell, DESCRIPTOR(ts), INTERVAL '0.1' SECOND))
            GROUP BY window_start, window_end, cell"""),
    TOP_N(Shape.CONVEX, 1000, """
            SELECT id, amount, row_rank
            FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY amount DESC, id) AS row_rank
                  FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND)))
            WHERE row_rank <= 3"""),
    OVER(Shape.CONVEX, 2000, """
            SELECT id, COUNT(*) OVER (PARTITION BY cell ORDER BY ts
                                      RANGE BETWEEN INTERVAL '2' SECOND PRECEDING AND CURRENT ROW) AS row_count
            FROM events"""),
    LEFT_JOIN(Shape.CONVEX, 1100, """
            SELECT e.id, n.id AS notice_id FROM events e LEFT JOIN notices n
              ON e.cell = n.cell AND n.ts BETWEEN e.ts - INTERVAL '1' SECOND AND e.ts + INTERVAL '0.1' SECOND"""),
    ANTI_JOIN(Shape.CONVEX, 300, """
            SELECT e.id FROM events e WHERE NOT EXISTS (
              SELECT 1 FROM events v WHERE v.cell = e.cell AND v.amount > 80
                AND v.ts BETWEEN e.ts - INTERVAL '0.15' SECOND AND e.ts + INTERVAL '0.15' SECOND)"""),
    FULL_WINDOW_JOIN(Shape.CONVEX, 500, """
            SELECT e.id, n.id AS notice_id FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '0.5' SECOND)) e
            FULL JOIN TABLE(TUMBLE(TABLE notices, DESCRIPTOR(ts), INTERVAL '0.5' SECOND)) n USING (window_end, cell)"""),
    SEMI_JOIN(Shape.CONVEX, 300, """
            SELECT e.id FROM events e SEMI JOIN events v ON v.cell = e.cell AND v.id <> e.id
              AND v.ts BETWEEN e.ts - INTERVAL '0.15' SECOND AND e.ts + INTERVAL '0.15' SECOND"""),
    NEAREST(Shape.CONVEX, 600, """
            SELECT e.id, n.id AS nearest_id, l.label FROM events e
            LEFT JOIN LATERAL (
              SELECT v.id FROM events v WHERE v.cell = e.cell AND v.id <> e.id
                AND v.ts BETWEEN e.ts - INTERVAL '0.5' SECOND AND e.ts + INTERVAL '0.1' SECOND
              ORDER BY ABS(v.amount - e.amount) LIMIT 2) n ON TRUE
            CROSS JOIN LATERAL (SELECT label FROM labels ORDER BY ABS(labels.cell - e.cell) LIMIT 1) l"""),
    TEMPORAL_JOIN(Shape.CONVEX, Long.MAX_VALUE, """
            SELECT e.id, v.id AS version_id FROM events e
            LEFT JOIN versions FOR SYSTEM_TIME AS OF e.ts AS v ON v.cell = e.cell"""),
    /** With a start, the stage of its temporal join begins earlier than the stages before and after it. */
    NEAREST_VERSION(Shape.GENERAL, Long.MAX_VALUE, """
            WITH cells AS (
              SELECT window_time AS ts, cell FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '0.1' SECOND))
              GROUP BY window_start, window_time, cell)
            SELECT c.ts, SUM(n.id) AS id_sum FROM cells c, LATERAL (
              SELECT v.id FROM versions FOR SYSTEM_TIME AS OF c.ts AS v
              WHERE ABS(v.cell - c.cell) <= 1 ORDER BY v.ts LIMIT 1) n
            GROUP BY c.ts"""),
    /** Its branches read different tables. */
    GROUPED_UNION(Shape.CONVEX, 1000, """
            WITH sightings AS (SELECT ts, cell FROM events WHERE cell < 4 UNION ALL SELECT ts, cell FROM notices)
            SELECT cell, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE sightings, DESCRIPTOR(ts), INTERVAL '1' SECOND))
            GROUP BY window_start, window_end, cell"""),
    /** With a start, its inner windows that begin before the start must be computed in full. */
    UNION_OF_WINDOWS(Shape.GENERAL, 2500, """
            WITH counts AS (
              SELECT window_time AS ts, cell, COUNT(*) AS row_count
              FROM TABLE(HOP(TABLE events, DESCRIPTOR(ts), INTERVAL '0.5' SECOND, INTERVAL '2' SECOND))
              GROUP BY window_start, window_end, window_time, cell
              UNION ALL
              SELECT window_time AS ts, cell, COUNT(*) AS row_count
              FROM TABLE(TUMBLE(TABLE notices, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
              GROUP BY window_start, window_end, window_time, cell)
            SELECT cell, SUM(row_count) AS total
            FROM TABLE(TUMBLE(TABLE counts, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
            GROUP BY window_start, window_end, cell"""),
    CUMULATE(Shape.CONVEX, 3000, """
            SELECT cell, window_end, COUNT(*) AS row_count, STDDEV(amount) AS spread, ARG_MAX(id, amount) AS peak_id
            FROM TABLE(CUMULATE(TABLE events, DESCRIPTOR(ts), INTERVAL '0.5' SECOND, INTERVAL '3' SECOND))
            GROUP BY window_start, window_end, cell"""),

    ROLLUP(Shape.CONVEX, 500, """
            SELECT cell, ARRAY_AGG(id ORDER BY amount DESC) AS ids, MAX(CAST(amount AS REAL)) AS peak
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
            GROUP BY window_start, window_end, ROLLUP (cell)"""),

    RANK(Shape.CONVEX, 500, """
            SELECT id, RANK() OVER (PARTITION BY window_end, cell ORDER BY amount) AS amount_rank,
              DENSE_RANK() OVER (PARTITION BY window_end ORDER BY cell) AS cell_rank
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
            QUALIFY cell_rank <= 3"""),

    LAG_AND_ROWS(Shape.CONVEX, Long.MAX_VALUE, """
            SELECT id, LAG(id, 3) OVER w AS earlier_id, SUM(amount) OVER (w ROWS 3 PRECEDING) AS total
            FROM events WINDOW w AS (PARTITION BY cell ORDER BY ts)"""),

    CLUSTER(Shape.GENERAL, Long.MAX_VALUE, """
            SELECT cell, cluster_id, window_start, COUNT(*) AS row_count
            FROM TABLE(CLUSTER(TABLE events PARTITION BY cell, DESCRIPTOR(ts), INTERVAL '0.3' SECOND,
              DESCRIPTOR(amount), 30, INTERVAL '0.7' SECOND))
            GROUP BY window_start, window_end, cell, cluster_id"""),

    THROTTLE(Shape.GENERAL, Long.MAX_VALUE, """
            SELECT id FROM TABLE(THROTTLE(TABLE events PARTITION BY cell, DESCRIPTOR(ts), INTERVAL '0.7' SECOND))"""),

    /** Four stateful operators in a chain. */
    PIPELINE(Shape.GENERAL, 3000, """
            WITH counts AS (
              SELECT window_start AS ts, cell, COUNT(*) AS row_count
              FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '0.1' SECOND))
              GROUP BY window_start, window_end, cell),
            history AS (
              SELECT ts, cell, SUM(row_count) OVER (PARTITION BY cell ORDER BY ts
                       RANGE BETWEEN INTERVAL '1' SECOND PRECEDING AND CURRENT ROW) AS recent_count
              FROM counts),
            summary AS (
              SELECT window_start, window_end, cell, MAX(recent_count) AS peak_count
              FROM TABLE(TUMBLE(TABLE history, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
              GROUP BY window_start, window_end, cell)
            SELECT cell, peak_count, row_rank
            FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                               ORDER BY peak_count DESC, cell) AS row_rank FROM summary)
            WHERE row_rank <= 2"""),
    /** Eight stateful operators in a chain. */
    DEEP_PIPELINE(Shape.GENERAL, 3000, """
        WITH counts AS (
          SELECT window_time AS ts, cell, COUNT(*) AS row_count
          FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '0.1' SECOND))
          GROUP BY window_start, window_time, cell),
        history AS (
          SELECT ts, cell, SUM(row_count) OVER (PARTITION BY cell ORDER BY ts
            RANGE BETWEEN INTERVAL '1' SECOND PRECEDING AND CURRENT ROW) AS recent_count
          FROM counts),
        pairs AS (
          SELECT a.ts, a.cell, a.recent_count + b.recent_count AS pair_count FROM history a JOIN history b
          ON a.cell = b.cell AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts),
        sums AS (
          SELECT window_time AS ts, cell, SUM(pair_count) AS total
          FROM TABLE(TUMBLE(TABLE pairs, DESCRIPTOR(ts), INTERVAL '0.1' SECOND))
          GROUP BY window_start, window_time, cell),
        trends AS (
          SELECT ts, cell, MAX(total) OVER (PARTITION BY cell ORDER BY ts
            RANGE BETWEEN INTERVAL '0.5' SECOND PRECEDING AND CURRENT ROW) AS peak
          FROM sums),
        peaks AS (
          SELECT window_time AS ts, cell, MIN(peak) AS low_peak
          FROM TABLE(TUMBLE(TABLE trends, DESCRIPTOR(ts), INTERVAL '0.1' SECOND))
          GROUP BY window_start, window_time, cell),
        levels AS (
          SELECT ts, cell, SUM(low_peak) OVER (PARTITION BY cell ORDER BY ts
            RANGE BETWEEN INTERVAL '0.5' SECOND PRECEDING AND CURRENT ROW) AS peak_sum
          FROM peaks)
        SELECT cell, peak_sum, row_rank
        FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                           ORDER BY peak_sum DESC, cell, ts) AS row_rank
              FROM TABLE(TUMBLE(TABLE levels, DESCRIPTOR(ts), INTERVAL '0.5' SECOND)))
        WHERE row_rank <= 2"""),
    /** Eight stateful operators with overlapping frames. */
    FRAME_CHAIN(Shape.GENERAL, 800, formatFrameChain(7, "mismatch_count")),
    /** Like {@code transient_alert}, it has a frame that is longer than an outage after several short ones. */
    LONG_FRAME_CHAIN(
            Shape.GENERAL,
            60_400,
            formatFrameChain(
                    3,
                    "SUM(mismatch_count) OVER (PARTITION BY cell ORDER BY ts RANGE INTERVAL '60' SECOND PRECEDING)")),
    /** Compares each step of a cumulative sum of positive values with the previous step. */
    CUMULATE_CHAIN(Shape.GENERAL, 3100, """
            WITH steps AS (
              SELECT window_time AS ts, window_start, cell, SUM(id) AS total
              FROM TABLE(CUMULATE(TABLE events, DESCRIPTOR(ts), INTERVAL '0.1' SECOND, INTERVAL '3' SECOND))
              GROUP BY window_start, window_end, window_time, cell)
            SELECT cell, total, CAST(CASE WHEN MAX(total) OVER w > total THEN 1 ELSE 0 END AS BIGINT) AS mismatch_count
            FROM steps WINDOW w AS (PARTITION BY cell, window_start ORDER BY ts RANGE INTERVAL '0.1' SECOND PRECEDING)"""),
    VIEW_OF_GROUPS(Shape.GENERAL, null, 0L, """
            SELECT cell, COUNT(*) AS row_count, SUM(amount) AS total, COUNT(DISTINCT site) AS site_count, ARG_MAX(id, ts) AS last_id
            FROM events GROUP BY cell"""),
    VIEW_WITH_TTL(Shape.GENERAL, 200 * Timestamps.MILLISECOND, 0L, """
            SELECT cell, COUNT(*) AS row_count, COUNT(DISTINCT site) AS site_count FROM events GROUP BY cell"""),
    VIEW_WITH_INTERVAL(Shape.GENERAL, null, 500 * Timestamps.MILLISECOND, """
            SELECT cell, COUNT(*) AS row_count, MAX(amount) AS peak FROM events GROUP BY cell HAVING COUNT(*) > 1"""),
    VIEW_OF_LATEST_ROWS(Shape.GENERAL, null, 0L, """
            SELECT id, cell FROM events QUALIFY ROW_NUMBER() OVER (PARTITION BY cell ORDER BY ts DESC, id) = 1"""),
    VIEW_OF_TOP_N(Shape.GENERAL, null, 0L, """
            SELECT id, cell, ROW_NUMBER() OVER (PARTITION BY cell ORDER BY id / 1000 DESC, amount) AS row_rank
            FROM events QUALIFY row_rank <= 3"""),
    UNBOUNDED_FRAME(Shape.CONVEX, Long.MAX_VALUE, """
            SELECT id, COUNT(*) OVER (PARTITION BY cell ORDER BY ts) AS row_count FROM events"""),
    UNBOUNDED_JOIN(Shape.MONOTONIC, Timestamps.END, null, """
            SELECT e.id, n.id AS notice_id FROM events e JOIN notices n
            ON e.cell = n.cell AND MOD(e.id / 120, 50) = MOD(n.id / 120, 50)""");

    /** Materialized views, and the other queries whose state has all rows from their start on. */
    public static final List<QueryTemplate> RUNNING = List.copyOf(EnumSet.range(VIEW_OF_GROUPS, UNBOUNDED_JOIN));

    /** The last column of these is 0 for every input, but not if a stage combines rows that were computed from different inputs. */
    public static final List<QueryTemplate> CHAINS = List.of(FRAME_CHAIN, LONG_FRAME_CHAIN, CUMULATE_CHAIN);

    /** All but {@link #RUNNING}, and {@link #DEEP_PIPELINE} and {@link #CHAINS}, which add no kind of operator. */
    public static final List<QueryTemplate> STANDARD = Stream.of(values())
            .filter(template -> template != DEEP_PIPELINE && !CHAINS.contains(template) && !RUNNING.contains(template))
            .toList();

    /** How the result depends on the set of input rows. Each shape also has the properties of the later ones. */
    public enum Shape {
        /** More input only adds rows. */
        MONOTONIC,
        /** The first columns are a cell, a row count and a sum of {@code row_mask}. */
        MASKED,
        /** A row of the results over two nested inputs is also in the result over any input between them. */
        CONVEX,
        GENERAL
    }

    private final Shape shape;
    private final long lookbackMillis;
    private final String select;

    private final @Nullable Long stateTtl;
    private final @Nullable Long emitInterval;

    QueryTemplate(Shape shape, long lookbackMillis, String select) {
        this(shape, lookbackMillis, null, null, select);
    }

    /** The options are as in {@link PlannerOptions}. */
    QueryTemplate(Shape shape, @Nullable Long stateTtl, @Nullable Long emitInterval, String select) {
        this(shape, Long.MAX_VALUE, stateTtl, emitInterval, select);
    }

    QueryTemplate(
            Shape shape, long lookbackMillis, @Nullable Long stateTtl, @Nullable Long emitInterval, String select) {
        this.stateTtl = stateTtl;
        this.emitInterval = emitInterval;
        this.shape = shape;
        this.lookbackMillis = lookbackMillis;
        this.select = select;
    }

    /** Each of {@code frameCount} operators computes its producer's {@code total} again, and counts the rows in which it differs. */
    private static String formatFrameChain(int frameCount, String lastColumn) {
        StringBuilder select = new StringBuilder("""
                WITH level0 AS (
                  SELECT window_time AS ts, cell, SUM(id) AS total, CAST(0 AS BIGINT) AS mismatch_count
                  FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '0.1' SECOND))
                  GROUP BY window_start, window_time, cell)""");
        for (int level = 1; level <= frameCount; level++) {
            select.append("""
                    , level%s AS (
                      SELECT ts, cell, total AS term, SUM(total) OVER w AS total,
                             SUM(mismatch_count) OVER w + %s AS mismatch_count
                      FROM level%s p WINDOW w AS (PARTITION BY cell ORDER BY ts RANGE INTERVAL '0.1' SECOND PRECEDING))
                    """.formatted(
                    level, level == 1 ? "0" : "CASE WHEN SUM(p.term) OVER w = p.total THEN 0 ELSE 1 END", level - 1));
        }
        return select + "SELECT cell, total, " + lastColumn + " FROM level" + frameCount;
    }

    public Shape getShape() {
        return shape;
    }

    /** Returns how far before a row's result time its input can lie. It is stated here, not taken from the planner. */
    public long getLookbackNanos() {
        return TimeUnit.MILLISECONDS.toNanos(lookbackMillis);
    }

    public String getSelect() {
        return select;
    }

    public PlannerOptions getPlannerOptions() {
        return new PlannerOptions(Placement.FUSED, 1, stateTtl, emitInterval);
    }

    /** Returns the WITH options that are part of the query's definition. */
    List<String> listOptions() {
        List<String> options = new ArrayList<>();
        if (stateTtl != null) {
            options.add("state_ttl = '"
                    + (stateTtl == Timestamps.END ? "unlimited" : Durations.formatDuration(stateTtl)) + "'");
        }
        if (emitInterval != null && emitInterval > 0) {
            options.add("emit_interval = '" + Durations.formatDuration(emitInterval) + "'");
        }
        return options;
    }

    public boolean readsSite(int site) {
        return this != FIRST_SITE || site == 0;
    }
}
