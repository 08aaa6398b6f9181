package org.australis.dataflow.deployment;

import java.io.UncheckedIOException;
import org.australis.core.AustralisException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Classifies what a fragment's step throws. */
public final class FragmentFailures {
    private static final Logger LOG = LoggerFactory.getLogger(FragmentFailures.class);

    private FragmentFailures() {}

    /** Returns whether running the fragment again would fail again, as opposed to a fault of this node's disk. */
    public static boolean isPermanent(RuntimeException error) {
        return !(error instanceof UncheckedIOException || error.getCause() instanceof UncheckedIOException)
                && !hasCode(error, AustralisException.Code.UNAVAILABLE)
                && !isCorruption(error);
    }

    public static boolean isOverQuota(RuntimeException error) {
        return hasCode(error, AustralisException.Code.LIMIT_EXCEEDED);
    }

    public static boolean isCorruption(RuntimeException error) {
        return hasCode(error, AustralisException.Code.CORRUPT);
    }

    /** Logs a permanent failure, and returns the reason that subscribers are given. */
    public static String report(String fragmentName, RuntimeException error) {
        String reason = "query " + fragmentName + " failed: "
                + (error instanceof AustralisException ? error.getMessage() : error.toString());
        LOG.error(reason, error);
        return reason;
    }

    private static boolean hasCode(RuntimeException error, AustralisException.Code code) {
        return error instanceof AustralisException exception && exception.code() == code;
    }
}
