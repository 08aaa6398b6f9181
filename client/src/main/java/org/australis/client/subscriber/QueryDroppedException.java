package org.australis.client.subscriber;

import org.australis.core.AustralisException;
import org.australis.core.AustralisException.Code;

/** The {@code CONFLICT} that follows the last stable event of a dropped query. A purge is a plain {@code NOT_FOUND}. */
public final class QueryDroppedException extends AustralisException {
    private static final long serialVersionUID = 1L;

    private final boolean isRecordComplete;

    public QueryDroppedException(String message, boolean isRecordComplete) {
        super(Code.CONFLICT, message);
        this.isRecordComplete = isRecordComplete;
    }

    /** Returns false if the record ends at a failure of the query. */
    public boolean isRecordComplete() {
        return isRecordComplete;
    }
}
