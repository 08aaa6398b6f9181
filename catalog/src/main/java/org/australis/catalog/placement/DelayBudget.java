package org.australis.catalog.placement;

import java.util.Arrays;
import java.util.List;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.QueryPlan;

/**
 * Divides {@code max_delay} along a placed query. Each scan and stage has a reserve: the time that its output may need to
 * reach the farthest subscriber over the slowest choice of replicas. Its deadline is the bound minus slack and reserve.
 */
final class DelayBudget {
    private static final long BASE_SLACK_NANOS = 300 * Timestamps.MILLISECOND;
    private static final long SLACK_PERCENT = 30;
    /** At a deadline a stage processes all the input that it has held, which takes longer the longer it has waited. */
    private static final long MIN_SLACK_PERCENT = 20;

    private static final long JITTER_PERCENT = 10;
    private static final long HOP_PROCESSING_NANOS = 40 * Timestamps.MILLISECOND;

    /** How far a deadline must be above the age of healthy input, so that ordinary jitter is not tentative. */
    private static final long JITTER_MARGIN_NANOS = 150 * Timestamps.MILLISECOND;

    /** Well above the age at which input commits, on any link. */
    private static final long AMPLE_SCAN_DEADLINE_NANOS = 800 * Timestamps.MILLISECOND;

    private static final long ROUNDING_NANOS = 10 * Timestamps.MILLISECOND;

    private final RegionTopology topology;
    private final long[] stageReserveNanos;
    private final long[] scanReserveNanos;
    private long requiredNanos;

    /**
     * Computes the reserves.
     *
     * @param regionsByScan the regions whose streams each scan reads
     * @param regionsByStage the regions of each stage's replicas
     */
    DelayBudget(
            RegionTopology topology,
            QueryPlan plan,
            List<List<String>> regionsByScan,
            List<List<String>> regionsByStage) {
        this.topology = topology;
        stageReserveNanos = new long[plan.stages().size()];
        scanReserveNanos = new long[plan.scans().size()];
        int lastStage = plan.stages().size() - 1;
        stageReserveNanos[lastStage] = getMaxDelayNanos(regionsByStage.get(lastStage), topology.listRegions());
        for (int stage = lastStage; stage >= 0; stage--) {
            for (QueryPlan.StageInput input : plan.stages().get(stage).inputs()) {
                long consumerNanos = stageReserveNanos[stage] + HOP_PROCESSING_NANOS;
                if (input.scan()) {
                    reserveScan(
                            input.index(), regionsByScan.get(input.index()), regionsByStage.get(stage), consumerNanos);
                } else {
                    stageReserveNanos[input.index()] = consumerNanos
                            + getMaxDelayNanos(regionsByStage.get(input.index()), regionsByStage.get(stage));
                }
            }
        }
    }

    long getStageDeadlineNanos(int stage, long maxDelayNanos) {
        return subtractSlack(maxDelayNanos) - stageReserveNanos[stage];
    }

    /** The head runs all scans, and waits until the smallest deadline of the stages. */
    long getScanDeadlineNanos(long maxDelayNanos) {
        return subtractSlack(maxDelayNanos)
                - Arrays.stream(stageReserveNanos).max().orElseThrow();
    }

    /** Returns the smallest bound at which healthy input meets every deadline, rounded up to 10 ms. */
    long getSmallestMaxDelayNanos() {
        long boundNanos = Math.max(
                Math.ceilDiv(requiredNanos * 100, 100 - MIN_SLACK_PERCENT),
                Math.min(requiredNanos + BASE_SLACK_NANOS, Math.ceilDiv(requiredNanos * 100, 100 - SLACK_PERCENT)));
        return Math.ceilDiv(boundNanos, ROUNDING_NANOS) * ROUNDING_NANOS;
    }

    /** The slack covers a failover and a relay. A long chain gives some up, so that its scans keep an ample deadline. */
    private long subtractSlack(long maxDelayNanos) {
        long spareNanos = Math.max(BASE_SLACK_NANOS, maxDelayNanos - requiredNanos - AMPLE_SCAN_DEADLINE_NANOS);
        return maxDelayNanos
                - Math.clamp(spareNanos, maxDelayNanos / 100 * MIN_SLACK_PERCENT, maxDelayNanos / 100 * SLACK_PERCENT);
    }

    /** Only scans can miss a deadline when healthy: each later deadline rises by more than the path to it takes. */
    private void reserveScan(int scan, List<String> homeRegions, List<String> consumerRegions, long consumerNanos) {
        long commitAgeNanos = 0;
        for (String homeRegion : homeRegions) {
            List<String> memberRegions =
                    topology.listRegionsByDistance(homeRegion).stream().limit(2).toList();
            scanReserveNanos[scan] =
                    Math.max(scanReserveNanos[scan], consumerNanos + getMaxDelayNanos(memberRegions, consumerRegions));
            // The remote member learns of a commit after one round trip to it and one more one-way delay.
            commitAgeNanos = Math.max(commitAgeNanos, 3 * getMaxDelayNanos(List.of(homeRegion), memberRegions));
        }
        requiredNanos = Math.max(requiredNanos, scanReserveNanos[scan] + commitAgeNanos + JITTER_MARGIN_NANOS);
    }

    /** Returns the largest one-way delay between two sets of regions, with jitter, rounded up to 1 ms. */
    private long getMaxDelayNanos(List<String> fromRegions, List<String> toRegions) {
        long roundTripNanos = 0;
        for (String fromRegion : fromRegions) {
            for (String toRegion : toRegions) {
                roundTripNanos = Math.max(roundTripNanos, topology.getRoundTripNanos(fromRegion, toRegion));
            }
        }
        return Math.ceilDiv(roundTripNanos * (100 + JITTER_PERCENT) / 200, Timestamps.MILLISECOND)
                * Timestamps.MILLISECOND;
    }
}
