package org.australis.dataflow.stage;

import java.util.List;
import java.util.function.Supplier;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.MissingInput;
import org.jspecify.annotations.Nullable;

/**
 * The input and the lanes of a stage replica, from one stable state until the replica stops. All calls are on the event loop. Any
 * call of the run's {@link StageOutput} may {@link #close} it before returning.
 */
public interface StageRun {
    /** The state of a run that is not stalled, and what keeps its newest output from being stable. */
    record Status(FeedState state, List<MissingInput> missing) {}

    void start();

    /** Checks the input, and reports stalls and failures to the output. */
    void poll();

    /** Lets the run learn of its input only once per {@code intervalNanos}, or at every boundary for 0. */
    void setInputInterval(long intervalNanos);

    /** Returns whether the catalog has another version of the query's streams than the run reads. */
    boolean isOutdated();

    /** Adapts an outdated run in place. Returns false, and changes nothing, if a new run must replace it. */
    boolean tryUpdateStreams();

    /** Connects to the producers that the catalog lists. It follows {@link #start} and each change of the catalog. */
    void updateProducers();

    /** Tells the producers that no input before {@code cursor} is needed after a restart. The first call precedes {@link #start}. */
    void reportCheckpoint(long cursor);

    /** Returns a view of the stable lane, which is valid until the event loop's current task ends. */
    StableState getStableState();

    /** Returns whether a worker uses the stable lane's pipeline. */
    boolean isStepRunning();

    /** Runs {@code task} as soon as no step is running and the stable state is usable, or else after {@link #close}. */
    void runWithStableState(Runnable task);

    /**
     * Continues from a peer's state at {@code cursor}, now or later. The output logs already reach it.
     *
     * @param restorer is called at most once, immediately before the switch. It returns null if the run must not switch.
     */
    void adoptState(long cursor, Supplier<@Nullable RestoredState> restorer);

    /** Returns the peer that has replayed a backlog for both replicas and whose state should be copied now, or null. */
    @Nullable
    String findCopySource();

    /** Stops waiting for a peer's replay. */
    void endStandby();

    /** Returns whether some producer has refused input that the stable lane needs, so that a peer's state should be copied. */
    boolean isInputTrimmed();

    /** Returns whether every replica of some producer has refused it. */
    boolean isInputTrimmedEverywhere();

    Status getStatus();

    /** Returns when the newest input of this replica or of a reachable producer was sent, or {@code NO_ORIGIN}. */
    long findInputOriginNanos();

    /** Returns whether live output is late for lack of processing time on this node. */
    boolean isOverloaded();

    /** Returns the time that live steps have taken since the last call. */
    long takeBusyNanos();

    /** Ends the run and returns its stable state, which is unusable if a step was running. */
    StableState close();
}
