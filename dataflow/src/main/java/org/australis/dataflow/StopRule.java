package org.australis.dataflow;

import org.australis.catalog.metadata.FailureEntry;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.dataflow.feed.StopReason;
import org.jspecify.annotations.Nullable;

/** Decides from the catalog whether a replica has output due. It changes nothing. */
final class StopRule {
    /** The state that a replica without due output takes. */
    enum Target {
        STOPPED,
        FAILED,
        FINISHED
    }

    /**
     * The decision to stop.
     *
     * @param reason {@link StopReason#NONE} if the version has reached its replacement
     * @param isAnnounced whether consumers get the reason, and so expect no more output
     */
    record Stop(Target target, StopReason reason, boolean isAnnounced) {}

    private final DeployedQuery query;
    private final FragmentId id;
    private final String nodeName;
    private final FailureRecorder failures;
    private final FrontierFinality finality;
    private final boolean isLastStage;

    StopRule(DeployedQuery query, FragmentId id, String nodeName, FailureRecorder failures, FrontierFinality finality) {
        this.query = query;
        this.id = id;
        this.nodeName = nodeName;
        this.failures = failures;
        this.finality = finality;
        isLastStage = id.isInLastStage(query.getEntry());
    }

    /** Returns null if a replica in {@code state}, whose stable output ends at {@code loggedFrontier}, must compute. */
    @Nullable
    Stop findStop(ReplicaState state, long loggedFrontier) {
        boolean isFinished = state instanceof ReplicaState.Finished;
        if (query.getEntry().dropped() && (isFinished || loggedFrontier >= query.findOutputEnd())) {
            return createDropStop(isFinished || !query.isEndOpen(), loggedFrontier);
        }
        FailureEntry failure = failures.findFailure(query, id);
        boolean hasFailed = state instanceof ReplicaState.Failed;
        if (failure != null
                && (failure.cause() != FailureEntry.Cause.ERROR
                        || hasFailed
                        || !lacksOutputBeforeFailure(loggedFrontier))) {
            // A lost state is recomputed by a new version, for which subscribers wait.
            return new Stop(
                    isFinished ? Target.FINISHED : hasFailed ? Target.FAILED : Target.STOPPED,
                    StopReason.createFailure(failure.reason()),
                    failure.cause() != FailureEntry.Cause.STATE_LOST);
        }
        long spanEnd = query.getEntry().span().to();
        return isFinished || (spanEnd != Timestamps.END && loggedFrontier >= spanEnd)
                ? new Stop(Target.FINISHED, StopReason.NONE, false)
                : null;
    }

    /**
     * Returns whether the query has failed, and this replica must compute up to that time: because it may have lost delivered
     * output, or to record whether it would fail earlier.
     */
    private boolean lacksOutputBeforeFailure(long loggedFrontier) {
        FailureEntry own = query.getFailures().findReplicaFailure(id.stage(), id.partition(), nodeName);
        return !query.isRunning()
                && (!finality.isFinal(loggedFrontier) || (own == null && !isLastStage))
                && loggedFrontier
                        < Math.min(query.findOutputEnd(), own == null ? Timestamps.END : own.stableFrontier());
    }

    private Stop createDropStop(boolean isFinished, long loggedFrontier) {
        // A consumer that gets the reason from every replica expects no more output. An open end can still move to a
        // fence. For a subscriber, one replica with the complete record suffices.
        boolean awaitsFinalEnd = query.isEndOpen() && isLastStage && loggedFrontier >= query.findOutputEnd();
        return new Stop(
                isFinished ? Target.FINISHED : Target.STOPPED,
                describeDrop(loggedFrontier),
                isFinished
                        && !awaitsFinalEnd
                        && !query.isReplacedWithOpenEnd()
                        && loggedFrontier >= query.findReleasedEnd());
    }

    /** Subscribers get the reason only if they need output beyond the end of the record. */
    private StopReason describeDrop(long loggedFrontier) {
        long end = query.getEntry().span().to();
        if (end != Timestamps.END && !query.hasOnlyEmptySuccessors()) {
            return StopReason.createFailure(
                    "the record has a gap, because version " + query.getEntry().name() + " stopped before "
                            + Timestamps.format(end) + "; subscribe from that time to read the rest");
        }
        String name = query.getEntry().resolveQueryName();
        if (query.hasIncompleteDrain() || loggedFrontier < query.findOutputEnd()) {
            return StopReason.createDrop(StopReason.Kind.FAILED_AFTER_DROP, name);
        }
        if (query.hasFailedBeforeDrop()) {
            return StopReason.createDrop(StopReason.Kind.DROPPED_AFTER_FAILURE, name);
        }
        boolean isEndKnown = query.holdsInput() || query.findReleasedEnd() != Timestamps.BEGINNING;
        return StopReason.createDrop(isEndKnown ? StopReason.Kind.DROPPED : StopReason.Kind.DROPPED_WITHOUT_END, name);
    }
}
