package org.australis.node.admin;

import java.util.List;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.VersionState;
import org.australis.catalog.metadata.VersionState.Draining.Phase;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;

/** Advances the drain of a dropped query by what the replicas of its record report. */
final class DrainPlanner {
    private DrainPlanner() {}

    /** Returns the next state. {@code outputs} has the replicas that have answered. {@code isDropOld} is whether
     * each has had a whole round to learn of the drop. */
    static VersionState planState(
            CatalogSnapshot snapshot,
            QueryEntry version,
            VersionState.Draining drain,
            List<FragmentStatus> outputs,
            boolean isDropOld) {
        boolean haveAllAnswered = outputs.size() == version.listOutputNodes().size();
        // Replicas that fail or have lost their input finish before the end. RESUME tries the rest again.
        boolean haveAllFinished = haveAllAnswered && outputs.stream().allMatch(FragmentStatus::finished);
        long reportedEnd =
                outputs.stream().mapToLong(FragmentStatus::stableFrontier).reduce(Timestamps.BEGINNING, Math::max);
        long end = Math.max(drain.end(), reportedEnd);
        boolean haveAllStopped = haveAllAnswered && outputs.stream().allMatch(FragmentStatus::hasStopped);
        boolean needsFence = drain.needsFence()
                || !haveAllAnswered
                || outputs.stream().anyMatch(output -> !output.frontierFinal() || (isDropOld && !output.dropped()));
        boolean isEndFinal = drain.isEndFinal()
                || haveAllFinished
                || end >= Math.min(version.span().to(), drain.maxEnd())
                || (haveAllStopped && !needsFence);

        if (isEndFinal
                && haveAllStopped
                && outputs.stream()
                        .allMatch(output -> isDurable(version, output, haveAllFinished ? reportedEnd : end))) {
            return version.createRecordEnd(snapshot, end)
                    .withEndAtFailure(drain.endsAtFailure())
                    .withEnd(Math.max(reportedEnd, version.computeRecordStart()));
        }
        return drain.withPhase(isEndFinal ? Phase.FINAL : needsFence ? Phase.FENCING : Phase.REPORTING, end);
    }

    /** Returns whether a replica's record is durable up to {@code end}. */
    static boolean isDurable(QueryEntry version, FragmentStatus output, long end) {
        return Math.max(output.checkpointTime(), version.computeRecordStart())
                >= Math.min(end, version.span().to());
    }
}
