package org.australis.dataflow.chain;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.step.EncodedBucket;
import org.australis.engine.plan.QueryPlan;

/** The edges along which the lanes of {@code plan} travel. Any fragment that consumes a scan can be a head. */
public record PlanGraph(QueryPlan plan) {
    /** Returns the scans that a head on {@code stage} runs: the stage's own by port, and then those that no producer of it depends on. */
    public List<Integer> listHeadScans(int stage) {
        List<Integer> ownScans = listOwnScans(stage);
        return ownScans.isEmpty()
                ? ownScans
                : Stream.concat(
                                ownScans.stream(),
                                IntStream.range(0, plan.scans().size())
                                        .filter(scan ->
                                                !dependsOn(stage, findConsumer(new QueryPlan.StageInput(true, scan))))
                                        .boxed())
                        .toList();
    }

    /** Returns how far back the rows of {@code scan} can affect the result, or {@code Timestamps.END}. */
    public long computeLookback(int scan) {
        int consumer = findConsumer(new QueryPlan.StageInput(true, scan));
        return IntStream.range(0, plan.stages().size())
                .filter(stage -> dependsOn(stage, consumer))
                .mapToLong(stage -> plan.stages().get(stage).lookback())
                .reduce(plan.scans().get(scan).lookback(), Timestamps::add);
    }

    /** Returns the port at which {@code stage} reads {@code input}, or -1. */
    public int findPort(int stage, QueryPlan.StageInput input) {
        return plan.stages().get(stage).inputs().indexOf(input);
    }

    /** Returns the non-empty segments of {@code bucket}, which is output of {@code producer}, with their consumers. */
    public List<LaneEvent.Rows> addressRows(
            QueryPlan.StageInput producer, int producerPartition, EncodedBucket bucket) {
        int stage = findConsumer(producer);
        return IntStream.range(0, bucket.segments().size())
                .filter(partition -> bucket.segments().get(partition).getRowCount() > 0)
                .mapToObj(partition -> new LaneEvent.Rows(
                        new PlanFragment(stage, partition),
                        findPort(stage, producer),
                        producerPartition,
                        bucket.segments().get(partition).withMissing(List.of())))
                .toList();
    }

    /** Returns the stage that reads {@code producer}, which must not be the last stage. */
    public int findConsumer(QueryPlan.StageInput producer) {
        int stage = 0;
        while (findPort(stage, producer) < 0) {
            stage++;
        }
        return stage;
    }

    /** Returns whether the rows of {@code scan} pass no stage of which all partitions are among {@code omittedFragments}. */
    boolean reachesResult(int scan, List<PlanFragment> omittedFragments) {
        int consumer = findConsumer(new QueryPlan.StageInput(true, scan));
        return IntStream.range(0, plan.stages().size())
                .noneMatch(stage ->
                        dependsOn(stage, consumer) && omittedFragments.containsAll(listFragments(IntStream.of(stage))));
    }

    /** Returns whether {@code stage} is {@code other}, or reads its output directly or indirectly. */
    boolean dependsOn(int stage, int other) {
        return stage == other || streamProducerStages(stage).anyMatch(producer -> dependsOn(producer, other));
    }

    List<PlanFragment> listProducers(int stage) {
        return listFragments(streamProducerStages(stage));
    }

    /** Returns the heads that send their scan output directly to {@code stage}, which then reads no other stage in their lanes. */
    List<PlanFragment> listAdjacentHeads(int stage) {
        boolean isLeaf = listProducers(stage).isEmpty();
        return listFragments(IntStream.range(0, plan.stages().size())
                .filter(head ->
                        !listOwnScans(head).isEmpty() && (head == stage || (isLeaf && !dependsOn(head, stage)))));
    }

    private List<Integer> listOwnScans(int stage) {
        return plan.stages().get(stage).inputs().stream()
                .filter(QueryPlan.StageInput::scan)
                .map(QueryPlan.StageInput::index)
                .toList();
    }

    private IntStream streamProducerStages(int stage) {
        return plan.stages().get(stage).inputs().stream()
                .filter(input -> !input.scan())
                .mapToInt(QueryPlan.StageInput::index);
    }

    private List<PlanFragment> listFragments(IntStream stages) {
        return stages.boxed()
                .flatMap(stage -> IntStream.range(0, plan.stages().get(stage).partitionCount())
                        .mapToObj(partition -> new PlanFragment(stage, partition)))
                .toList();
    }
}
