package org.australis.lab.skywatch.report;

import java.util.Optional;
import org.australis.core.time.Timestamps;
import org.australis.lab.skywatch.check.Outage;
import org.australis.lab.skywatch.check.Reachability;
import org.australis.lab.skywatch.check.StateHistory;
import org.australis.lab.skywatch.check.SubscriptionHistory;
import org.australis.lab.skywatch.run.RunRecord;
import org.australis.lab.skywatch.run.Scenario;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import org.jspecify.annotations.Nullable;

/**
 * The states of one subscription during a run. A time or duration is {@code END} if the awaited state never came.
 *
 * @param startupNanos from the start of the load until it was stable and current, and stayed so until the fault
 * @param recoveryTime when it was stable and current after the fault
 * @param hasChain whether it could reach a replica of every fragment during the outage
 * @param hasInput whether some input could reach it during the outage
 * @param outageStalledNanos for how long it was stalled between 5 s after the cut and healing
 * @param fallbackTime when a fallback head first served it
 * @param notificationNanos from the first boundary that it missed until it was told; null if some input reached it through a chain
 * @param containmentNanos from the cut until it was stable for good; null unless it reads nothing that {@code region-split} cuts off
 */
public record SubscriptionFigures(
        String name,
        long maxDelayNanos,
        long stableRowCount,
        long healthyTentativeSpanCount,
        long tentativeSpanCount,
        long stalledNanos,
        long startupNanos,
        long recoveryTime,
        boolean hasChain,
        boolean hasInput,
        long outageStalledNanos,
        long fallbackTime,
        @Nullable Long notificationNanos,
        @Nullable Long containmentNanos) {
    static SubscriptionFigures measureHistory(RunRecord run, SubscriptionHistory history, long measurementStart) {
        StateHistory states = new StateHistory(history.listReceipts());
        long startTime = run.input().getStartTime();
        long endTime = run.input().getEndTime();
        long faultStart = run.faultSpan().from();
        Optional<Reachability> reachability = run.findReachability(history);
        return new SubscriptionFigures(
                history.formatName(),
                history.getQuery().maxDelayNanos(),
                history.collectStableRows().rowCount(),
                states.countTentativeSpans(measurementStart, faultStart),
                states.countTentativeSpans(measurementStart, Timestamps.END),
                states.measureStalledNanos(Math.min(measurementStart, endTime), endTime),
                Timestamps.subtract(
                        Math.max(
                                history.findRecoveryTime(startTime),
                                states.findStabilizationTime(startTime, faultStart)),
                        startTime),
                history.findRecoveryTime(run.faultSpan().to()),
                reachability.map(Reachability::hasChain).orElse(true),
                reachability.map(Reachability::hasInput).orElse(true),
                reachability
                        .map(Reachability::outage)
                        .map(outage -> states.measureStalledNanos(
                                Math.min(outage.cutEnd() + Reachability.FALLBACK_START_NANOS, outage.healStart()),
                                outage.healStart()))
                        .orElse(0L),
                states.findFallbackTime(),
                reachability
                        .filter(candidate -> losesChainOutput(history.getQuery(), candidate))
                        .map(Reachability::outage)
                        .map(outage -> Timestamps.subtract(
                                states.findNotificationTime(outage.cutStart()),
                                outage.cutEnd() + SkyWatchTraffic.TICK_DURATION))
                        .orElse(null),
                reachability
                        .filter(_ -> isUnaffectedBySplit(run, history))
                        .map(Reachability::outage)
                        .map(outage -> Timestamps.subtract(
                                states.findStabilizationTime(outage.cutStart(), outage.healStart()), outage.cutStart()))
                        .orElse(null));
    }

    private static boolean losesChainOutput(SkyWatchQuery query, Reachability reachability) {
        Outage outage = reachability.outage();
        return (!reachability.hasInput() || !reachability.hasChain())
                && outage.healStart() - outage.cutEnd() > query.maxDelayNanos();
    }

    private static boolean isUnaffectedBySplit(RunRecord run, SubscriptionHistory history) {
        int splitRegion = Scenario.selectSplitRegion(run.options().cluster().regionCount());
        return run.options().scenario() == Scenario.REGION_SPLIT
                && history.getRegionIndex() != splitRegion
                && !history.getQuery().regionIndexes().contains(splitRegion);
    }
}
