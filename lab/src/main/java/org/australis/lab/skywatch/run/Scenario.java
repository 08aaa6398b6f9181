package org.australis.lab.skywatch.run;

import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.core.AustralisException;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;

/** The fault that follows the warm-up. */
public enum Scenario {
    /** No fault. */
    HEALTHY(60),
    /** 1% loss on every link. */
    LOSSY(60),
    /** Every 10 s a random node is killed or paused. Some return with an empty disk. */
    CRASHES(120),
    /** Named nodes, or one node of each role, are killed and restarted in turn. It lasts until the last is back. */
    RESTARTS(0),
    /** Every node is restarted, each as soon as it is safe to stop. It lasts until the last is back. */
    ROLLING_RESTART(0),
    /** Every node is killed, and started again after the fault's duration. It lasts until the last one listens. */
    RESTART_ALL(5),
    /** One region is cut off. */
    REGION_SPLIT(600),
    /** The first half of the regions is cut off from the second. */
    HALF_SPLIT(600),
    /** Every region is cut off from every other. */
    STORM(600),
    /** Every source is cut off from every node. */
    UPLINK(600),
    /** Every file call of every node on its data directory blocks. */
    DISK_STALL(30),
    /** The nodes get {@link #THROTTLED_CPU_SHARE} of the CPU time that they used during the warm-up. */
    CPU_THROTTLE(30),
    /** One site adds bright detections on one sky cell. */
    HOT_KEY(10),
    /** Every site sends more, at the burst rate. */
    BURST(15);

    public static final double THROTTLED_CPU_SHARE = 0.25;

    private static final int SPLIT_REGION_INDEX = 4;

    private final int defaultFaultSeconds;

    Scenario(int defaultFaultSeconds) {
        this.defaultFaultSeconds = defaultFaultSeconds;
    }

    /** Parses a name such as {@code region-split}. */
    public static Scenario parseName(String name) {
        return Arrays.stream(values())
                .filter(scenario -> scenario.formatName().equalsIgnoreCase(name.replace('_', '-')))
                .findFirst()
                .orElseThrow(() -> AustralisException.invalid("there is no scenario '" + name + "'; expected one of "
                        + Arrays.stream(values()).map(Scenario::formatName).collect(Collectors.joining(", "))));
    }

    public String formatName() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    public Duration getDefaultFaultDuration() {
        return Duration.ofSeconds(defaultFaultSeconds);
    }

    /** Returns the promised time from the end of the fault until every query is stable and current, with no large backlog.
     * An overload has a bound that follows from its backlog. */
    public Duration getCorrectionBound() {
        return Duration.ofSeconds(
                switch (this) {
                    case REGION_SPLIT, DISK_STALL -> 15;
                    default -> 30;
                });
    }

    /** Returns whether the fault can deny {@code query} the CPU time that timely rows need. */
    public boolean overloadsQuery(SkyWatchQuery query, SkyWatchTraffic traffic) {
        return this == CPU_THROTTLE
                || this == BURST
                || (this == HOT_KEY
                        && query.family().joinsStreams()
                        && query.regionIndexes().contains(traffic.getHotKeySite() / SkyWatchTraffic.SITES_PER_REGION));
    }

    /** Returns the region that {@code region-split} cuts off: r05, or the last if r05 is absent or has subscribers. */
    public static int selectSplitRegion(int regionCount) {
        boolean hasSubscribers =
                SkyWatchWorkload.listMainSubscriberRegions(regionCount).contains(SPLIT_REGION_INDEX);
        return regionCount > SPLIT_REGION_INDEX && !hasSubscribers ? SPLIT_REGION_INDEX : regionCount - 1;
    }

    /** Returns the groups of regions that the scenario separates, or none. */
    List<List<Integer>> listComponents(int regionCount) {
        List<Integer> regions = IntStream.range(0, regionCount).boxed().toList();
        Function<Integer, Integer> componentOfRegion = switch (this) {
            case REGION_SPLIT -> region -> region == selectSplitRegion(regionCount) ? 0 : 1;
            case HALF_SPLIT -> region -> region < regionCount / 2 ? 0 : 1;
            case STORM -> region -> region;
            default -> _ -> 0;
        };
        Collection<List<Integer>> components = regions.stream()
                .collect(Collectors.groupingBy(componentOfRegion, TreeMap::new, Collectors.toList()))
                .values();
        return components.size() > 1 ? List.copyOf(components) : List.of();
    }

    public boolean splitsRegions() {
        return this == REGION_SPLIT || this == HALF_SPLIT || this == STORM;
    }

    boolean disconnectsSources() {
        return this == UPLINK || this == RESTART_ALL;
    }

    /** Returns whether the fault makes some input unreachable. */
    public boolean hasOutage() {
        return splitsRegions() || disconnectsSources();
    }

    public boolean restartsNodes() {
        return this == CRASHES || this == RESTARTS || this == ROLLING_RESTART || this == RESTART_ALL;
    }

    public boolean isOverload() {
        return this == DISK_STALL || this == CPU_THROTTLE || this == HOT_KEY || this == BURST;
    }
}
