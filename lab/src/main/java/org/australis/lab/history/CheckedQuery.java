package org.australis.lab.history;

import static org.australis.core.time.Timestamps.SECOND;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** The queries of a run. The columns of each identify the input rows that produced a result row. */
enum CheckedQuery {
    FILTER(Shape.IDS, "", "SELECT item, id FROM watched WHERE amount < 500"),
    REGIONAL(Shape.IDS, "", "SELECT item, id FROM watched WHERE site IN (0, 1)"),
    TOTALS(Shape.SITE_TOTAL, "", """
            SELECT site, COUNT(*), SUM(id + stream_id + item + amount), window_end
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
            GROUP BY window_start, window_end, site"""),
    TUMBLING(Shape.ITEM_TOTAL, ", parallelism = 3", """
            SELECT item, COUNT(*), SUM(id), window_end
            FROM TABLE(TUMBLE(TABLE watched, DESCRIPTOR(ts), INTERVAL '500' MILLISECOND))
            GROUP BY window_start, window_end, item"""),
    HOPPING(Shape.ITEM_TOTAL, "", """
            SELECT item, COUNT(*), SUM(id), window_end
            FROM TABLE(HOP(TABLE watched, DESCRIPTOR(ts), INTERVAL '500' MILLISECOND, INTERVAL '1' SECOND))
            GROUP BY window_start, window_end, item"""),
    SESSIONS(Shape.ITEM_TOTAL, ", placement = 'staged'", """
            SELECT item, COUNT(*), SUM(id), window_start
            FROM TABLE(SESSION(TABLE watched PARTITION BY item, DESCRIPTOR(ts), INTERVAL '150' MILLISECOND))
            GROUP BY window_start, window_end, item"""),
    FRAMES(Shape.ITEM_TOTAL, "", """
            SELECT item, COUNT(*) OVER w, SUM(id) OVER w, id FROM watched
            WINDOW w AS (PARTITION BY item ORDER BY ts
                         RANGE BETWEEN INTERVAL '300' MILLISECOND PRECEDING AND CURRENT ROW)"""),
    TOP_ROWS(Shape.IDS, "", """
            SELECT item, id FROM TABLE(TUMBLE(TABLE watched, DESCRIPTOR(ts), INTERVAL '500' MILLISECOND))
            QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY id DESC) <= 5"""),
    PAIRS(Shape.IDS, ", parallelism = 2", """
            SELECT a.item, a.id, b.id FROM watched a JOIN watched b ON a.item = b.item
              AND b.ts BETWEEN a.ts - INTERVAL '300' MILLISECOND AND a.ts + INTERVAL '300' MILLISECOND
            WHERE a.amount < 300 AND b.amount >= 700"""),
    UNMATCHED(Shape.IDS, ", replicas = 3", """
            SELECT a.item, a.id FROM watched a WHERE a.amount < 300 AND NOT EXISTS (
              SELECT 1 FROM watched v WHERE v.item = a.item AND v.amount >= 900
                AND v.ts BETWEEN a.ts AND a.ts + INTERVAL '300' MILLISECOND)"""),
    STAGED_CHAIN(Shape.IDS, ", placement = 'staged'", Chain.SELECT),
    SCATTERED_CHAIN(Shape.IDS, ", placement = 'scattered'", Chain.SELECT);

    static final long MAX_DELAY = 3 * SECOND;
    /** No result row depends on input that is more than this before its result time, except for a long session. */
    static final long LOOKBACK = SECOND;

    private static final String NAME_SUFFIX = "_query";

    /** What the columns of a result row mean. */
    enum Shape {
        /** An item, and the ids of input rows. */
        IDS,
        /** An item, a row count, the sum of these rows' ids, and one more value. */
        ITEM_TOTAL,
        /** The same for a site, with all other integer columns added to the sum. */
        SITE_TOTAL
    }

    private static final class Chain {
        static final String SELECT = """
                SELECT a.item, a.id, b.id, c.id FROM watched a
                JOIN watched b ON b.item = a.item AND b.ts BETWEEN a.ts AND a.ts + INTERVAL '300' MILLISECOND
                JOIN watched c ON c.item = b.item AND c.ts BETWEEN b.ts AND b.ts + INTERVAL '300' MILLISECOND
                WHERE a.amount < 300 AND b.amount BETWEEN 300 AND 599 AND c.amount BETWEEN 600 AND 899
                  AND NOT EXISTS (SELECT 1 FROM watched v WHERE v.item = c.item AND v.amount >= 900
                                  AND v.ts BETWEEN c.ts AND c.ts + INTERVAL '300' MILLISECOND)""";
    }

    private final Shape shape;
    private final String options;
    private final String select;

    CheckedQuery(Shape shape, String options, String select) {
        this.shape = shape;
        this.options = options;
        this.select = select;
    }

    static String formatDefinitions() {
        StringBuilder script = new StringBuilder(
                "CREATE VIEW watched AS SELECT * FROM events WHERE item < " + Workload.WATCHED_ITEM_COUNT + ";\n");
        for (CheckedQuery query : values()) {
            script.append(query.formatDefinition(query.getName(), ""));
        }
        return script.toString();
    }

    /** Each of the {@code extraOptions} is preceded by a comma. */
    String formatDefinition(String queryName, String extraOptions) {
        return "CREATE QUERY " + queryName + " WITH (max_delay = '" + MAX_DELAY / SECOND + "s'" + options + extraOptions
                + ") AS\n" + select + ";\n";
    }

    String getName() {
        return name().toLowerCase(Locale.ROOT) + NAME_SUFFIX;
    }

    Shape getShape() {
        return shape;
    }

    /** Returns the sites that the query reads. */
    long getSiteMask() {
        return this == REGIONAL ? 0b11 : -1L;
    }

    /** Returns the result over {@code input}, which is in time order, in the order of stable output. */
    List<ExpectedRow> evaluateInput(List<InputRow> input) {
        List<ExpectedRow> rows = switch (this) {
            case FILTER -> ReferenceQueries.evaluateFilter(input, row -> row.amount() < 500);
            case REGIONAL -> ReferenceQueries.evaluateFilter(input, row -> row.site() <= 1);
            case TOTALS -> ReferenceQueries.evaluateTotals(input);
            case TUMBLING -> ReferenceQueries.evaluateWindows(input, SECOND / 2, SECOND / 2);
            case HOPPING -> ReferenceQueries.evaluateWindows(input, SECOND / 2, SECOND);
            case SESSIONS -> ReferenceQueries.evaluateSessions(input);
            case FRAMES -> ReferenceQueries.evaluateFrames(input);
            case TOP_ROWS -> ReferenceQueries.evaluateTopRows(input);
            case PAIRS -> ReferenceQueries.evaluateJoin(input);
            case UNMATCHED -> ReferenceQueries.evaluateAntiJoin(input);
            case STAGED_CHAIN, SCATTERED_CHAIN -> ReferenceQueries.evaluateChain(input);
        };
        return rows.stream().sorted(Comparator.comparing(ExpectedRow::row)).toList();
    }
}
