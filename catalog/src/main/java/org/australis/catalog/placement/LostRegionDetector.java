package org.australis.catalog.placement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.australis.core.time.Timestamps;
import org.australis.transport.Endpoint;

/**
 * Finds the regions whose nodes this region's monitor must watch because they have no monitor of their own. Regions form
 * a ring in the order of their names, and a monitor probes its successors up to the first that has a node which answers and can write.
 */
final class LostRegionDetector {
    /** A destroyed region cannot be distinguished from one that is cut off, so this is longer than an ordinary split. */
    private static final long LOST_TIMEOUT_NANOS = 15 * 60 * Timestamps.SECOND;

    private final Endpoint endpoint;
    private final NodeProbe probe;
    private final List<String> successors;
    private final AbsenceTimer timer = new AbsenceTimer(LOST_TIMEOUT_NANOS);

    LostRegionDetector(Endpoint endpoint, NodeProbe probe) {
        this.endpoint = endpoint;
        this.probe = probe;
        successors = new ArrayList<>(endpoint.config().listRegions());
        Collections.rotate(successors, -successors.indexOf(endpoint.region()));
        successors.removeFirst();
    }

    /**
     * Probes once. Returns the nodes of the regions that no probe has reached for the timeout, and the draining nodes of those that
     * are silent now.
     */
    CompletableFuture<List<String>> findUnmonitoredNodes(Predicate<String> isDraining) {
        return countSilentSuccessors(0).thenApply(count -> {
            List<String> silentRegions = successors.subList(0, count);
            Set<String> lostRegions = timer.findExpired(silentRegions, endpoint.monotonicNanos());
            return silentRegions.stream()
                    .flatMap(region -> endpoint.config().listNodeNames(region).stream()
                            .filter(node -> lostRegions.contains(region) || isDraining.test(node)))
                    .toList();
        });
    }

    void resetTimers() {
        timer.resetAll();
    }

    /** Returns 0 without a catalog majority, because the silent regions may then be the working part of the cluster. */
    private CompletableFuture<Integer> countSilentSuccessors(int index) {
        if (index == successors.size()) {
            return CompletableFuture.completedFuture(index);
        }
        return probe.isAnyWritable(endpoint.config().listNodeNames(successors.get(index)))
                .thenCompose(isWritable -> isWritable
                        ? CompletableFuture.completedFuture(index)
                        : isMajorityReachable()
                                .thenCompose(majority -> majority
                                        ? countSilentSuccessors(index + 1)
                                        : CompletableFuture.completedFuture(0)));
    }

    private CompletableFuture<Boolean> isMajorityReachable() {
        List<String> voters = endpoint.config().catalogVoters();
        return probe.findUnreachableNodes(voters).thenApply(unreachable -> 2 * unreachable.size() < voters.size());
    }
}
