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
        TableDefinition result = table;
        for (Statement.AddedColumn column : change.addedColumns()) {
            result = addColumn(result, column);
        }
        return result.withOptions(change.options(), change.removedOptions());
    }

    private static TableDefinition addColumn(TableDefinition table, Statement.AddedColumn column) {
        Field field = column.field();
        Schema schema = table.schema();
        int index = schema.indexOf(field.name());
        if (index >= 0) {
            if (column.ifNotExists() && schema.getType(index).equals(field.type())) {
                return table;
            }
            throw new AustralisException(
                    AustralisException.Code.CONFLICT,
                    "table '" + table.name() + "' already has a column '" + field.name() + "' of type "
                            + schema.getType(index));
        }
        if (table.reference()) {
            throw AustralisException.invalid(
                    "the columns of reference table '" + table.name() + "' cannot change; create another table");
        }
        if (!field.type().nullable()) {
            throw AustralisException.invalid(
                    "column '" + field.name() + "' cannot be NOT NULL, since earlier rows have NULL in it");
        }
        if (schema.size() == TableParser.MAX_COLUMN_COUNT) {
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "a table has at most " + TableParser.MAX_COLUMN_COUNT + " columns");
        }
        return table.withSchema(schema.append(List.of(field)));
    }
}
