package org.australis.dataflow.lane;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.io.Environment;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.time.InputProgress;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.TimeGrid;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.feed.Segment;
import org.australis.dataflow.step.Bucket;
import org.australis.dataflow.step.EncodedBucket;
import org.australis.dataflow.step.FragmentProgram;
import org.australis.dataflow.step.StepResources;
import org.australis.engine.PipelineCompiler;
import org.australis.engine.PipelineFactory;
import org.australis.engine.PipelineOptions;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.PlanNode;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.MissingInput;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts rows per second over channels that each send one row per 100 ms tick. */
class FragmentTest {
    private static final long SECOND = Timestamps.SECOND;
    private static final long TICK = SECOND / 10;
    private static final Schema SCHEMA = Schema.of(new Field("ts", DataType.TIMESTAMP));

    private record Emission(Bucket bucket, long timeNanos, boolean isRevision) {}

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final Environment process = world.addProcess("node", "r01").start();
    private final SlowWorkerScheduler scheduler = new SlowWorkerScheduler(process.scheduler());
    private final Environment environment = scheduler.replaceSchedulerOf(process);
    private final List<TestChannel> channels =
            List.of(new TestChannel("a"), new TestChannel("b"), new TestChannel("c"));
    private final SUnion union = new SUnion(environment, new TestInput(), 2 * SECOND, TimeGrid.FINEST);
    private final List<Emission> emissions = new ArrayList<>();
    private final Feed feed = new Feed(environment.storage(), "output", 0, environment.capacities());
    private Fragment fragment;
    private long now;
    private boolean refusesConfirmations;

    private final class TestChannel implements InputProgress {
        final String name;
        final SpanSet received = new SpanSet();
        boolean isBusy;

        TestChannel(String name) {
            this.name = name;
        }

        void receive(long from, long to, boolean isLive) {
            received.add(from, to);
            long originNanos = isLive ? environment.clock().monotonicNanos() : OriginTimeline.NO_ORIGIN;
            union.recordChange(new Span(from, to), originNanos);
            union.recordBoundary(from, to, originNanos);
        }

        @Override
        public long getStableFrontier() {
            return received.findContiguousEnd(0);
        }

        @Override
        public long getLiveFrontier() {
            return received.isEmpty() ? 0 : received.findLast().to();
        }

        @Override
        public boolean isProducerBusy() {
            return isBusy;
        }
    }

    private final class TestInput implements FragmentInput {
        @Override
        public List<TestChannel> getChannels() {
            return channels;
        }

        @Override
        public long findStepEnd(long from, long limit, int maxRowCount) {
            return Math.min(limit, from + SECOND);
        }

        @Override
        public List<MissingInput> read(long from, long to, ObjIntConsumer<Batch> sink) {
            List<MissingInput> missing = new ArrayList<>();
            BatchBuilder rows = new BatchBuilder(SCHEMA, 1);
            for (TestChannel channel : channels) {
                for (long time = Math.ceilDiv(from, TICK) * TICK; time < to; time += TICK) {
                    if (channel.received.contains(time, time + 1)) {
                        rows.getColumn(0).appendLong(time);
                        rows.endRow(time);
                    }
                }
                if (!channel.received.contains(from, to)) {
                    missing.add(new MissingInput(MissingInput.Cause.ABSENT, "t", "r01", List.of(channel.name), "", 0));
                }
            }
            sink.accept(rows.build(), 0);
            return missing;
        }
    }

    @BeforeEach
    void startFragment() {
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
        FragmentProgram program = new FragmentProgram(
                "test",
                compiler.get(),
                compiler,
                0,
                SECOND,
                MissingInput.ofFragment(MissingInput.Cause.BACKLOG, "q", 0, 0, 0),
                environment.capacities().stepRowCount(),
                List.of(),
                1);
        fragment = new Fragment(
                environment,
                new StepResources(environment.scheduler(), environment.capacities()),
                program,
                union,
                Lane.createEmpty(program, 0),
                Fragment.Backlog.PROCESS,
                new FragmentOutput() {
                    @Override
                    public void emit(EncodedBucket output, long originNanos, boolean isRevision) {
                        emissions.add(new Emission(output.bucket(), world.getTime(), isRevision));
                        feed.accept(output.segments().getFirst(), true);
                    }

                    @Override
                    public boolean confirm(Span span, long[] digests) {
                        if (refusesConfirmations) {
                            return false;
                        }
                        assertThat(feed.confirm(span, digests[0])).isTrue();
                        Batch rows = Batch.concatenate(feed.read(span.from(), span.to()).stream()
                                .map(Segment::decodeRows)
                                .toList());
                        emissions.add(new Emission(
                                new Bucket(span.from(), span.to(), rows, List.of()), world.getTime(), false));
                        return true;
                    }

                    @Override
                    public void onFailure(RuntimeException error) {
                        world.fail(error);
                    }
                });
        fragment.start();
    }

