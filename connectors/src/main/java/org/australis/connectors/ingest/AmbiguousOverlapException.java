package org.australis.connectors.ingest;

import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;

/** New input overlaps the held rows of an earlier one, and only the user knows whether it repeats them. Both stay in the spool. */
final class AmbiguousOverlapException extends AustralisException {
    private static final long serialVersionUID = 1;

    private AmbiguousOverlapException(String message) {
        super(Code.CONFLICT, message);
    }

    static AmbiguousOverlapException forUnverifiedRows(long time) {
        return new AmbiguousOverlapException(
                "near " + Timestamps.format(time)
                        + ", the spool has rows of an earlier input that ended before its repeated rows were compared with the record."
                        + " Run that input again, or run this command with --on-overlap continue to send them, or with --on-overlap repeat to move them to the rejected rows");
    }

    AmbiguousOverlapException(long time) {
        this(
                "near " + Timestamps.format(time)
                        + ", the input overlaps rows that an earlier input has left in the spool."
                        + " Run the command again with --on-overlap repeat if equal rows are the same row, or with --on-overlap continue if each counts");
    }
}
