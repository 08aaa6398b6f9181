package org.australis.dataflow.head;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.australis.core.io.Environment;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.input.InputProvider;
import org.australis.dataflow.stage.StageRuntime;
import org.australis.dataflow.step.ScanErrors;
import org.australis.dataflow.step.StepResources;

/** Creates the heads of one node, and drives them all by one tick. */
public final class HeadHost {
    private final HeadContext context;
    private final Map<Long, ScanErrorCounter> scanErrorsByQuery = new TreeMap<>();

    public HeadHost(Environment environment, StepResources resources, InputProvider input) {
        context = new HeadContext(environment, resources, input);
    }

    /** Returns the runtime of a replica of {@code query}, which has one fragment. */
    public StageRuntime createRuntime(DeployedQuery query) {
        ScanErrorCounter scanErrors =
                scanErrorsByQuery.computeIfAbsent(query.getEntry().id(), _ -> new ScanErrorCounter());
        return (program, state, output) -> new Head(context.withNewTicker(), query, program, state, output, scanErrors);
    }

    public List<ScanErrors> listScanErrors() {
        return scanErrorsByQuery.entrySet().stream()
                .map(entry -> new ScanErrors(
                        new ScanErrors.Source(entry.getKey(), 0, ""),
                        entry.getValue().getErrorCount()))
                .filter(errors -> errors.count() > 0)
                .toList();
    }

    public void retainQueries(Set<Long> queryIds) {
        scanErrorsByQuery.keySet().retainAll(queryIds);
    }
}
