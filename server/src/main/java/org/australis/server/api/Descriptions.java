package org.australis.server.api;

import java.util.List;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.jspecify.annotations.Nullable;

/** The response bodies that describe a table or a query. */
final class Descriptions {
    record ColumnBody(String name, String type, boolean nullable) {}

    record TableBody(
            String name, List<ColumnBody> columns, @Nullable String timeColumn) {}

    record ToleranceBody(List<String> columns, String limit) {}

    record VersionBody(long id, @Nullable String from) {}

    record QueryBody(
            long id,
            long firstId,
            String name,
            List<ColumnBody> columns,
            List<String> key,
            List<ToleranceBody> keyTolerances,
            List<VersionBody> versions) {}

    private Descriptions() {}

    static TableBody describeTable(TableDefinition table) {
        List<ColumnBody> columns = listColumns(table.schema());
        return new TableBody(
                table.name(),
                columns,
                table.timeColumn() < 0 ? null : columns.get(table.timeColumn()).name());
    }

    static QueryBody describeQuery(List<QueryDescription> versions) {
        QueryDescription query = versions.getLast();
        List<ColumnBody> columns = listColumns(query.schema());
        return new QueryBody(
                query.id(),
                query.firstId(),
                query.name(),
                columns,
                listNames(columns, query.keyColumns()),
                query.keyTolerances().stream()
                        .map(tolerance -> new ToleranceBody(
                                listNames(columns, tolerance.columns()),
                                tolerance.limit().toPlainString()))
                        .toList(),
                versions.stream()
                        .map(version -> new VersionBody(
                                version.id(),
                                version.start() == Timestamps.BEGINNING ? null : Timestamps.format(version.start())))
                        .toList());
    }

    private static List<String> listNames(List<ColumnBody> columns, List<Integer> indexes) {
        return indexes.stream().map(index -> columns.get(index).name()).toList();
    }

    private static List<ColumnBody> listColumns(Schema schema) {
        return schema.fields().stream()
                .map(field -> new ColumnBody(
                        field.name(), field.type().toString(), field.type().nullable()))
                .toList();
    }
}
