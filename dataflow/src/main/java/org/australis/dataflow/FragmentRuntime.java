package org.australis.dataflow;

import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.dataflow.stage.StableState;
import org.australis.dataflow.stage.StageOutput;
import org.australis.dataflow.stage.StageRun;
import org.australis.dataflow.stage.StageRuntime;
import org.australis.dataflow.step.FragmentProgram;
import org.australis.dataflow.step.StepResources;
import org.australis.transport.Endpoint;

/** Computes a replica from the feeds of its scans and producing stages. */
final class FragmentRuntime implements StageRuntime {
    private final Endpoint endpoint;
    private final StepResources resources;
    private final DeployedQuery query;
    private final FragmentId id;
    private final PollPacer pollPacer;
    private final OutputRecency recency;

    FragmentRuntime(Endpoint endpoint, StepResources resources, DeployedQuery query, FragmentId id) {
        this.endpoint = endpoint;
        this.resources = resources;
        this.query = query;
        this.id = id;
        recency = new OutputRecency(query.getEntry().maxDelayNanos());
        pollPacer = new PollPacer(endpoint.timeouts(), query.getEntry().maxDelayNanos(), endpoint.monotonicNanos());
    }

    @Override
    public StageRun createRun(FragmentProgram program, StableState state, StageOutput output) {
        return new FragmentRun(endpoint, resources, query, id, pollPacer, recency, program, state, output);
    }

    @Override
    public boolean tryBeginPoll(long nowNanos, boolean isBusy) {
        return pollPacer.tryPoll(nowNanos, isBusy);
    }
}
