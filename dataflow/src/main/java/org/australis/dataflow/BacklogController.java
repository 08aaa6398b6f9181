package org.australis.dataflow;

import org.australis.core.time.Timestamps;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.engine.plan.QueryPlan;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/** Controls how much input a stage replica spools, and whether it fetches its backlog. */
final class BacklogController {
    /** Input is kept for this to twice this long after the output has passed it, for revisions. */
    private static final long REVISION_HISTORY_NANOS = 15 * Timestamps.SECOND;

    /** A redo that follows a backlog while it is committed has no input for moments. */
    private static final long MIN_BLOCKED_NANOS = 2 * Timestamps.SECOND;

    private static final int STANDBY_QUOTA_DIVISOR = 32;
    /** A fetch that the quota interrupts no longer shares the producer's reads with the others, so a redo gets more. */
    private static final int REDO_QUOTA_FACTOR = 3;

    private final Endpoint endpoint;
    private final DeployedQuery query;
    private final FragmentId id;
    private final StageInputs inputs;
    private final long quotaBytes;
    private final RedoRole role;
    /** Other stages have thin inputs, which are read from a log, so every replica redoes them. */
    private final boolean readsScan;

    private long cursor;
    private long liveFrontier;
    private boolean isBehind = true;
    private boolean postponesFetches;
    private long lastRedoNanos = Long.MIN_VALUE / 2;
    private long nextSampleNanos;
    private long sampledLiveFrontier = Timestamps.BEGINNING;
    private long neededFrom = Timestamps.BEGINNING;

    BacklogController(Endpoint endpoint, DeployedQuery query, FragmentId id, StageInputs inputs, long quotaBytes) {
        this.endpoint = endpoint;
        this.query = query;
        this.id = id;
        this.inputs = inputs;
        this.quotaBytes = quotaBytes;
        cursor = Timestamps.BEGINNING;
        liveFrontier = Timestamps.END;
        role = new RedoRole(endpoint.monotonicNanos());
        readsScan = query.getStage(id.stage()).inputs().stream().anyMatch(QueryPlan.StageInput::scan);
    }

    /**
     * Adapts to the replica's progress.
     *
     * @param newCursor the cursor of the stable lane
     * @param newLiveFrontier the end of the newest output
     * @param lacksInput whether input was absent from that output's own span
     */
    void update(long newCursor, long newLiveFrontier, boolean isStalled, boolean lacksInput) {
        long now = endpoint.monotonicNanos();
        cursor = newCursor;
        liveFrontier = newLiveFrontier;
        isBehind = liveFrontier > cursor || inputs.hasUnstableInput();
        if (!isBehind && !isStalled) {
            role.recordCurrent(now);
        } else if (needsPeerReports()) {
            role.update(createReport(), now);
        }
        if (postponesFetches != role.postponesFetches(isStalled || lacksInput)) {
            postponesFetches = !postponesFetches;
            inputs.setFetchPostponed(postponesFetches);
        }
        long lookback = query.getStage(id.stage()).lookback();
        // No lane can warm up beside an eviction then, so a standby keeps its whole quota too.
        boolean hasUnboundedLookback = lookback == Timestamps.END;
        if (now >= nextSampleNanos) {
            nextSampleNanos = now + REVISION_HISTORY_NANOS;
            neededFrom = Timestamps.subtract(
                    sampledLiveFrontier,
                    hasUnboundedLookback ? query.getEntry().plan().startLookback() : lookback);
            sampledLiveFrontier = liveFrontier;
        }
        if (isBehind && role.isFarBehind(now)) {
            boolean isRedoing = inputs.hasStableInputAfter(cursor);
            if (isRedoing) {
                lastRedoNanos = now;
                inputs.recordStableProgress();
            }
            long activeQuotaBytes =
                    now - lastRedoNanos < MIN_BLOCKED_NANOS ? REDO_QUOTA_FACTOR * quotaBytes : quotaBytes;
            inputs.applyQuota(
                    role.isStandby() && !hasUnboundedLookback ? quotaBytes / STANDBY_QUOTA_DIVISOR : activeQuotaBytes,
                    neededFrom);
        } else if (isBehind) {
            inputs.applyQuota(quotaBytes, Timestamps.BEGINNING);
        }
    }

    /** Returns whether a state that has just been copied is from the middle of the peer's redo, and if so postpones the next copy. */
    boolean tryRecordIntermediateCopy() {
        if (role.isPeerRedoing()) {
            role.recordIntermediateCopy(endpoint.monotonicNanos());
        }
        return role.isPeerRedoing();
    }

    /** Continues from a state that was copied from a peer. If that has finished its redo, the replica redoes the little that has passed since. */
    void skipTo(long newCursor) {
        // Abandons the fetches of earlier spans.
        postponesFetches = true;
        inputs.setFetchPostponed(true);
        inputs.skipTo(newCursor);
        if (!role.isPeerRedoing()) {
            endStandby();
        }
    }

    /** Redoes the backlog here, until the replica has again been behind for long. */
    void endStandby() {
        role.recordCurrent(endpoint.monotonicNanos());
    }

    /** Returns the peer whose state should be copied now, or null. */
    @Nullable
    String findCopySource() {
        return role.findCopySource(cursor, endpoint.monotonicNanos());
    }

    boolean needsPeerReports() {
        return readsScan && (isBehind || role.isStandby()) && role.isFarBehind(endpoint.monotonicNanos());
    }

    void recordPeerReport(String node, RedoRole.Report report) {
        role.recordPeerReport(node, report, endpoint.monotonicNanos());
    }

    RedoRole.Report createReport() {
        return new RedoRole.Report(
                id,
                query.getReplicas(id.stage(), id.partition()).indexOf(endpoint.name()),
                findPhase(),
                cursor,
                inputs.measureBacklog(liveFrontier),
                role.isStandby());
    }

    private RedoRole.Phase findPhase() {
        if (!isBehind) {
            return RedoRole.Phase.CURRENT;
        }
        return endpoint.monotonicNanos() - lastRedoNanos < MIN_BLOCKED_NANOS || inputs.hasStableInputAfter(cursor)
                ? RedoRole.Phase.BEHIND
                : RedoRole.Phase.BLOCKED;
    }
}
