package org.australis.lab.history;

import java.time.Duration;
import java.util.List;
import org.australis.core.AustralisException;
import org.australis.lab.cluster.LocalClusterOptions;

/**
 * The parameters of a {@link FaultRun}.
 *
 * @param rate input rows per second
 * @param warmup the load before any time bound applies
 * @param duration how long after the warm-up new faults begin
 */
public record FaultRunOptions(
        LocalClusterOptions cluster, long seed, int rate, Duration warmup, Duration duration, List<FaultKind> kinds) {
    private static final int MAX_REGION_COUNT = 32;
    /** The whole input is in memory during the check. */
    private static final long MAX_INPUT_ROW_COUNT = 100_000_000;

    public FaultRunOptions {
        if (cluster.regionCount() < 3 || cluster.regionCount() > MAX_REGION_COUNT || cluster.nodesPerRegion() < 2) {
            throw AustralisException.invalid("the run needs 3 to " + MAX_REGION_COUNT
                    + " regions of at least 2 nodes, but " + cluster.regionCount() + " regions of "
                    + cluster.nodesPerRegion() + " were requested");
        }
        long seconds = warmup.plus(duration).toSeconds();
        if (rate < 1 || seconds > MAX_INPUT_ROW_COUNT / rate) {
            throw AustralisException.invalid("the rate must be positive and give at most " + MAX_INPUT_ROW_COUNT
                    + " rows, but it is " + rate + " for " + seconds + " s");
        }
        kinds = List.copyOf(kinds);
    }
}
