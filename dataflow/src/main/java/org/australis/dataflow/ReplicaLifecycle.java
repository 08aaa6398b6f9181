package org.australis.dataflow;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import org.australis.catalog.metadata.FailureEntry;
import org.australis.catalog.metadata.ReferenceSwitch;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.ReplicaState.Closed;
import org.australis.dataflow.ReplicaState.Failed;
import org.australis.dataflow.ReplicaState.Finished;
import org.australis.dataflow.ReplicaState.Ready;
import org.australis.dataflow.ReplicaState.Running;
import org.australis.dataflow.ReplicaState.Stopped;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.deployment.FragmentFailures;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.dataflow.feed.StopReason;
import org.australis.dataflow.stage.RestoredState;
import org.australis.dataflow.stage.StableState;
import org.australis.dataflow.stage.StageRun;
import org.australis.dataflow.step.FragmentProgram;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the transitions of a {@link ReplicaState}: for a change of the catalog, a failure, and a state that was copied from a peer. */
final class ReplicaLifecycle {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaLifecycle.class);

    private final Endpoint endpoint;
    private final FailureRecorder failures;
    private final BiFunction<FragmentProgram, StableState, StageRun> runFactory;
    private final DeployedQuery query;
    private final FragmentId id;
    private final StateLoader loader;
    private final ReplicaOutput output;
    private final CheckpointWriter checkpoints;
    private final StopRule stopRule;
    private final Runnable closeListener;
    private ReplicaState state;

    /** Those of the query when the present run started. */
    private Map<String, List<ReferenceSwitch>> runReferenceSwitches = Map.of();

    ReplicaLifecycle(
            ReplicaServices services,
            BiFunction<FragmentProgram, StableState, StageRun> runFactory,
            DeployedQuery query,
            FragmentId id,
            StateLoader loader,
            ReplicaState initialState,
            ReplicaOutput output,
            CheckpointWriter checkpoints,
            Runnable closeListener) {
        endpoint = services.endpoint();
        failures = services.failures();
        this.runFactory = runFactory;
        this.query = query;
        this.id = id;
        this.loader = loader;
        this.output = output;
        this.checkpoints = checkpoints;
        this.closeListener = closeListener;
        state = initialState;
        stopRule = new StopRule(query, id, endpoint.name(), failures, output.getFinality());
    }

    ReplicaState getState() {
        return state;
    }

    @Nullable
    StageRun findRun() {
        return state instanceof Running(StageRun run) ? run : null;
    }

    long getStableFrontier() {
        return state.stableState().getOutputFrontier();
    }

    /** Returns the end of the stable output in the logs, which is ahead of the state after a resume. */
    long getLoggedFrontier() {
        return Math.max(getStableFrontier(), output.getLogEnd());
    }

    /** Starts, resumes, updates or stops the run, as the catalog requires. */
    void applyCatalog() {
        output.announceReplacement(query.getEntry().span().to());
        if (state instanceof Closed) {
            return;
        }
        output.getFinality().applyCatalog(getLoggedFrontier(), endpoint.monotonicNanos());
        if (tryStop()) {
            return;
        }
        if (state instanceof Running(StageRun run)) {
            updateRun(run);
        } else if (tryResume()) {
            startRun();
        }
        if (state instanceof Running(StageRun run)) {
            run.updateProducers();
        }
    }

    /** Stops computing if no output is due, and returns whether so. */
    boolean tryStop() {
        StopRule.Stop stop = stopRule.findStop(state, getLoggedFrontier());
        if (stop == null) {
            return false;
        }
        closeRun();
        checkpoints.requestCheckpoint();
        transitionTo(
                switch (stop.target()) {
                    case STOPPED -> new Stopped(state.stableState(), stop.reason());
                    case FAILED -> new Failed(state.stableState(), stop.reason());
                    case FINISHED -> createFinishedState(stop.reason());
                });
        if (stop.reason().isNone()
                && getStableFrontier() >= query.getEntry().span().to()) {
            output.setStalledOn(List.of());
        } else {
            output.announceAbsence();
        }
        output.announceFailure(stop.isAnnounced() ? stop.reason() : StopReason.NONE);
        return true;
    }

    /** Continues from a peer's state, which the output logs must reach, unless the replica's own has passed it. */
    void adoptState(Checkpoint copy) {
        if (state instanceof Running(StageRun run)) {
            run.adoptState(copy.cursor(), () -> loadCopy(copy));
        } else {
            loadCopy(copy);
        }
    }

    /** Fails the replica for a permanent {@code error}, and closes it for any other. */
    void onFailure(RuntimeException error) {
        if (state instanceof Closed) {
            return;
        }
        if (FragmentFailures.isPermanent(error)) {
            recordError(FragmentFailures.report(getName(), error));
            if (FragmentFailures.isOverQuota(error)) {
                state.stableState().discard();
            }
        } else {
            LOG.warn("Restarting {} from its checkpoint: {}", getName(), error.getMessage());
            close();
        }
    }

    void recordError(String reason) {
        recordFailure(FailureEntry.Cause.ERROR, reason, Timestamps.BEGINNING);
    }

    /** Fails the replica, because neither a producer nor a peer has what follows its state. */
    void recordLostState(long ingestRetainedFrom) {
        recordFailure(
                FailureEntry.Cause.STATE_LOST,
                getName() + " has no state after "
                        + Timestamps.format(state.stableState().getCursor())
                        + ", and its input from that time is trimmed",
                ingestRetainedFrom);
    }

    /** As {@code StageOutput.setProducerFailure}. A producer records its own failure, so it is only passed on. */
    void setProducerFailure(@Nullable StopReason reason) {
        output.announceFailure(Objects.requireNonNullElse(reason, StopReason.NONE));
        if (reason != null && (query.getEntry().dropped() || !query.isRunning())) {
            endRun();
        }
    }

    /** Passes an error of the storage or the operators in {@code task} to {@link #onFailure}. */
    void runGuardedTask(Runnable task) {
        try {
            task.run();
        } catch (UncheckedIOException | AustralisException exception) {
            onFailure(exception);
        }
    }

    void close() {
        closeRun();
        transitionTo(new Closed(state.stableState()));
        closeListener.run();
    }

    private String getName() {
        return loader.getProgram().identity().fragment();
    }

    private void transitionTo(ReplicaState next) {
        if (!state.canPrecede(next)) {
            throw new IllegalStateException(getName() + " cannot change from the state "
                    + state.getClass().getSimpleName() + " to "
                    + next.getClass().getSimpleName());
        }
        state = next;
    }

    private void startRun() {
        runReferenceSwitches = query.getEntry().referenceSwitches();
        StageRun run = runFactory.apply(loader.getProgram(), state.stableState());
        transitionTo(new Running(run));
        run.reportCheckpoint(checkpoints.getSavedCursor());
        run.start();
    }

    private void updateRun(StageRun run) {
        if (!run.isOutdated()) {
            return;
        }
        // Tentative lanes may have joined the earlier rows of a reference table beyond its new boundary, so they must
        // end.
        if (runReferenceSwitches.equals(query.getEntry().referenceSwitches()) && run.tryUpdateStreams()) {
            run.reportCheckpoint(checkpoints.getSavedCursor());
        } else if (run.isStepRunning()) {
            run.runWithStableState(() -> runGuardedTask(this::applyCatalog));
        } else {
            closeRun();
            startRun();
        }
    }

    private void closeRun() {
        if (state instanceof Running(StageRun run)) {
            transitionTo(new Ready(run.close()));
        }
    }

    /**
     * Returns whether the replica is ready to run. After a stop, it loads the checkpoint's state but keeps the later output, since a
     * second run may not reproduce all of it.
     */
    private boolean tryResume() {
        if (state instanceof Ready && state.stableState().isUsable()) {
            return true;
        }
        if (checkpoints.isSaving() || checkpoints.hasUnsavedCopy()) {
            return false;
        }
        LOG.info("Resuming {} from its checkpoint", getName());
        if (output.getDigest().isMismatched()) {
            close();
            return false;
        }
        try {
            state.stableState().discard();
            Checkpoint checkpoint = checkpoints.readCheckpoint();
            loader.replaceProgram();
            transitionTo(ReplicaState.createRecovered(checkpoint, loader.loadState(checkpoint)));
            output.restoreTotals(checkpoint);
        } catch (RuntimeException exception) {
            onFailure(exception);
            return false;
        }
        checkpoints.requestCheckpoint();
        output.announceFailure(StopReason.NONE);
        return state instanceof Ready;
    }

    /** Returns the state from which a run continues, or null. */
    private @Nullable RestoredState loadCopy(Checkpoint copy) {
        if (copy.cursor() <= getStableFrontier() || state instanceof Closed) {
            return null;
        }
        LOG.info("Copied the state of {} from a peer", getName());
        loader.replaceProgram();
        boolean isFinished = copy.isFinal() || state instanceof Finished;
        RestoredState copiedState = isFinished
                ? loader.createFinalState(copy.cursor())
                : state instanceof Running ? loader.loadState(copy) : loader.loadFrontier(copy);
        checkpoints.setUnsavedCopy(copiedState.isUsable() ? null : copy);
        checkpoints.waitForUnknownLeases();
        checkpoints.requestCheckpoint();
        output.restoreTotals(copy);
        if (isFinished) {
            closeRun();
            transitionTo(new Finished(copiedState, state.reason()));
            return null;
        }
        switch (state) {
            case Ready _ -> transitionTo(new Ready(copiedState));
            case Stopped _ -> transitionTo(new Stopped(copiedState, state.reason()));
            case Failed _ -> transitionTo(new Failed(copiedState, state.reason()));
            case Running _, Finished _, Closed _ -> {}
        }
        return copiedState;
    }

    private void recordFailure(FailureEntry.Cause cause, String reason, long retainedFrom) {
        if (!query.getEntry().dropped()
                && (query.isRunning() || cause == FailureEntry.Cause.ERROR)
                && query.getFailures().findReplicaFailure(id.stage(), id.partition(), endpoint.name()) == null) {
            FrontierFinality finality = output.getFinality();
            long loggedFrontier = getLoggedFrontier();
            // A lost state is recomputed from the end of the surviving output.
            boolean isEndUsed = cause == FailureEntry.Cause.ERROR || finality.isFinal(loggedFrontier);
            DeliveredFrontier end = finality.computeDeliveredEnd(loggedFrontier);
            failures.recordFailure(
                    id,
                    cause,
                    reason,
                    isEndUsed ? end.time() : loggedFrontier,
                    isEndUsed && end.isComplete(),
                    retainedFrom);
        }
        endRun();
    }

    /** A dropped query records no failure, and is not run again. */
    private void endRun() {
        closeRun();
        transitionTo(
                query.getEntry().dropped() || state instanceof Finished
                        ? createFinishedState(state.reason())
                        : new Failed(state.stableState(), state.reason()));
        applyCatalog();
    }

    private Finished createFinishedState(StopReason reason) {
        return new Finished(
                state instanceof Finished ? state.stableState() : loader.createFinalState(getLoggedFrontier()), reason);
    }
}
