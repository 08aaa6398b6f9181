package org.australis.node.admin;

import java.util.Collections;
import java.util.List;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.FailureEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryFailures;
import org.australis.catalog.metadata.VersionState;
import org.australis.catalog.metadata.VersionState.Draining.Phase;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;

/**
 * Decides how a version of a query advances without a statement. It is a pure function of the catalog and of what the replicas of the
 * record report. {@link VersionController} applies the decisions.
 *
 * <p>For example, DROP QUERY leaves a version {@code Draining} in the phase {@code REPORTING}. One replica does not answer, so the phase
 * becomes {@code FENCING}. A fence makes the end {@code FINAL}, and once every replica is durable up to it, the version has {@code Ended}.
 */
final class VersionTransitions {
    /** The work that a version can wait for. */
    enum Action {
        /** Ends a version whose state is lost, and continues its record with a successor. */
        RECOVER,
        /** Determines the end of a drain. */
        FENCE_DRAIN,
        /** Compares the stored plan with that of this release, and replaces or stops the version. */
        UPGRADE_PLAN,
        /** Asks the replicas of the record for {@link #planState} and {@link #hasExpiredPredecessors}, and fills a gap. */
        POLL_RECORD
    }

    private VersionTransitions() {}

    static List<QueryEntry> listDueVersions(Action action, CatalogSnapshot snapshot) {
        return snapshot.list(QueryEntry.KIND).stream()
                .filter(version -> isDue(action, snapshot, version))
                .toList();
    }

    private static boolean isDue(Action action, CatalogSnapshot snapshot, QueryEntry version) {
        return switch (action) {
            case RECOVER -> isLost(snapshot, version);
            case FENCE_DRAIN -> version.state() instanceof VersionState.Draining drain && drain.needsFence();
            case UPGRADE_PLAN -> PlanUpgrader.isPending(snapshot, version);
            case POLL_RECORD ->
                awaitsRecord(snapshot, version)
                        || (version.retentionNanos() != Timestamps.END
                                && version.listVersions(snapshot).size() > 1);
        };
    }

    /**
     * Returns the next state of {@code version}, which may be its present one.
     *
     * @param outputs the replicas of the record that have answered
     * @param isDropOld whether each has had a whole round to learn of a drop
     */
    static VersionState planState(
            CatalogSnapshot snapshot, QueryEntry version, List<FragmentStatus> outputs, boolean isDropOld) {
        boolean haveAllAnswered = outputs.size() == version.listOutputNodes().size();
        return switch (version.state()) {
            case VersionState.Running running ->
                isReplaced(version)
                                && (version.hasEmptySpan()
                                        || (haveAllAnswered && areDurable(version, outputs, Timestamps.END)))
                        ? version.createRecordEnd(snapshot, Timestamps.END)
                        : running;
            case VersionState.Draining drain -> planDrain(snapshot, version, drain, outputs, isDropOld);
            case VersionState.Released released -> {
                if (isReplaced(version) || !haveAllAnswered || !outputs.stream().allMatch(FragmentStatus::finished)) {
                    yield released;
                }
                long end = Math.max(version.computeRecordStart(), findReportedEnd(outputs));
                // Any stream may have been created after the drop.
                yield new VersionState.Ended(
                        end, end, Collections.nCopies(version.scans().size(), 0), false);
            }
            case VersionState.Ended ended -> ended;
        };
    }

    /**
     * Returns whether the retention has trimmed the start of the record on every replica that has answered, since a subscriber's lease may
     * reach only one. A log can also begin late without a trim, as that of a cancelled version does, so its output must cover a whole retention too.
     */
    static boolean hasExpiredPredecessors(QueryEntry version, List<FragmentStatus> outputs) {
        return version.retentionNanos() != Timestamps.END
                && !outputs.isEmpty()
                && outputs.stream().allMatch(output -> {
                    long horizon = Timestamps.subtract(
                            Math.min(output.stableFrontier(), version.span().to()), version.retentionNanos());
                    return Math.min(output.retainedFrom(), horizon) > version.computeRecordStart();
                });
    }

    private static VersionState planDrain(
            CatalogSnapshot snapshot,
            QueryEntry version,
            VersionState.Draining drain,
            List<FragmentStatus> outputs,
            boolean isDropOld) {
        boolean haveAllAnswered = outputs.size() == version.listOutputNodes().size();
        // Replicas that fail or have lost their input finish before the end. RESUME tries the rest again.
        boolean haveAllFinished = haveAllAnswered && outputs.stream().allMatch(FragmentStatus::finished);
        long reportedEnd = findReportedEnd(outputs);
        long end = Math.max(drain.end(), reportedEnd);
        boolean haveAllStopped = haveAllAnswered && outputs.stream().allMatch(FragmentStatus::hasStopped);
        boolean needsFence = drain.needsFence()
                || !haveAllAnswered
                || outputs.stream().anyMatch(output -> !output.frontierFinal() || (isDropOld && !output.dropped()));
        boolean isEndFinal = drain.isEndFinal()
                || haveAllFinished
                || end >= Math.min(version.span().to(), drain.maxEnd())
                || (haveAllStopped && !needsFence);
        if (isEndFinal && haveAllStopped && areDurable(version, outputs, haveAllFinished ? reportedEnd : end)) {
            return version.createRecordEnd(snapshot, end)
                    .withEndAtFailure(drain.endsAtFailure())
                    .withEnd(Math.max(reportedEnd, version.computeRecordStart()));
        }
        return drain.withPhase(isEndFinal ? Phase.FINAL : needsFence ? Phase.FENCING : Phase.REPORTING, end);
    }

    private static boolean awaitsRecord(CatalogSnapshot snapshot, QueryEntry version) {
        return switch (version.state()) {
            case VersionState.Running _ -> isReplaced(version);
            case VersionState.Draining _ -> true;
            case VersionState.Released _ -> !isReplaced(version);
            case VersionState.Ended _ -> GapFiller.hasGap(snapshot, version);
        };
    }

    private static boolean isLost(CatalogSnapshot snapshot, QueryEntry version) {
        FailureEntry failure = QueryFailures.read(snapshot, version).findQueryFailure();
        return failure != null
                && (failure.cause() == FailureEntry.Cause.STATE_LOST || isExpendableRepair(snapshot, version));
    }

    /** A failed continuation keeps its input until the query is resumed, replaced or dropped. */
    private static boolean isExpendableRepair(CatalogSnapshot snapshot, QueryEntry entry) {
        QueryEntry latest = snapshot.find(QueryEntry.KIND, entry.resolveQueryName());
        return entry.isRepair() && (!entry.continuesFailedVersion() || latest == null || latest.dropped());
    }

    private static boolean isReplaced(QueryEntry version) {
        return version.span().to() != Timestamps.END;
    }

    private static long findReportedEnd(List<FragmentStatus> outputs) {
        return outputs.stream().mapToLong(FragmentStatus::stableFrontier).reduce(Timestamps.BEGINNING, Math::max);
    }

    private static boolean areDurable(QueryEntry version, List<FragmentStatus> outputs, long end) {
        return outputs.stream()
                .allMatch(output -> Math.max(output.checkpointTime(), version.computeRecordStart())
                        >= Math.min(end, version.span().to()));
    }
}
