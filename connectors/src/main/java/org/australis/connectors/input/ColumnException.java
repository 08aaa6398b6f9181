package org.australis.connectors.input;

import org.australis.core.AustralisException;
import org.jspecify.annotations.Nullable;

/** The value of one column of a row is not acceptable. */
final class ColumnException extends AustralisException {
    private static final long serialVersionUID = 1L;

    private final int columnIndex;

    ColumnException(int columnIndex, @Nullable String cause) {
        super(Code.INVALID, String.valueOf(cause));
        this.columnIndex = columnIndex;
    }

    int getColumnIndex() {
        return columnIndex;
    }
}
