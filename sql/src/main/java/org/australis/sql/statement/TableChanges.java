package org.australis.sql.statement;

import org.australis.core.AustralisException;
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
        return table.withOptions(change.options(), change.removedOptions());
    }
}
