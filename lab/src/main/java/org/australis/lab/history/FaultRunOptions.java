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
 * @param retention the retention of the input table
 */
public record FaultRunOptions(
        LocalClusterOptions cluster,
        long seed,
        int rate,
        Duration warmup,
        Duration duration,
        Duration retention,
        List<FaultKind> kinds) {
    private static final int MAX_REGION_COUNT = 32;
    /** A segment of the HTTP site must fit in a request body. */
    private static final int MAX_RATE_PER_REGION = 500_000;
    /** A resend of trimmed rows may not be acknowledged, so the retention must exceed a fault and its correction. */
    private static final Duration MIN_RETENTION = Duration.ofMinutes(1);

    public FaultRunOptions {
        if (cluster.regionCount() < 3 || cluster.regionCount() > MAX_REGION_COUNT || cluster.nodesPerRegion() < 2) {
            throw AustralisException.invalid("the run needs 3 to " + MAX_REGION_COUNT
                    + " regions of at least 2 nodes, but " + cluster.regionCount() + " regions of "
                    + cluster.nodesPerRegion() + " were requested");
        }
        int maxRate = MAX_RATE_PER_REGION * cluster.regionCount();
        if (rate < 1 || rate > maxRate) {
            throw AustralisException.invalid("the rate must be from 1 to " + maxRate + ", but it is " + rate);
        }
        if (retention.compareTo(MIN_RETENTION) < 0) {
            throw AustralisException.invalid("the retention must be at least " + MIN_RETENTION.toSeconds()
                    + " s, but it is " + retention.toSeconds() + " s");
        }
        kinds = List.copyOf(kinds);
    }

    Workload createWorkload() {
        return new Workload(seed, rate, cluster.regionCount());
    }
}
