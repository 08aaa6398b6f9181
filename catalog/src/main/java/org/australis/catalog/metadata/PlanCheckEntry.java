package org.australis.catalog.metadata;

import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * How the stored plan of a query's version compares with the one that a planner gives for its SQL. It is stored under the version's id.
 * A version of b29907f or cc10a336 has none until it is checked.
 *
 * @param problem why the version is outdated, or empty if it is not
 * @param isReplaceable whether the cluster can replace an outdated version by itself
 * @param awaitsEventStream whether the versions of a temporal join cannot have advanced the stable output beyond its closed event
 *     streams. Up to 8c515bd9 they did, so a query of such a release has false until it reads a new event stream.
 * @param isStopped whether a fence has ended the output of an outdated version that is not replaceable
 */
public record PlanCheckEntry(
        int plannerVersion, String problem, boolean isReplaceable, boolean awaitsEventStream, boolean isStopped) {
    public static final CatalogKind<PlanCheckEntry> KIND = new CatalogKind<>("plan_check", PlanCheckEntry.class);

    public static String formatName(QueryEntry version) {
        return Long.toString(version.id());
    }

    public static @Nullable PlanCheckEntry find(CatalogSnapshot snapshot, QueryEntry version) {
        return snapshot.find(KIND, formatName(version));
    }

    public PlanCheckEntry markAwaitingEventStream() {
        return new PlanCheckEntry(plannerVersion, problem, isReplaceable, true, isStopped);
    }

    public PlanCheckEntry markStopped() {
        return new PlanCheckEntry(plannerVersion, problem, isReplaceable, awaitsEventStream, true);
    }

    /** Returns why {@code query}, or an earlier version of it that still produces output, is outdated. Otherwise returns empty. */
    public static String findProblem(CatalogSnapshot snapshot, QueryEntry query) {
        if (query.span().to() != Timestamps.END) {
            return "";
        }
        for (QueryEntry version : query.listVersions(snapshot)) {
            PlanCheckEntry check = find(snapshot, version);
            if (check != null && !check.problem().isEmpty() && !version.dropped() && !version.hasEmptySpan()) {
                return version.id() == query.id()
                        ? check.problem()
                        : "its rows before " + Timestamps.format(version.span().to())
                                + " come from the plan of an earlier release";
            }
        }
        return "";
    }
}
