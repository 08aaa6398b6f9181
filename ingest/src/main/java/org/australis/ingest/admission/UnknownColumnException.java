package org.australis.ingest.admission;

import org.australis.core.AustralisException;
import org.australis.core.AustralisException.Code;

/** The rows of a segment have more columns than their table in this node's copy of the catalog. */
final class UnknownColumnException extends AustralisException {
    private static final long serialVersionUID = 1L;

    final int columnCount;

    UnknownColumnException(String message, int columnCount) {
        super(Code.INVALID, message);
        this.columnCount = columnCount;
    }
}
