package org.australis.server.postgres;

import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.australis.catalog.CatalogSnapshot;
import org.australis.transport.MemoryBudget;

/** Counts the catalog versions that the bound portals of a node retain, each once. It is thread-safe. */
final class CatalogReservations {
    private final MemoryBudget budget;
    private final long maxVersionBytes;
    private final NavigableMap<Long, Version> versions = new TreeMap<>();

    private static final class Version {
        final MemoryBudget.Reservation reservation;
        int portalCount;

        Version(MemoryBudget.Reservation reservation) {
            this.reservation = reservation;
        }
    }

    /** A version reserves at most {@code maxVersionBytes}, so that any one fits {@code budget} beside its portal. */
    CatalogReservations(MemoryBudget budget, long maxVersionBytes) {
        this.budget = budget;
        this.maxVersionBytes = maxVersionBytes;
    }

    /** Counts one more portal of {@code snapshot}, or throws UNAVAILABLE if the budget lacks the memory for a new version. */
    synchronized void retainVersion(CatalogSnapshot snapshot) {
        versions.computeIfAbsent(snapshot.getVersion(), number -> {
                    long baseVersion = Objects.requireNonNullElse(versions.lowerKey(number), number);
                    return new Version(
                            budget.reserveBytes(Math.min(maxVersionBytes, snapshot.estimateAddedBytes(baseVersion))));
                })
                .portalCount++;
    }

    synchronized void releaseVersion(long number) {
        Version version = Objects.requireNonNull(versions.get(number));
        if (--version.portalCount == 0) {
            versions.remove(number);
            version.reservation.close();
        }
    }
}
