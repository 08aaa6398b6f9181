package org.australis.catalog.placement;

import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.australis.catalog.Catalog;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.RegionLatencyEntry;
import org.australis.core.config.ClusterConfig;
import org.australis.core.time.Timestamps;

/** The distances between regions, from the round trips recorded in the catalog. */
public final class RegionTopology {
    /** Assumed between two regions until one of them has measured the other. */
    public static final long DEFAULT_ROUND_TRIP_NANOS = 250 * Timestamps.MILLISECOND;

    private static final long DEFAULT_LOCAL_ROUND_TRIP_NANOS = Timestamps.MILLISECOND;

    private final List<String> regions;
    private final Supplier<CatalogSnapshot> snapshotSupplier;

    /** Follows the node's copy of the catalog. */
    public RegionTopology(ClusterConfig config, Catalog catalog) {
        this.regions = config.listRegions();
        this.snapshotSupplier = catalog::getSnapshot;
    }

    /** Uses one version of the catalog. */
    public RegionTopology(ClusterConfig config, CatalogSnapshot snapshot) {
        this.regions = config.listRegions();
        this.snapshotSupplier = () -> snapshot;
    }

    /** Returns the regions in the order of their names. */
    public List<String> listRegions() {
        return regions;
    }

    /** Returns the smaller of the two regions' measurements, because load can only inflate a measurement. */
    public long getRoundTripNanos(String firstRegion, String secondRegion) {
        long measuredNanos = findMeasurement(firstRegion, secondRegion);
        if (measuredNanos != Long.MAX_VALUE) {
            return measuredNanos;
        }
        return firstRegion.equals(secondRegion) ? DEFAULT_LOCAL_ROUND_TRIP_NANOS : DEFAULT_ROUND_TRIP_NANOS;
    }

    /** Returns the round trip from a region to the one that is farthest from it. */
    public long getMaxRoundTripNanos(String region) {
        return regions.stream()
                .mapToLong(other -> getRoundTripNanos(region, other))
                .max()
                .orElse(0);
    }

    /** Returns {@code region}, then the others from nearest to farthest. Ties go to the next name, cyclically. */
    public List<String> listRegionsByDistance(String region) {
        int originIndex = regions.indexOf(region);
        return regions.stream()
                .sorted(Comparator.<String>comparingLong(
                                other -> other.equals(region) ? -1 : getRoundTripNanos(region, other))
                        .thenComparingInt(other -> Math.floorMod(regions.indexOf(other) - originIndex, regions.size())))
                .toList();
    }

    /** Returns whether the round trip between every two regions has been measured. */
    public boolean isMeasured() {
        for (int index = 0; index < regions.size(); index++) {
            for (String other : regions.subList(0, index)) {
                if (findMeasurement(regions.get(index), other) == Long.MAX_VALUE) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Returns how much another measurement may differ from a round trip and still count as equal. */
    static long getToleranceNanos(long roundTripNanos) {
        return Math.abs(roundTripNanos) / 10 + 3 * Timestamps.MILLISECOND;
    }

    private long findMeasurement(String firstRegion, String secondRegion) {
        return Math.min(
                findDirectedMeasurement(firstRegion, secondRegion), findDirectedMeasurement(secondRegion, firstRegion));
    }

    private long findDirectedMeasurement(String fromRegion, String toRegion) {
        RegionLatencyEntry entry = snapshotSupplier.get().find(RegionLatencyEntry.KIND, fromRegion);
        return entry == null ? Long.MAX_VALUE : entry.roundTripNanosByRegion().getOrDefault(toRegion, Long.MAX_VALUE);
    }
}
