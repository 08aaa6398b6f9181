package org.australis.connectors.ingest;

import org.australis.core.AustralisException;

/** The table has a column that the run lacks. The run has kept no row that was read after {@code ADD COLUMN} succeeded. */
final class OutdatedDefinitionException extends AustralisException {
    private static final long serialVersionUID = 1;

    OutdatedDefinitionException(String table) {
        super(Code.UNAVAILABLE, "a column was added to table '" + table + "' during this run; run the command again");
    }
}
