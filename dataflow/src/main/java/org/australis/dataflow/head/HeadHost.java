package org.australis.dataflow.head;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.australis.dataflow.chain.ChainHost;
import org.australis.dataflow.chain.PlanFragment;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.dataflow.input.InputProvider;
import org.australis.dataflow.replay.ReplayService;
import org.australis.dataflow.stage.StageRuntime;
import org.australis.dataflow.step.ScanErrors;
import org.australis.dataflow.step.StepResources;
import org.australis.transport.Endpoint;

/** Creates the heads of one node, and drives them all by one tick. */
public final class HeadHost {
    private final HeadContext context;
    private final ChainHost chains;
    private final ReplayService replay;
    private final Map<FragmentId, ScanErrorCounter> scanErrorsByFragment = new LinkedHashMap<>();

    public HeadHost(Endpoint endpoint, StepResources resources, InputProvider input, ReplayService replay) {
        this.replay = replay;
        context = new HeadContext(endpoint.environment(), resources, input);
        chains = new ChainHost(endpoint, resources, context.loopBudget());
    }

    /** Returns the runtime of a replica of the fragment {@code id} of {@code query}. */
    public StageRuntime createRuntime(DeployedQuery query, FragmentId id) {
        // All partitions of a stage run the same scans.
        ScanErrorCounter scanErrors = id.partition() == 0
                ? scanErrorsByFragment.computeIfAbsent(id, _ -> new ScanErrorCounter())
                : new ScanErrorCounter();
        PlanFragment fragment = new PlanFragment(id.stage(), id.partition());
        return (program, state, output) -> (query.getEntry().stages().size() == 1
                        ? new Head(context.withNewTicker(), query, fragment, program, state, output, scanErrors)
                        : new ChainedRun(
                                context.withNewTicker(), chains, query, fragment, program, state, output, scanErrors))
                .enableReplay(replay);
    }

    public List<ScanErrors> listScanErrors() {
        return scanErrorsByFragment.entrySet().stream()
                .map(entry -> new ScanErrors(
                        new ScanErrors.Source(
                                entry.getKey().queryId(), entry.getKey().stage(), ""),
                        entry.getValue().getErrorCount()))
                .filter(errors -> errors.count() > 0)
                .toList();
    }

    public void retainQueries(Set<Long> queryIds) {
        scanErrorsByFragment.keySet().removeIf(id -> !queryIds.contains(id.queryId()));
    }
}
