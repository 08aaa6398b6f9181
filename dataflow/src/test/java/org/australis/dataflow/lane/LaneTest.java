package org.australis.dataflow.lane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.io.Environment;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.time.InputProgress;
import org.australis.dataflow.feed.Segment;
import org.australis.dataflow.step.Bucket;
import org.australis.dataflow.step.FragmentProgram;
import org.australis.dataflow.step.StepResources;
import org.australis.dataflow.step.WorkerSlots;
import org.australis.engine.PipelineCompiler;
import org.australis.engine.PipelineFactory;
import org.australis.engine.PipelineOptions;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.PlanNode;
import org.australis.protocol.feed.AbsentSpans;
import org.australis.protocol.feed.MissingInput;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

/** A lane labels output as stable only if all input that can affect it was complete and committed when it was read. */
class LaneTest {
    private static final long TICK = SECOND / 10;
    private static final Schema SCHEMA = Schema.of(new Field("ts", DataType.TIMESTAMP));
    private static final MissingInput SITE =
            new MissingInput(MissingInput.Cause.ABSENT, "t", "r01", List.of("x"), "", 0);
    private static final MissingInput IDENTITY = MissingInput.ofFragment(MissingInput.Cause.BACKLOG, "q", 0, 0, 0);

    private final Lane lane = createLane();

    /** One row per tick, unless the site is absent. */
    private record TickInput(boolean isAbsent) implements FragmentInput {
        @Override
        public List<InputProgress> getChannels() {
            return List.of();
        }

        @Override
        public long findStepEnd(long from, long limit, int maxRowCount) {
            return limit;
        }

        @Override
        public List<MissingInput> read(long from, long to, ObjIntConsumer<Batch> sink) {
            long[] times = LongStream.range(from / TICK, isAbsent ? from / TICK : to / TICK)
                    .map(tick -> tick * TICK)
                    .toArray();
            sink.accept(new Batch(times.length, times, new Column[] {new Column.Longs(times, null)}), 0);
            return isAbsent ? List.of(SITE) : List.of();
        }
    }

    @Test
    void inputThatCommitsAfterItWasReadAsAbsentKeepsItsWindowTentative() {
        runStep(new TickInput(true), 4 * TICK, 0);
        List<Bucket> buckets = new ArrayList<>();
        while (lane.getCursor() < 3 * SECOND) {
            buckets.add(runStep(new TickInput(false), 3 * SECOND, 3 * SECOND));
        }
        assertThat(buckets.getFirst().rows().getLongs(2)[0]).isEqualTo(6);
        assertThat(buckets.getFirst().missing()).extracting(MissingInput::sites).containsExactly(List.of("x"));
        assertThat(buckets.getLast().missing()).isEmpty();
        assertThat(buckets.getLast().rows().getLongs(2)).containsOnly(10);
    }

    @Test
    void inputThatIsAbsentBelowTheStableFrontierIsNotStable() {
        assertThat(runStep(new TickInput(true), SECOND, SECOND).missing())
                .containsExactly(SITE.withSpans(
                        Map.of("x", AbsentSpans.createOpenSpan(0, 0).addConsumer(IDENTITY.fragment(), SECOND))));
    }

    @Test
    void inputThatStaysAbsentDoesNotLimitAStepToTheLookback() {
        runStep(new TickInput(true), SECOND, 0);

        assertThat(runStep(new TickInput(true), 100 * SECOND, 0).to()).isEqualTo(100 * SECOND);
        assertThat(runStep(new TickInput(false), 200 * SECOND, 0).to()).isEqualTo(101 * SECOND);
    }

    @Test
    void onlyALargeBackgroundStepWaitsForTheLargeOutputSlot() {
        SimulatedWorld world = new SimulatedWorld(1);
        Environment environment = world.addProcess("node", "r01").start();
        StepResources resources = new StepResources(environment.scheduler(), environment.capacities());
        List<WorkerSlots.Slot> heldSlots = new ArrayList<>();
        resources.largeOutputSlots().acquire(0, heldSlots::add);

        CompletableFuture<List<Segment>> largeOutput = StepRunner.computeInBackground(
                resources, environment, lane.prepareStep(new TickInput(false), 5000 * SECOND, 5000 * SECOND));
        CompletableFuture<List<Segment>> smallOutput = StepRunner.computeInBackground(
                resources, environment, createLane().prepareStep(new TickInput(false), SECOND, SECOND));
        world.runFor(SECOND);

        assertThat(smallOutput).isCompleted();
        assertThat(largeOutput).isNotDone();

        heldSlots.getFirst().release();
        world.runFor(SECOND);

        assertThat(largeOutput.resultNow()).singleElement().matches(Segment::isStable);
    }

    private Bucket runStep(FragmentInput input, long limit, long stableFrontier) {
        Lane.Step step = lane.prepareStep(input, limit, stableFrontier);
        Bucket bucket = step.computeOutput(true).bucket();
        step.advanceLane();
        return bucket;
    }

    private static Lane createLane() {
        AggregateCall count = new AggregateCall(
                AggregateCall.Kind.COUNT, -1, DataType.BIGINT, false, new Field("row_count", DataType.BIGINT));
        PlanNode plan = new PlanNode.WindowAggregate(
                new PlanNode.Input(0, SCHEMA),
                PlanNode.WindowAggregate.Phase.SINGLE,
                0,
                SECOND,
                SECOND,
                -1,
                List.of(),
                List.of(count));
        Supplier<PipelineFactory> compiler =
                () -> PipelineCompiler.compile(plan, new PipelineOptions(0, Map.of(), 1 << 20));
        FragmentProgram program =
                new FragmentProgram("test", compiler.get(), compiler, 0, SECOND, IDENTITY, 1000, List.of(), 1);
        return Lane.createEmpty(program, 0);
    }
}
