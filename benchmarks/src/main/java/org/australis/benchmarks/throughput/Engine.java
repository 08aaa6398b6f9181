package org.australis.benchmarks.throughput;

import java.util.List;
import java.util.Locale;
import org.australis.benchmarks.flink.FlinkRunner;
import org.australis.benchmarks.jet.JetRunner;
import org.australis.benchmarks.loop.LoopRunner;
import org.australis.benchmarks.workload.InputReplay;
import org.australis.benchmarks.workload.ResultDigest;
import org.australis.benchmarks.workload.Workload;
import org.australis.engine.plan.QueryPlan;
import org.australis.sql.LocalQuery;
import org.australis.sql.statement.PlannerOptions;

/** What a trial runs. */
public enum Engine {
    AUSTRALIS,
    FLINK,
    JET,
    LOOP,
    /** Only decodes the input, which is part of every other engine's cost. */
    INPUT;

    public String formatName() {
        return name().toLowerCase(Locale.ROOT);
    }

    boolean canRun(Workload workload) {
        return switch (this) {
            case AUSTRALIS, FLINK, INPUT -> true;
            case JET -> workload.listQueries().size() == 1;
            case LOOP -> !workload.variants().isEmpty();
        };
    }

    /** The peers keep their state in objects, and are faster if those die in a large young generation. */
    List<String> listHeapOptions() {
        return this == FLINK || this == JET
                ? List.of("-Xms3g", "-Xmx6g", "-Xmn1500m")
                : List.of("-Xms1g", "-Xmx2g", "-Xmn128m");
    }

    void runWorkload(Workload workload, InputReplay input, List<ResultDigest> digests) throws Exception {
        switch (this) {
            case AUSTRALIS -> runAustralis(workload.planQueries(PlannerOptions.DEFAULT), input, digests);
            case FLINK -> FlinkRunner.runWorkload(workload, input, digests);
            case JET -> JetRunner.runWorkload(workload, input, digests.getFirst());
            case LOOP -> LoopRunner.runWorkload(workload, input, digests);
            case INPUT -> runAustralis(List.of(), input, digests);
        }
    }

    private static void runAustralis(List<QueryPlan> plans, InputReplay input, List<ResultDigest> digests) {

        List<LocalQuery> queries = plans.stream()
                .map(plan -> new LocalQuery(plan, Workload.PIPELINE_OPTIONS))
                .toList();
        while (input.advanceTick()) {
            input.readBatches((tableIndex, batch) -> {
                String table = input.getTables().get(tableIndex).name();
                queries.forEach(query -> query.accept(table, batch));
            });
            for (int index = 0; index < queries.size(); index++) {
                digests.get(index).addBatch(queries.get(index).advanceUnordered(input.getBoundary()));
            }
        }
    }
}
