package org.australis.node.admin;

import java.util.List;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.DrainEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;

/** Advances the {@link DrainEntry} of a dropped query by what the replicas of its record report. */
final class DrainPlanner {
    private DrainPlanner() {}

    /** Adds the next change to {@code transaction}. {@code outputs} has the replicas that have answered. */
    static void planChange(
            QueryEntry version, DrainEntry drain, List<FragmentStatus> outputs, Transaction transaction) {
        boolean haveAllAnswered = outputs.size() == version.listOutputNodes().size();
        // Replicas that fail or have lost their input finish before the recorded end, which none can then reach.
        boolean haveAllFinished = haveAllAnswered && outputs.stream().allMatch(FragmentStatus::finished);
        long end = outputs.stream()
                .mapToLong(FragmentStatus::stableFrontier)
                .reduce(haveAllFinished ? Timestamps.BEGINNING : drain.end(), Math::max);
        boolean haveAllStopped = haveAllAnswered && outputs.stream().allMatch(FragmentStatus::hasStopped);
        boolean needsFence =
                drain.needsFence() || !haveAllAnswered || outputs.stream().anyMatch(output -> !output.frontierFinal());
        boolean isEndFinal =
                drain.isEndFinal() || haveAllFinished || end >= version.span().to() || (haveAllStopped && !needsFence);
        DrainEntry next = new DrainEntry(drain.queryId(), end, isEndFinal, needsFence && !isEndFinal);
        if (isEndFinal && haveAllStopped && outputs.stream().allMatch(output -> isDurable(version, output, end))) {
            transaction.delete(DrainEntry.KIND, drain.toName());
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