    /** Runs until {@code endSecond} while the channels with the given indexes send live input. */
    private void sendUntil(int endSecond, int... channelIndexes) {
        while (now < endSecond * SECOND) {
            world.runFor(TICK);
            now += TICK;
            for (int index : channelIndexes) {
                channels.get(index).receive(now - TICK, now, true);
            }
        }
    }

    /** Returns the emissions that hold the window that ends at {@code second}. */
    private List<Emission> findEmissions(int second) {
        long resultTime = second * SECOND - 1;
        return emissions.stream()
                .filter(emission -> emission.bucket().from() <= resultTime
                        && resultTime < emission.bucket().to())
                .toList();
    }

    private static long getCount(Emission emission, int second) {
        return emission.bucket()
                .rows()
                .slice(second * SECOND - 1, second * SECOND)
                .getLongs(2)[0];
    }

    /** Asserts that each window before {@code endSecond} is stable exactly once, with all input, and is not emitted afterwards. */
    private void assertCompleteRecord(int endSecond) {
        for (int second = 1; second < endSecond; second++) {
            List<Emission> versions = findEmissions(second);
            assertThat(versions)
                    .filteredOn(emission -> emission.bucket().isStable())
                    .containsExactly(versions.getLast());
            assertThat(getCount(versions.getLast(), second)).isEqualTo(30);
        }
    }

    @Test
    void anOutageShorterThanTheDeadlineCausesNoTentativeOutput() {
        sendUntil(2, 0, 1, 2);
        sendUntil(3, 0, 1);
        channels.get(2).receive(2 * SECOND, 3 * SECOND, true);
        sendUntil(10, 0, 1, 2);
        assertThat(emissions).allMatch(emission -> emission.bucket().missing().isEmpty());
        assertThat(getCount(findEmissions(3).getFirst(), 3)).isEqualTo(30);
    }

