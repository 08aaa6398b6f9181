package org.australis.node.admin;

import java.util.List;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;

/**
 * The end of the contiguous stable record of a query.
 *
 * @param isKnown false if a replica that has not answered may be the only one with output after {@code time}
 */
record RecordFrontier(long time, boolean isKnown) {
    /** {@code versions} is oldest first, and {@code fragments} may include those of other queries. */
    static RecordFrontier computeFrontier(List<QueryEntry> versions, List<FragmentStatus> fragments) {
        for (QueryEntry version : versions) {
            // A replaced version of a running query is marked as dropped once its record is complete.
            if (version.dropped() && !versions.getLast().dropped()) {
                continue;
            }
            List<FragmentStatus> outputs = fragments.stream()
                    .filter(fragment -> fragment.queryId() == version.id()
                            && fragment.stage() == version.stages().size() - 1)
                    .toList();
            long start = version.computeRecordStart();
            long time =
                    outputs.stream().mapToLong(FragmentStatus::stableFrontier).reduce(start, Math::max);
            if (time < version.span().to()) {
                // A restarted replica without output may have lost its disk.
                return new RecordFrontier(
                        time,
                        time > start
                                || outputs.size() >= version.listOutputNodes().size()
                                || outputs.stream().anyMatch(FragmentStatus::frontierFinal));
            }
        }
        return new RecordFrontier(Timestamps.END, true);
    }
}
