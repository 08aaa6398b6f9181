package org.australis.node.admin;

import java.util.List;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.DrainEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.RecordEndEntry;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;

/** Advances the {@link DrainEntry} of a dropped query by what the replicas of its record report. */
final class DrainPlanner {
    private DrainPlanner() {}

    /** Adds the next change to {@code transaction}. {@code outputs} has the replicas that have answered. {@code isDropOld} is whether
     * each has had a whole round to learn of the drop. */
    static void planChange(
            CatalogSnapshot snapshot,
            QueryEntry version,
            DrainEntry drain,
            List<FragmentStatus> outputs,
            boolean isDropOld,
            Transaction transaction) {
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
                || end >= Math.min(version.span().to(), drain.resolveMaxEnd())
                || (haveAllStopped && !needsFence);
        DrainEntry next = isEndFinal ? drain.withFinalEnd(end) : drain.withOpenEnd(end, needsFence);
        if (isEndFinal
                && haveAllStopped
                && outputs.stream()
                        .allMatch(output -> isDurable(version, output, haveAllFinished ? reportedEnd : end))) {
            transaction.delete(DrainEntry.KIND, drain.toName());
            transaction.put(
                    RecordEndEntry.KIND,
                    RecordEndEntry.formatName(version),
                    RecordEndEntry.create(snapshot, version, end)
                            .withEndAtFailure(drain.endsAtFailure())
                            .withEnd(Math.max(reportedEnd, version.computeRecordStart())));
        } else if (!next.equals(drain)) {
            transaction.put(DrainEntry.KIND, drain.toName(), next);
        }
    }

    /** Returns whether a replica's record is durable up to {@code end}. */
    static boolean isDurable(QueryEntry version, FragmentStatus output, long end) {
        return Math.max(output.checkpointTime(), version.computeRecordStart())
                >= Math.min(end, version.span().to());
    }
}
