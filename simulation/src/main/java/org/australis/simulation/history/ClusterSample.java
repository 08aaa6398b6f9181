package org.australis.simulation.history;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.australis.catalog.CatalogSnapshot;

/**
 * The state of the machines, the links and the placement at the start of one tick.
 *
 * @param activeProcesses the processes that run and are neither paused nor silent
 * @param liveProcesses the active processes that have had time to recover from their last fault
 * @param blockedLinks the (sender, receiver) pairs that a split blocks or that are unusually slow
 * @param componentIds equal for two processes if any traffic can pass between them, directly or through running nodes
 * @param newAssignments the (query or partition name, node) pairs whose node may still be copying state
 * @param hungDisks the nodes whose fsyncs hang
 * @param delayedSources the sources that have stopped sending, but whose last input is still on a slow link
 * @param hasOtherFault whether a process is inactive, busy or has a wrong clock, a disk is limited or a link is blocked
 */
public record ClusterSample(
        Set<String> activeProcesses,
        Set<String> liveProcesses,
        Set<List<String>> blockedLinks,
        Map<String, Integer> componentIds,
        Set<List<String>> newAssignments,
        CatalogSnapshot catalog,
        Set<String> hungDisks,
        Set<String> delayedSources,
        boolean hasOtherFault) {
    public boolean faultFree() {
        return hungDisks.isEmpty() && !hasOtherFault;
    }

    /** Returns whether both processes are live and the link between them works in both directions. */
    public boolean isLinked(String first, String second) {
        return liveProcesses.contains(first)
                && liveProcesses.contains(second)
                && (blockedLinks.isEmpty()
                        || !(blockedLinks.contains(List.of(first, second))
                                || blockedLinks.contains(List.of(second, first))));
    }

    /** Returns whether both processes run and any traffic passes directly between them, in either direction and however slowly. */
    public boolean canExchangeTraffic(String first, String second) {
        return isInSameComponent(first, second) && !(isSplit(first, second) && isSplit(second, first));
    }

    /** Only a slow sender's link to itself is in {@code blockedLinks}. */
    private boolean isSplit(String sender, String receiver) {
        return blockedLinks.contains(List.of(sender, receiver)) && !blockedLinks.contains(List.of(sender, sender));
    }

    public boolean isInSameComponent(String first, String second) {
        return Objects.equals(componentIds.get(first), componentIds.get(second));
    }
}
