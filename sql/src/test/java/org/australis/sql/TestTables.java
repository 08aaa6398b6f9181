package org.australis.sql;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.schema.AlertTiming;
import org.australis.core.schema.DataType;
import org.australis.core.schema.KeyTolerance;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;
import org.australis.engine.plan.Placement;
import org.australis.engine.plan.QueryPlan;
import org.australis.sql.catalog.MemoryCatalog;
import org.australis.sql.statement.PlannerOptions;
import org.australis.sql.statement.StatementParser;
import org.australis.sql.syntax.SqlText;
import org.australis.sql.time.AlertTimingAnalysis;

/** Small tables whose rows lie on both sides of the epoch, on and next to window bounds, with NULLs and duplicates. */
final class TestTables {
    static final String DEFINITIONS = """
            CREATE TABLE a (ts TIMESTAMP(6) NOT NULL, beam INT NOT NULL, site INT NOT NULL, k INT, x DOUBLE, tag VARCHAR)
              WITH (time_column = 'ts', stream_column = 'beam', site_column = 'site');
            CREATE TABLE b (ts TIMESTAMP(6) NOT NULL, k BIGINT, x DOUBLE, amount DECIMAL(6, 2));
            CREATE REFERENCE TABLE r (k INT NOT NULL, x DOUBLE, tag VARCHAR);
            CREATE TABLE c (ts TIMESTAMP(6) NOT NULL, k INT, x DOUBLE, tag VARCHAR, band INT, PRIMARY KEY (k, band));
            CREATE REFERENCE TABLE n (k BIGINT, x DOUBLE, tag VARCHAR);
            """;
    static final MemoryCatalog CATALOG = MemoryCatalog.fromStatements(StatementParser.parseScript(DEFINITIONS));
    static final long FIRST_TIME = -4 * Timestamps.SECOND;
    static final long TIME_STEP = 50 * Timestamps.MILLISECOND;
    static final int TIME_STEP_COUNT = 200;

    private static final long FIFTY_YEARS = 50 * 365 * 86_400 * Timestamps.SECOND;

    /**
     * Where the rows of a data set lie.
     *
     * @param epochs the times around which rows are drawn
     * @param emptyTable has no row
     * @param idleTable has no row after the first epoch
     */
    record Shape(List<Long> epochs, String emptyTable, String idleTable) {
        static final Shape DENSE = new Shape(List.of(0L), "", "");

        /** Returns one shape of a cycle in which most tables have rows throughout. */
        static Shape selectShape(int index) {
            List<List<Long>> epochLists = List.of(
                    List.of(0L), List.of(-FIFTY_YEARS, 0L, FIFTY_YEARS), List.of(-2 * FIFTY_YEARS, -FIFTY_YEARS));
            List<String> emptyTables = List.of("", "b", "", "c", "", "r", "", "n", "", "", "a");
            List<String> idleTables = List.of("", "", "c", "", "b", "", "a");
            return new Shape(
                    epochLists.get(index % epochLists.size()),
                    emptyTables.get(index % emptyTables.size()),
                    idleTables.get(index % idleTables.size()));
        }

        long drawTime(SplittableRandom random, long jitter) {
            return TestTables.drawTime(random, jitter)
                    + epochs.get(epochs.size() == 1 ? 0 : random.nextInt(epochs.size()));
        }
    }

    private TestTables() {}

    static QueryPlan planQuery(String select, Placement placement, int parallelism) {
        return planQuery(select, new PlannerOptions(placement, parallelism));
    }

    static QueryPlan planQuery(String select, PlannerOptions options) {
        return QueryPlanner.plan(SqlText.of(select), CATALOG, options);
    }

    static AlertTiming deriveAlertTiming(List<QueryPlan> plans, int keyColumn, List<KeyTolerance> tolerances) {
        return AlertTimingAnalysis.deriveTiming(
                plans, List.of(keyColumn), tolerances, name -> Objects.requireNonNull(CATALOG.findTable(name)));
    }

    static QueryPlan planQuery(String select) {
        return planQuery(select, Placement.FUSED, 1);
    }

    static Map<String, Batch> generateRows(long seed) {
        return generateRows(seed, Shape.DENSE);
    }

    static Map<String, Batch> generateRows(long seed, Shape shape) {
        SplittableRandom random = new SplittableRandom(seed);
        Map<String, Batch> batches = new LinkedHashMap<>();
        for (TableDefinition table : CATALOG.listTables()) {
            BatchBuilder builder = new BatchBuilder(table.schema(), 0);
            for (int row = 0; row < (table.reference() ? 6 : 150); row++) {
                List<Object> values = new ArrayList<>();
                table.schema().fields().forEach(field -> values.add(drawValue(field.type(), shape, random)));
                for (int copy = random.nextInt(20) == 0 ? 2 : 1; copy > 0; copy--) {
                    for (int column = 0; column < values.size(); column++) {
                        Values.appendObject(
                                builder.getColumn(column), table.schema().getType(column), values.get(column));
                    }
                    builder.endRow(0);
                }
            }
            batches.put(
                    table.name(),
                    table.reference() ? builder.build() : builder.buildWithTimeColumn(table.timeColumn()));
        }
        batches.replace(shape.emptyTable(), Batch.EMPTY);
        batches.computeIfPresent(
                shape.idleTable(),
                (_, rows) -> rows.slice(Timestamps.BEGINNING, shape.epochs().getFirst()));
        return batches;
    }

    /** Returns a multiple of the time step, or the instant {@code jitter} before or after one. */
    static long drawTime(SplittableRandom random, long jitter) {
        return FIRST_TIME + random.nextInt(TIME_STEP_COUNT) * TIME_STEP + random.nextInt(-2, 3) / 2 * jitter;
    }

    private static Object drawValue(DataType type, Shape shape, SplittableRandom random) {
        if (type.nullable() && random.nextInt(10) == 0) {
            return null;
        }
        return switch (type.kind()) {
            case TIMESTAMP -> Timestamps.toInstant(shape.drawTime(random, Timestamps.MICROSECOND));
            case DOUBLE, DECIMAL -> Double.valueOf(random.nextInt(-8, 40) / 4.0);
            case VARCHAR -> List.of("", "low", "High", "été").get(random.nextInt(4));
            default -> Integer.valueOf(random.nextInt(5));
        };
    }
}
