package org.australis.dataflow.head;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.head.LaneModel.Arrival;
import org.australis.dataflow.head.LaneModel.Result;
import org.junit.jupiter.api.Test;

class LaneSetTest {
    private static final int TICK_COUNT = 1200;
    private static final int LOOKBACK_TICKS = 10;
    private static final int NEVER = 1_000_000;

    private static final List<Arrival> HEALTHY = createLaggingInput(0);
    private static final List<Arrival> SILENT = createInterruptedInput(List.of(new Outage(50, NEVER)));

    private record Outage(int start, int end) {}

    @Test
    void firstStepOfAFetchingLaneEndsAtAValidRowTime() {
        Lane lane = new Lane(0, Timestamps.BEGINNING, Timestamps.BEGINNING);
        lane.setState(Lane.State.FETCHING);

        assertThat(lane.findPlanLimit(LaneSet.HORIZON)).isGreaterThanOrEqualTo(Timestamps.MIN_ROW_TIME);
    }

    @Test
    void inputWithinItsDeadlineNeedsNoTentativeLane() {
        Result result = runSchedule(List.of(HEALTHY, createLaggingInput(LaneModel.DEADLINE_TICKS)));

        assertThat(result).isEqualTo(new Result(0, 0, 0, 0, 0));
    }

    @Test
    void silentStreamCostsOneLane() {
        Result result = runSchedule(List.of(HEALTHY, SILENT));

        assertThat(result.lateCount()).isZero();
        assertThat(result.maxLaneCount()).isOne();
        assertThat(result.stepsPerTick()).isBetween(0.9, 1.0);
    }

    @Test
    void stableLaneReplacesAllOthersAfterHealing() {
        Result result = runSchedule(List.of(
                HEALTHY,
                createInterruptedInput(List.of(new Outage(50, 900))),
                createInterruptedInput(List.of(new Outage(300, 1000)))));

        assertThat(result.lateCount()).isZero();
        assertThat(result.maxLaneCount()).isGreaterThan(1);
        assertThat(result.finalLaneCount()).isZero();
    }

    @Test
    void eachLagBesideAnOutageGetsOneLane() {
        Result result = runSchedule(
                List.of(HEALTHY, SILENT, createLaggingInput(50), createLaggingInput(200), createLaggingInput(600)));

        assertThat(result.lateCount()).isZero();
        assertThat(result.finalLaneCount()).isEqualTo(4);
        assertThat(result.stepsPerTick()).isLessThan(4);
    }

    @Test
    void jitterOfManyStreamsBesideAnOutageIsNeverLate() {
        Random random = new Random(1);
        List<List<Arrival>> inputs = new ArrayList<>(List.of(HEALTHY, SILENT));
        for (int index = 0; index < 57; index++) {
            inputs.add(createInput(1, List.of(), () -> random.nextDouble() < 0.02 ? random.nextInt(25, 41) : 0));
        }

        Result result = runSchedule(inputs);

        assertThat(result.lateCount()).isZero();
        assertThat(result.stepsPerTick()).isLessThan(LaneSet.MAX_TENTATIVE_LANE_COUNT + 1);
    }

    @Test
    void streamThatReturnsWithASmallLagEndsInTheForemostLane() {
        List<Arrival> returning = createInput(1, List.of(new Outage(50, 600)), () -> 5);

        for (int lookbackTicks : List.of(0, LOOKBACK_TICKS, NEVER)) {
            Result result = new LaneModel(List.of(HEALTHY, SILENT, returning), lookbackTicks).runSchedule();

            assertThat(result.lateCount()).isZero();
            assertThat(result.finalLaneCount()).isOne();
            assertThat(result.stepsPerTick()).isLessThan(1.2);
        }
    }

    @Test
    void randomSchedulesHaveNoLateInputAndBoundedWork() {
        List<Result> results = IntStream.range(2000, 2300)
                .mapToObj(seed -> runSchedule(createRandomInputs(new Random(seed))))
                .toList();
        double[] stepsPerTick =
                results.stream().mapToDouble(Result::stepsPerTick).sorted().toArray();
        assertThat(results).filteredOn(result -> result.lateCount() > 0).isEmpty();
        assertThat(results).filteredOn(result -> result.regressionCount() > 0).isEmpty();
        assertThat(results).allMatch(result -> result.maxLaneCount() <= LaneSet.MAX_TENTATIVE_LANE_COUNT);
        assertThat(stepsPerTick[stepsPerTick.length / 2]).isLessThan(2.1);
        assertThat(stepsPerTick[stepsPerTick.length - 1]).isLessThan(LaneSet.MAX_TENTATIVE_LANE_COUNT);
    }

    private static Result runSchedule(List<List<Arrival>> inputs) {
        return new LaneModel(inputs, LOOKBACK_TICKS).runSchedule();
    }

    private static List<List<Arrival>> createRandomInputs(Random random) {
        List<List<Arrival>> inputs = new ArrayList<>(List.of(HEALTHY, SILENT));
        for (int count = random.nextInt(1, 6); count > 0; count--) {
            int start = random.nextInt(100, TICK_COUNT);
            inputs.add(
                    switch (random.nextInt(4)) {
                        case 0 -> createLaggingInput(random.nextInt(5, 101));
                        case 1 -> createInput(random.nextInt(5, 51), List.of(), () -> 0);
                        case 2 -> createInterruptedInput(List.of(new Outage(start, start + random.nextInt(5, 401))));
                        default ->
                            createInterruptedInput(
                                    IntStream.iterate(start, time -> time < TICK_COUNT, time -> time + 60)
                                            .mapToObj(time -> new Outage(time, time + 30))
                                            .toList());
                    });
        }
        return inputs;
    }

    private static List<Arrival> createLaggingInput(int lagTicks) {
        return createInput(1, List.of(), () -> lagTicks);
    }

    private static List<Arrival> createInterruptedInput(List<Outage> outages) {
        return createInput(1, outages, () -> 0);
    }

    /** The source sends {@code blockTicks} at once. What it sends in an outage arrives as backlog 5 ticks after its end. */
    private static List<Arrival> createInput(int blockTicks, List<Outage> outages, IntSupplier lagTicks) {
        List<Arrival> arrivals = new ArrayList<>();
        int previousTime = 0;
        for (int tick = 0; tick < TICK_COUNT; tick++) {
            int time = Math.max(previousTime, (tick / blockTicks + 1) * blockTicks + lagTicks.getAsInt());
            previousTime = time;
            arrivals.add(outages.stream()
                    .filter(outage -> outage.start() <= time && time < outage.end())
                    .map(outage -> new Arrival(outage.end() + 5, false))
                    .findFirst()
                    .orElse(new Arrival(time, true)));
        }
        return arrivals;
    }
}
