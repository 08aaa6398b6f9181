package org.australis.node.admin;

import java.util.List;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.VersionSpan;
import org.australis.core.time.Timestamps;

/** Cancels the versions of a query whose boundary is still ahead, when a replacement can take over before it. */
final class ScheduledVersions {
    private ScheduledVersions() {}

    /**
     * Moves the end of the current version back to where {@code candidate} can begin. The later versions keep their entries, with
     * empty spans, since subscribers know their ids. Returns the entry that stands for {@code latest} afterwards.
     *
     * @param fence covers the tables of all versions that are not dropped
     */
    static QueryEntry cancelVersions(CatalogDraft draft, QueryEntry latest, QueryEntry candidate, QueryFence fence) {
        CatalogSnapshot snapshot = draft.getSnapshot();
        List<QueryEntry> versions = latest.listVersions(snapshot);
        for (int index = 0; index < versions.size() - 1; index++) {
            QueryEntry current = versions.get(index);
            List<QueryEntry> successors = versions.subList(index + 1, versions.size());
            if (!isFenced(snapshot, current, fence)) {
                continue;
            }
            long boundary = Math.max(
                    Math.max(current.computeRecordStart(), fence.computeBoundary(snapshot, current)),
                    VersionPlanner.computeEarliestBoundary(snapshot, current, candidate));
            if (boundary < current.span().to()
                    && successors.stream().allMatch(version -> hasNoOutput(snapshot, version, fence))) {
                return putBoundary(draft, current, successors, boundary);
            }
        }
        return latest;
    }

    private static boolean isFenced(CatalogSnapshot snapshot, QueryEntry version, QueryFence fence) {
        return !version.dropped() && fence.limitsQuery(snapshot, version);
    }

    private static boolean hasNoOutput(CatalogSnapshot snapshot, QueryEntry version, QueryFence fence) {
        return version.hasEmptySpan()
                || (!version.dropped() && QueryFence.hasEmptyScan(snapshot, version))
                || (isFenced(snapshot, version, fence)
                        && fence.computeBoundary(snapshot, version) <= version.computeRecordStart());
    }

    private static QueryEntry putBoundary(
            CatalogDraft draft, QueryEntry current, List<QueryEntry> successors, long boundary) {
        draft.putEntry(
                QueryEntry.KIND,
                current.name(),
                limitSpan(current, current.span().from(), boundary));
        QueryEntry cancelled = current;
        for (QueryEntry version : successors) {
            cancelled = limitSpan(version, boundary, boundary).withStart(current.start());
            cancelled = cancelled.withState(cancelled.createRecordEnd(draft.getSnapshot(), Timestamps.BEGINNING));
            draft.putEntry(QueryEntry.KIND, cancelled.name(), cancelled);
        }
        return cancelled;
    }

    private static QueryEntry limitSpan(QueryEntry version, long from, long to) {
        VersionSpan span = version.span();
        return version.withSpan(new VersionSpan(span.predecessor(), span.inputFrom(), from, to, span.isRecomputed()));
    }
}
