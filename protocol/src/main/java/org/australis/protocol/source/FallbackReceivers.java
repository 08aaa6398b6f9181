package org.australis.protocol.source;

import java.util.Comparator;
import java.util.List;
import org.australis.core.batch.RowHash;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Timeouts;

/**
 * The nodes of a partition's home region that serve its live input while no member is reachable from there. Sources and readers compute
 * them independently, since a cut-off region cannot change the catalog.
 */
public final class FallbackReceivers {
    /** The home members may be among them. */
    private static final int CANDIDATE_COUNT = 5;

    private FallbackReceivers() {}

    /** Returns the candidates in order of preference. Rendezvous hashing keeps most of them when nodes are added. */
    public static List<String> listCandidates(ClusterConfig config, String table, String region) {
        return config.listNodeNames(region).stream()
                .sorted(Comparator.comparingLong(node -> RowHash.mix((table + "/" + node).hashCode())))
                .limit(CANDIDATE_COUNT)
                .toList();
    }

    /** Returns the silence of all members after which sources and readers turn to the candidates. */
    public static long computeSilenceLimit(Timeouts timeouts) {
        return 2 * timeouts.failureTimeoutNanos();
    }
}
