package org.australis.sql.catalog;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.engine.plan.QueryPlan;
import org.australis.engine.plan.RecordSchema;
import org.australis.sql.time.AlertTimingAnalysis;
import org.australis.sql.time.RowTimes;
import org.jspecify.annotations.Nullable;

/**
 * The stable record of a query as a stream table. Its last column is the result time, which {@code *} omits.
 *
 * @param plan that of the query's last version
 */
public record RecordTable(TableDefinition definition, RowTimes times, QueryPlan plan) {
    /** Precedes the query's name in that of the table. A statement needs it only if a table or view has the query's name. */
    public static final String NAME_PREFIX = "records.";

    private static final String TIME_COLUMN_NAME = "result_time";

    /**
     * Describes a record.
     *
     * @param plans those of the query's versions, oldest first
     * @param catalog resolves the tables of the plans. If one has been dropped, only the result time is a time column.
     */
    public static RecordTable describeRecord(String queryName, List<QueryPlan> plans, SqlCatalog catalog) {
        Schema columns = RecordSchema.mergeSchemas(plans);
        String timeName = TIME_COLUMN_NAME;
        for (int suffix = 0; columns.indexOf(timeName) >= 0; suffix++) {
            timeName = TIME_COLUMN_NAME + suffix;
        }
        TableDefinition definition = new TableDefinition(
                NAME_PREFIX + queryName,
                columns.append(List.of(new Field(timeName, DataType.TIMESTAMP))),
                false,
                columns.size(),
                -1,
                -1,
                Map.of());
        boolean hasAllTables = plans.stream()
                .flatMap(plan -> plan.scans().stream())
                .allMatch(scan -> {
                    TableDefinition table = catalog.findTable(scan.table());
                    return table != null && table.schema().startsWith(scan.findTableSchema());
                });
        return new RecordTable(
                definition,
                hasAllTables
                        ? AlertTimingAnalysis.deriveRecordTimes(
                                plans, name -> Objects.requireNonNull(catalog.findTable(name)))
                        : RowTimes.forTable(definition),
                plans.getLast());
    }

    /** Returns the name of the query whose record {@code tableName} is, or null for any other table. */
    public static @Nullable String findQueryName(String tableName) {
        return tableName.startsWith(NAME_PREFIX) ? tableName.substring(NAME_PREFIX.length()) : null;
    }
}
