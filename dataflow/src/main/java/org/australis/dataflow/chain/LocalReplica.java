package org.australis.dataflow.chain;

import java.util.List;
import java.util.function.IntPredicate;
import org.australis.core.time.Span;
import org.australis.dataflow.feed.Label;
import org.australis.dataflow.stage.StableState;
import org.australis.dataflow.step.EncodedBucket;
import org.jspecify.annotations.Nullable;

/** What a {@link ChainMember} needs from its replica's stable lane, input and output. All calls are on the event loop. */
public interface LocalReplica {
    /** The SUnion, the lane rule and the scans of one tree. */
    interface TreeDriver {
        long getRootTime();

        /** The lanes pause unless {@code isNeeded}. {@code resultFrontier} is that of the demand. */
        void setDemand(boolean isNeeded, boolean allowsSnapshots, long resultFrontier);

        /** Returns whether the newest output lacks earlier input that a successor would have. */
        boolean isOutdated();

        /** Returns whether it is a successor that has not reached the live input yet. */
        boolean isCatchingUp();

        /** Continues if the log has become writable. */
        void resumeSteps();

        /** Returns whether the lanes cannot continue, for example at a new version of the query's streams. */
        boolean hasEnded();

        void close();
    }

    /**
     * The state of a replica, as far as its own input shows.
     *
     * @param isStalled see {@code StageOutput.isStalled}
     * @param hasScanInput whether some source's input reaches the scans that it would run as a head
     * @param hasAllInput whether the stable lane has all input that it will ever read
     * @param lacksInput whether overdue input has not become stable
     * @param hasSteadyLag whether {@link LocalReplica#awaitsSource} holds, and the commits advance at about the speed of time
     */
    record Condition(
            Timeliness timeliness,
            boolean isStalled,
            boolean hasScanInput,
            boolean hasAllInput,
            boolean lacksInput,
            boolean hasSteadyLag) {}

    /** How a tree with a stable root gets the input that this root has in one scan of a table, and lacks in another. */
    enum RootInput {
        /** There is none, or the first lane reads it in time. */
        READY,
        /** Only a successor has the time to read it. */
        HISTORY,
        /** No reachable member has all of it, so only an empty root gives true results. */
        UNAVAILABLE
    }

    Condition getCondition();

    RootInput classifyRootInput();

    /** Returns whether no reachable member has had the new input of some stream for a session timeout. */
    boolean hasUnreachableStream();

    /** Returns whether, for a session timeout, the stable lane has kept up with the commits while some stream was unreachable or late. */
    boolean awaitsSource();

    /** Returns whether the stable lane advances, but only as far as a source that lags allows. */
    boolean followsLaggingSource();

    /** See {@link ChainMember#isCurrent}. */
    boolean isCurrent();

    /** See {@code StageRun.getStableState}. */
    StableState getStableState();

    /** The result of {@link ChainMember#findRootLimit} or {@link ChainMember#findPeerFrontier} may have risen. */
    void resumeStableLane();

    /**
     * Starts lanes that append their events to {@code log}. Returns null if the root is not available now.
     *
     * @param isSuccessor see {@link LaneTree#generation}
     * @param scanFilter selects the scans of a tree with an empty root, by index
     */
    @Nullable
    TreeDriver tryStartTree(boolean hasStableRoot, boolean isSuccessor, IntPredicate scanFilter, EventLog log);

    /** Keeps the complete input of {@code span}, which need not be fetched if the producers confirm it. */
    void addPendingInput(Span span, Label label, List<LaneEvent.Rows> input);

    /** Keeps {@code bucket}, which the stable lane need not compute if {@code pending} is confirmed. */
    void addPendingOutput(EncodedBucket bucket, PendingOutput pending, long scanErrorCount, long stageErrorCount);

    /** Delivers output of the last stage. */
    void publishTentative(EncodedBucket bucket, long originNanos);

    /** See {@code StageOutput.onFailure}. */
    void onFailure(RuntimeException error);
}
