package org.australis.sql.statement;

import java.util.List;
import org.australis.core.AustralisException;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;

/** The effect of ALTER TABLE on a definition. The errors have no position. */
public final class TableChanges {
    private TableChanges() {}

    public static TableDefinition applyChange(TableDefinition table, Statement.AlterTable change) {
        if (table.reference()
                && !TableParser.LAYOUT_OPTIONS.containsAll(change.options().keySet())) {
            throw AustralisException.invalid("'" + table.name() + "' is a reference table, which has no event time");
        }
        if (!table.primaryKey().isEmpty()
                && (change.removedOptions().contains("retention")
                        || !change.options()
                                .getOrDefault("retention", "unlimited")
                                .equalsIgnoreCase("unlimited"))) {
            throw AustralisException.invalid("table '" + table.name()
                    + "' has a PRIMARY KEY and keeps every row, because a version of any age can be current");
        }
        return addColumns(table, change.addedColumns()).withOptions(change.options(), change.removedOptions());
    }

    private static TableDefinition addColumns(TableDefinition table, List<Field> columns) {
        if (table.reference() && !columns.isEmpty()) {
            throw AustralisException.invalid(
                    "the columns of reference table '" + table.name() + "' cannot change; create another table");
        }
        if (table.schema().size() + columns.size() > TableParser.MAX_COLUMN_COUNT) {
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "a table has at most " + TableParser.MAX_COLUMN_COUNT + " columns");
        }
        Schema schema = table.schema();
        for (Field column : columns) {
            if (schema.indexOf(column.name()) >= 0) {
                throw new AustralisException(
                        AustralisException.Code.CONFLICT,
                        "table '" + table.name() + "' already has a column '" + column.name() + "'");
            }
            if (!column.type().nullable()) {
                throw AustralisException.invalid(
                        "column '" + column.name() + "' cannot be NOT NULL, since earlier rows have NULL in it");
            }
            schema = schema.append(List.of(column));
        }
        return table.withSchema(schema);
    }
}
