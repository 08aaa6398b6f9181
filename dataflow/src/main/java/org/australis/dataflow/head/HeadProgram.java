package org.australis.dataflow.head;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.australis.core.time.TimeGrid;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.chain.PlanFragment;
import org.australis.dataflow.chain.PlanGraph;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.step.FragmentProgram;
import org.australis.engine.ScanPartitioner;
import org.australis.engine.plan.OutputGrid;
import org.australis.engine.plan.QueryPlan;
import org.jspecify.annotations.Nullable;

/** The scans that the lanes of a head run, by port, and the stage that they run or omit.  */
final class HeadProgram {
    /**
     * One scan.
     *
     * @param index its index in the plan
     * @param grid it emits rows only just before these times
     * @param stagePort the port at which the stage reads it, or -1 if another stage does
     * @param lookback how far back its table rows can affect the output, or {@code Timestamps.END}
     * @param partitioner selects its input, or is null if it reads all rows and its output is partitioned
     */
    record Scan(
            int index,
            FragmentProgram program,
            TimeGrid grid,
            int stagePort,
            long lookback,
            @Nullable ScanPartitioner partitioner) {}

    private final FragmentProgram stage;
    private final int partition;
    private final List<Scan> scans;
    private final boolean runsStage;
    private final long maxLookback;

    private HeadProgram(FragmentProgram stage, int partition, List<Scan> scans, boolean runsStage) {
        this.stage = stage;
        this.partition = partition;
        this.scans = scans;
        this.runsStage = runsStage;
        maxLookback = scans.stream().mapToLong(Scan::lookback).reduce(stage.lookback(), Math::max);
    }

    /** Returns the program of {@code fragment}, whose operators are {@code stage}. It runs only the scans that the stage reads. */
    static HeadProgram compileScans(DeployedQuery query, PlanFragment fragment, FragmentProgram stage) {
        QueryPlan plan = query.getEntry().plan();
        PlanGraph graph = new PlanGraph(plan);
        List<Scan> scans = new ArrayList<>();
        for (int index : graph.listHeadScans(fragment.stage())) {
            QueryPlan.StageInput input = new QueryPlan.StageInput(true, index);
            scans.add(new Scan(
                    index,
                    query.compile(input, stage.identity()),
                    OutputGrid.findScanGrid(plan, plan.scans().get(index)),
                    graph.findPort(fragment.stage(), input),
                    Timestamps.add(stage.lookback(), plan.scans().get(index).lookback()),
                    graph.findPort(fragment.stage(), input) < 0 ? null : createPartitioner(query, fragment, index)));
        }
        return new HeadProgram(stage, fragment.partition(), scans, true);
    }

    /** A tree needs the scan's output for all partitions. It computes that again from the buffered rows, so they must cover the scan's state. */
    private static @Nullable ScanPartitioner createPartitioner(
            DeployedQuery query, PlanFragment fragment, int scanIndex) {
        QueryPlan.Scan scan = query.getScan(scanIndex);
        return scan.lookback() > LaneSet.HORIZON / 2
                ? null
                : ScanPartitioner.tryCreate(
                        scan, query.getStage(fragment.stage()).partitionCount(), fragment.partition());
    }

    /** Returns a program that runs all scans, and emits their output for the stages of {@code graph}. */
    HeadProgram omitStage(PlanGraph graph) {
        return new HeadProgram(
                stage,
                partition,
                scans.stream()
                        .map(scan -> new Scan(
                                scan.index(),
                                scan.program(),
                                scan.grid(),
                                -1,
                                graph.computeLookback(scan.index()),
                                null))
                        .toList(),
                false);
    }

    /** Returns a program with only the scans whose index passes {@code filter}. */
    HeadProgram selectScans(IntPredicate filter) {
        return new HeadProgram(
                stage,
                partition,
                scans.stream().filter(scan -> filter.test(scan.index())).toList(),
                runsStage);
    }

    FragmentProgram getStage() {
        return stage;
    }

    int getPartition() {
        return partition;
    }

    List<Scan> getScans() {
        return scans;
    }

    List<Integer> listScanIndexes() {
        return scans.stream().map(Scan::index).toList();
    }

    boolean runsStage() {
        return runsStage;
    }

    /** Returns how far back the table rows of {@code port} can affect the output, or {@code Timestamps.END}. */
    long getLookback(int port) {
        return scans.get(port).lookback();
    }

    /**
     * Returns the time of the first table row that can affect the output of the scan of {@code port} from {@code outputFrom} on, or
     * {@code Timestamps.END} if that scan does not run.
     */
    long findScanStart(int port, long outputFrom) {
        Scan scan = scans.get(port);
        long firstResultTime =
                Timestamps.add(scan.grid().roundDown(outputFrom), scan.grid().width() - 1);
        return runsStage && scan.stagePort() < 0
                ? Timestamps.END
                : scan.program()
                        .findWarmUpStart(Math.min(
                                firstResultTime,
                                Timestamps.add(outputFrom, scan.program().lookback())));
    }

    long getMaxLookback() {
        return maxLookback;
    }
}
