package org.australis.connectors.ingest;

import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;

/** New input overlaps the held rows of an earlier one, and only the user knows whether it repeats them. Both stay in the spool. */
final class AmbiguousOverlapException extends AustralisException {
    private static final long serialVersionUID = 1;

    AmbiguousOverlapException(long time) {
        super(
                Code.CONFLICT,
                "near " + Timestamps.format(time)
                        + ", the input overlaps rows that an earlier input has left in the spool."
                        + " Run the command again with --on-overlap repeat if equal rows are the same row, or with --on-overlap continue if each counts");
    }
}
