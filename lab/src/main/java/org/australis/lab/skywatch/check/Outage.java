package org.australis.lab.skywatch.check;

import java.util.List;

/**
 * A network fault or the downtime of all nodes, in wall-clock nanoseconds. A command takes effect at some time between its start and its end.
 *
 * @param components the groups of regions that can reach each other during the fault; a region in none reaches all
 * @param sourcesDisconnected whether every source is cut off from every node
 * @param inFlightNanos the time after healing within which a source's live data can be expected at any node
 */
public record Outage(
        long cutStart,
        long cutEnd,
        long healStart,
        long healEnd,
        List<List<Integer>> components,
        boolean sourcesDisconnected,
        long inFlightNanos) {
    public boolean areConnected(int firstRegionIndex, int secondRegionIndex) {
        return components.stream()
                .noneMatch(component -> component.contains(firstRegionIndex) != component.contains(secondRegionIndex));
    }
}
