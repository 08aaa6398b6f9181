package org.australis.dataflow;

import java.util.HashSet;
import java.util.Set;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;

/**
 * Knows which replicas this node has certainly never run. An empty directory does not show that, since the disk may have been
 * lost. A replica is new only if it was assigned after this process had read the leader's catalog.
 */
final class FirstRunTracker {
    private final Set<FragmentId> newFragments = new HashSet<>();
    private Set<FragmentId> previousFragments = Set.of();
    private boolean isCatalogSynchronized;

    void synchronizeCatalog(Scheduler scheduler, ReplicatedCatalog catalog) {
        Futures.addCallbacks(
                catalog.synchronize(ReplicatedCatalog.CHANGE_TIMEOUT_NANOS),
                _ -> isCatalogSynchronized = true,
                _ -> scheduler.schedule(
                        ReplicatedCatalog.LOOKUP_TIMEOUT_NANOS, () -> synchronizeCatalog(scheduler, catalog)));
    }

    void applyAssignments(Set<FragmentId> assignedFragments) {
        if (isCatalogSynchronized) {
            assignedFragments.stream()
                    .filter(id -> !previousFragments.contains(id))
                    .forEach(newFragments::add);
        }
        newFragments.retainAll(assignedFragments);
        previousFragments = Set.copyOf(assignedFragments);
    }

    /** Returns whether the run that starts now is the replica's first. */
    boolean recordStart(FragmentId id) {
        return newFragments.remove(id);
    }
}
