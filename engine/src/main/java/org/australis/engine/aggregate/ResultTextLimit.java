package org.australis.engine.aggregate;

import org.australis.core.AustralisException;
import org.australis.core.io.Capacities;

/** Bounds the text that all calls of an operator build before the memory quota sees it. It is never below the quota of one timestamp. */
final class ResultTextLimit {
    private static final long MAX_BYTES = Math.max(32 << 20, Capacities.DEFAULT.getSegmentQuotaBytes());

    private ResultTextLimit() {}

    static void checkSize(long textBytes) {
        if (textBytes > MAX_BYTES) {
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "the arrays and texts that are computed for one window or frame exceed " + MAX_BYTES
                            + " bytes; add DISTINCT or FILTER, or use a shorter window or frame");
        }
    }
}