    @Test
    void answersAtTheDeadlineThenAtOnceAndCorrectsAfterHealing() {
        sendUntil(2, 0, 1, 2);
        sendUntil(20, 0, 1);
        Emission first = findEmissions(3).getFirst();
        assertThat(first.timeNanos()).isBetween(4 * SECOND, 4 * SECOND + 2 * TICK);
        assertThat(first.bucket().missing().getFirst().sites()).containsExactly("c");
        assertThat(getCount(first, 3)).isEqualTo(20);
        assertThat(findEmissions(10).getFirst().timeNanos()).isLessThan(10 * SECOND + TICK);
        assertThat(fragment.getState()).isEqualTo(FeedState.TENTATIVE);

        sendUntil(23, 0, 1, 2);
        assertThat(getCount(findEmissions(22).getLast(), 22)).isEqualTo(30);
        channels.get(2).receive(2 * SECOND, 20 * SECOND, false);
        sendUntil(25, 0, 1, 2);
        assertThat(fragment.getState()).isEqualTo(FeedState.STABLE);
        assertCompleteRecord(25);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void correctsWhileLiveStepsKeepAWorkerBusy(boolean isRefused) {
        refusesConfirmations = isRefused;
        sendUntil(2, 0, 1, 2);
        scheduler.setStepNanos(TICK * 11 / 10);
        sendUntil(10, 0, 1);
        sendUntil(15, 0, 1, 2);
        channels.get(2).receive(2 * SECOND, 10 * SECOND, false);
        sendUntil(40, 0, 1, 2);
        // Without confirmations, a fifth of the steps must recompute all output, so only the absent span is certain.
        assertCompleteRecord(isRefused ? 12 : 35);
    }

    @Test
    void revisesForASecondOutageWhileTheFirstContinues() {
        sendUntil(2, 0, 1, 2);
        sendUntil(10, 0, 1);
        sendUntil(15, 0);
        assertThat(getCount(findEmissions(12).getLast(), 12)).isEqualTo(10);
        channels.get(1).receive(10 * SECOND, 15 * SECOND, false);
        sendUntil(18, 0, 1);
        Emission revision = findEmissions(12).getLast();
        assertThat(revision.isRevision()).isTrue();
        assertThat(getCount(revision, 12)).isEqualTo(20);
        assertThat(revision.bucket().missing().getFirst().sites()).containsExactly("c");
    }

    @Test
    void aLaggingChannelIsRevisedPromptlyWhileAnotherIsDown() {
        sendUntil(5, 0);
        for (int second = 6; second <= 20; second++) {
            sendUntil(second, 0);
            channels.get(1).receive((second - 6) * SECOND, (second - 5) * SECOND, true);
        }
        Emission revision = findEmissions(10).stream()
                .filter(emission -> getCount(emission, 10) == 20)
                .findFirst()
                .orElseThrow();
        assertThat(revision.timeNanos()).isLessThan(15 * SECOND + 2 * TICK);
    }

    @Test
    void channelThatLagsInSmallSegmentsCostsOneRevisionOfEachSpan() {
        sendUntil(5, 0);
        while (now < 20 * SECOND) {
            world.runFor(TICK);
            now += TICK;
            channels.get(0).receive(now - TICK, now, true);
            channels.get(1).receive(now - 5 * SECOND - TICK, now - 5 * SECOND, true);
        }
        for (int second = 2; second < 15; second++) {
            int windowEnd = second;
            assertThat(findEmissions(second).stream().map(emission -> getCount(emission, windowEnd)))
                    .containsExactly(10L, 20L);
            assertThat(findEmissions(second).getLast().timeNanos()).isLessThan((second + 5) * SECOND + 2 * TICK);
        }
    }

    @Test
    void inputThatHasMissedItsDeadlineCausesNoSecondRevision() {
        sendUntil(9, 0);
        sendUntil(10, 0, 1, 2);
        channels.get(1).receive(8 * SECOND, 9 * SECOND, true);
        sendUntil(12, 0, 1, 2);
        channels.get(2).received.add(8 * SECOND, 9 * SECOND);
        union.recordChange(new Span(8 * SECOND, 9 * SECOND), environment.clock().monotonicNanos() - 3 * SECOND);
        sendUntil(15, 0, 1, 2);
        assertThat(findEmissions(9).stream().map(emission -> getCount(emission, 9)))
                .containsExactly(10L, 20L);

        // Once a fault blocks the stable lane, the change is revised as backlog.
        sendUntil(20, 0, 1);
        assertThat(getCount(findEmissions(9).getLast(), 9)).isEqualTo(30);
    }

    @Test
    void waitsForABusyChannelBeyondTheDeadline() {
        sendUntil(2, 0, 1, 2);
        channels.get(2).isBusy = true;
        sendUntil(10, 0, 1);
        assertThat(findEmissions(3)).isEmpty();

        channels.get(2).receive(2 * SECOND, 10 * SECOND, false);
        channels.get(2).isBusy = false;
        sendUntil(12, 0, 1, 2);

        assertThat(emissions)
                .allMatch(emission ->
                        emission.bucket().isComplete() || emission.bucket().isStable());
        assertCompleteRecord(12);
    }

    @Test
    void stopsWaitingForAChannelThatIsNoLongerBusy() {
        sendUntil(2, 0, 1, 2);
        channels.get(2).isBusy = true;
        sendUntil(10, 0, 1);
        channels.get(2).isBusy = false;
        sendUntil(12, 0, 1);
        assertThat(getCount(findEmissions(11).getFirst(), 11)).isEqualTo(20);
    }

    @Test
    void slowBackgroundStepDoesNotDelayTheTentativeLane() {
        sendUntil(2, 0, 1, 2);
        sendUntil(10, 0, 1);
        sendUntil(12, 0, 1, 2);
        scheduler.setStepNanos(TICK / 10, 3 * SECOND);
        channels.get(2).receive(2 * SECOND, 10 * SECOND, false);
        sendUntil(25, 0, 1, 2);

        assertThat(fragment.getState()).isEqualTo(FeedState.CORRECTING);
        for (int second = 13; second < 25; second++) {
            assertThat(findEmissions(second).getFirst().timeNanos()).isLessThan(second * SECOND + TICK);
        }
        sendUntil(60, 0, 1, 2);
        assertCompleteRecord(60);
    }

    @Test
    void twoInputsThatReturnBeforeTheDeadlineOfASpanCostOneRevision() {
        sendUntil(10, 0);
        for (int index = 1; index <= 2; index++) {
            world.runFor(3 * TICK);
            channels.get(index).receive(9 * SECOND, 10 * SECOND, true);
        }
        world.runFor(5 * SECOND);

        assertThat(findEmissions(10).stream().map(emission -> getCount(emission, 10)))
                .containsExactly(10L, 30L);
    }

    @Test
    void tentativeLaneThatIsFarBehindSkipsToTheLiveEdgeAndTheRecordIsComplete() {
        sendUntil(2, 0, 1, 2);
        sendUntil(10, 0, 1);
        scheduler.setStepNanos(30 * SECOND);
        sendUntil(11, 0, 1);
        // Steps cover a second at most, so this lane could not catch up by reading all input.
        scheduler.setStepNanos(SECOND * 9 / 10);
        sendUntil(55, 0, 1);

        assertThat(findEmissions(25)).isEmpty();
        assertThat(feed.getLiveFrontier())
                .isGreaterThan(now - 3 * union.getTimeline().getDeadlineNanos());

        scheduler.setStepNanos(0);
        channels.get(2).receive(2 * SECOND, 55 * SECOND, false);
        sendUntil(60, 0, 1, 2);
        assertCompleteRecord(60);
    }
}
