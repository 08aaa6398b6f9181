package org.australis.dataflow.head;

import org.australis.dataflow.chain.ChainHost;
import org.australis.dataflow.chain.PlanFragment;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.dataflow.input.InputProvider;
import org.australis.dataflow.replay.ReplayService;
import org.australis.dataflow.stage.StageOutput;
import org.australis.dataflow.stage.StageRuntime;
import org.australis.dataflow.step.StepResources;
import org.australis.transport.Endpoint;

/** Creates the heads of one node, and drives them all by one tick. */
public final class HeadHost {
    private final HeadContext context;
    private final ChainHost chains;
    private final ReplayService replay;

    public HeadHost(Endpoint endpoint, StepResources resources, InputProvider input, ReplayService replay) {
        this.replay = replay;
        context = new HeadContext(endpoint.environment(), resources, input);
        chains = new ChainHost(endpoint, resources, context.loopBudget());
    }

    /** Starts a fallback head of {@code query}, which has one stage. It reads {@code input}, and has output from {@code start} on. */
    public FallbackRun startFallbackRun(
            DeployedQuery query, InputProvider input, FallbackStart.Position start, StageOutput output) {
        return new FallbackRun(context.withNewTicker().withInput(input), query, start, output);
    }

    /** Returns the runtime of a replica of the fragment {@code id} of {@code query}. */
    public StageRuntime createRuntime(DeployedQuery query, FragmentId id) {
        PlanFragment fragment = new PlanFragment(id.stage(), id.partition());
        return (program, state, output) -> (query.getEntry().stages().size() == 1
                        ? new Head(context.withNewTicker(), query, fragment, program, state, output)
                        : new ChainedRun(context.withNewTicker(), chains, query, fragment, program, state, output))
                .enableReplay(replay);
    }
}
