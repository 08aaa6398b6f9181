package org.australis.lab.skywatch.run;

import java.time.Duration;
import java.util.List;
import org.australis.core.AustralisException;
import org.australis.lab.cluster.LocalClusterOptions;
import org.australis.lab.skywatch.check.Outage;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic.TickRange;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a run.
 *
 * @param rate detections per second of all sites together
 * @param burstRate the rate during the fault of {@link Scenario#BURST}
 * @param beamsPerSite the number of streams of each site
 * @param ramp how long the rate takes to rise from zero
 * @param warmup the full load between the ramp and the fault
 * @param restartNodes the nodes of {@link Scenario#RESTARTS}, or none for one node of each role
 * @param recoveryTimeout how long the load continues after the fault while a query is not stable and current
 * @param retention the retention of the tables, or null for the default
 * @param churnInterval how often a further query is created or dropped, or null for never
 */
public record RunOptions(
        Scenario scenario,
        long seed,
        int rate,
        int burstRate,
        int beamsPerSite,
        Boundaries boundaries,
        LocalClusterOptions cluster,
        List<SkyWatchQuery> queries,
        SubscriberRegions subscriberRegions,
        Duration ramp,
        Duration warmup,
        Duration faultDuration,
        List<String> restartNodes,
        Duration recoveryTimeout,
        @Nullable Duration retention,
        @Nullable Duration churnInterval) {
    private static final int MAX_RATE = 20_000_000;
    private static final int IN_FLIGHT_TICKS = 2;
    private static final int MAX_BEAMS_PER_SITE = 1000;

    /** Where each query has a subscriber. */
    public enum SubscriberRegions {
        /** In two opposite regions, and a {@code site_cluster} query also in its own. */
        MAIN,
        ALL
    }

    public RunOptions {
        if (rate < 1 || rate > MAX_RATE) {
            throw AustralisException.invalid("the rate " + rate + " is not between 1 and " + MAX_RATE + " tuples/s");
        }
        if (scenario == Scenario.BURST && (burstRate <= rate || burstRate > MAX_RATE)) {
            throw AustralisException.invalid("scenario burst needs a burst rate above the rate " + rate + " and up to "
                    + MAX_RATE + " tuples/s, but got " + burstRate);
        }
        if (beamsPerSite < 1 || beamsPerSite > MAX_BEAMS_PER_SITE) {
            throw AustralisException.invalid(
                    "the number of streams per site, " + beamsPerSite + ", is not between 1 and " + MAX_BEAMS_PER_SITE);
        }
        if (scenario.splitsRegions() && cluster.regionCount() < 2) {
            throw AustralisException.invalid("scenario " + scenario.formatName() + " needs at least 2 regions");
        }
        if ((scenario == Scenario.DISK_STALL || scenario == Scenario.CPU_THROTTLE)
                && !System.getProperty("os.name", "").equals("Linux")) {
            throw AustralisException.invalid("scenario " + scenario.formatName() + " needs Linux");
        }
        if (scenario == Scenario.CPU_THROTTLE && warmup.toSeconds() < 1) {
            throw AustralisException.invalid(
                    "scenario cpu-throttle needs a warm-up of at least 1 s, in which it measures the healthy CPU time");
        }
        if (churnInterval != null && !churnInterval.isPositive()) {
            throw AustralisException.invalid("the churn interval is 0; expected a positive duration, such as 2s");
        }
        if (!restartNodes.isEmpty() && scenario != Scenario.RESTARTS) {
            throw AustralisException.invalid("nodes to restart were named, but the scenario is " + scenario.formatName()
                    + " instead of " + Scenario.RESTARTS.formatName());
        }
    }

    public List<SkyWatchQuery> listSubscribedQueries(int regionIndex) {
        return queries.stream()
                .filter(query -> subscriberRegions == SubscriberRegions.ALL
                        || SkyWatchWorkload.listSubscriberRegions(query, cluster.regionCount())
                                .contains(regionIndex))
                .toList();
    }

    /** Returns the time from the start of the load to the middle of the warm-up, when most code has been compiled. */
    public Duration computeSteadyOffset() {
        return ramp.plus(warmup.dividedBy(2));
    }

    public SkyWatchTraffic createTraffic(long startTime) {
        long faultTick = ramp.plus(warmup).toNanos() / SkyWatchTraffic.TICK_DURATION;
        TickRange faultTicks =
                new TickRange(faultTick, faultTick + faultDuration.toNanos() / SkyWatchTraffic.TICK_DURATION);
        return new SkyWatchTraffic(
                seed,
                rate,
                cluster.regionCount() * SkyWatchTraffic.SITES_PER_REGION,
                beamsPerSite,
                startTime,
                new SkyWatchTraffic.Schedule(
                        ramp.toNanos() / SkyWatchTraffic.TICK_DURATION,
                        scenario == Scenario.HOT_KEY ? faultTicks : TickRange.EMPTY,
                        scenario == Scenario.BURST ? faultTicks : TickRange.EMPTY,
                        burstRate));
    }

    /** Returns the scenario's outage at the given times. */
    public Outage createOutage(long cutStart, long cutEnd, long healStart, long healEnd) {
        return new Outage(
                cutStart,
                cutEnd,
                healStart,
                healEnd,
                scenario.listComponents(cluster.regionCount()),
                scenario.disconnectsSources(),
                computeInFlightNanos());
    }

    /** Returns the time after healing within which a source's live data can be expected at any node. */
    private long computeInFlightNanos() {
        int regionCount = cluster.regionCount();
        return cluster.wanProfile()
                        .createConditions(0, regionCount / 2, regionCount)
                        .computeMaxDelayNanos()
                + IN_FLIGHT_TICKS * SkyWatchTraffic.TICK_DURATION;
    }
}
