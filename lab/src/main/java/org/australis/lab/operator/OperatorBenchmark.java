package org.australis.lab.operator;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.DoublePredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchCodec;
import org.australis.core.batch.Column;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.engine.aggregate.OverOperator;
import org.australis.engine.aggregate.WindowAggregateOperator;
import org.australis.engine.operator.Operator;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.AggregateCall.Kind;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.PlanNode.WindowAggregate;
import org.australis.engine.plan.PlanNode.WindowAggregate.Phase;
import org.australis.engine.plan.SortKey;
import org.australis.engine.plan.TimeColumn;
import org.australis.engine.rank.TopNOperator;
import org.australis.engine.session.SessionOperator;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.lab.skywatch.traffic.TrafficSchemas;

/**
 * Prints the CPU time per row, the output size and the peak state of each stateful operator on Sky Watch traffic. Each
 * batch is one region's filtered rows of one tick, as in a regional scan.
 */
public final class OperatorBenchmark {
    private static final int REGION_COUNT = SkyWatchTraffic.FULL_SITE_COUNT / SkyWatchTraffic.SITES_PER_REGION;
    private static final int TICK_COUNT = 120 * SkyWatchTraffic.TICKS_PER_SECOND;
    private static final int REPEAT_COUNT = 5;
    private static final long SECOND = Timestamps.SECOND;

    private static final Schema SCHEMA = TrafficSchemas.DETECTIONS;
    private static final PlanNode INPUT = new PlanNode.Input(0, SCHEMA);
    private static final TimeColumn TIME = new TimeColumn(0, 0);
    private static final int STREAM = SCHEMA.indexOf("stream_id");
    private static final int SITE = SCHEMA.indexOf("site");
    private static final int CELL = SCHEMA.indexOf("sky_cell");
    private static final int DM = SCHEMA.indexOf("dm");
    private static final int SNR = SCHEMA.indexOf("snr");
    private static final int WIDTH = SCHEMA.indexOf("width_ms");

    private final SkyWatchTraffic traffic = new SkyWatchTraffic(1, 400_000, SkyWatchTraffic.FULL_SITE_COUNT, 0);

    private OperatorBenchmark() {}

    public static void main(String[] arguments) {
        OperatorBenchmark benchmark = new OperatorBenchmark();
        benchmark.measureGenerator();
        benchmark.measureAggregations();
        benchmark.measureOtherOperators();
    }

    private void measureGenerator() {
        long rowCount = 0;
        long startNanos = getCpuNanos();
        for (int tick = 0; tick < TICK_COUNT / 4; tick++) {
            for (int site = 0; site < traffic.siteCount(); site++) {
                rowCount += traffic.generateDetections(site, tick).rowCount();
            }
        }
        System.out.printf(
                Locale.ROOT, "traffic generator: %.1f ns/row%n", (double) (getCpuNanos() - startNanos) / rowCount);
    }

    private void measureAggregations() {
        AggregateCall count =
                new AggregateCall(Kind.COUNT, -1, DataType.BIGINT, false, new Field("c", DataType.BIGINT));
        AggregateCall siteCount = new AggregateCall(Kind.COUNT, SITE, DataType.INT, true, count.result());
        AggregateCall maxDm = createCall(Kind.MAX, DM);
        AggregateCall maxSnr = createCall(Kind.MAX, SNR);
        measureTwoPhases(
                "beam_health",
                createPartial(
                        SECOND,
                        60 * SECOND,
                        List.of(STREAM),
                        count,
                        createCall(Kind.AVG, SNR),
                        createCall(Kind.SUM, WIDTH),
                        maxDm,
                        maxSnr),
                WIDTH,
                width -> width < 28);
        measureTwoPhases(
                "sky_hotspot",
                createPartial(SECOND, SECOND, List.of(CELL), count, siteCount, createCall(Kind.AVG, DM), maxSnr),
                DM,
                dm -> dm >= 80 && dm <= 400);
        long tick = SkyWatchTraffic.TICK_DURATION;
        measureTwoPhases(
                "50 ms windows", createPartial(tick, tick, List.of(SITE, CELL), maxDm, maxSnr), SNR, snr -> snr > 8.5);
    }

    private void measureOtherOperators() {
        List<Batch> rows = generateRegion(0, DM, dm -> dm > 40);
        // The window's start replaces the time column, as the input of a top-N has it.
        List<Batch> windowedRows =
                rows.stream().map(OperatorBenchmark::truncateTimes).toList();
        List<SortKey> order = List.of(new SortKey(SNR, true, false));
        for (List<Integer> keys : List.of(List.of(0), List.of(0, SITE))) {
            PlanNode.TopN topN = new PlanNode.TopN(INPUT, new TimeColumn(0, SECOND - 1), keys, order, 10, false);
            measureOperator("top 10 by " + keys.size() + " keys", () -> new TopNOperator(topN), windowedRows);
        }
        List<AggregateCall> calls = List.of(createCall(Kind.AVG, SNR), createCall(Kind.MAX, DM));
        PlanNode.Over over = new PlanNode.Over(INPUT, TIME, List.of(CELL), 10 * SECOND, calls);
        measureOperator("OVER 10 s", () -> new OverOperator(over, null), rows);
        PlanNode.SessionAssign session = new PlanNode.SessionAssign(INPUT, TIME, List.of(CELL), SECOND / 500);
        measureOperator("sessions", () -> new SessionOperator(session, 0), rows);
    }

    private void measureTwoPhases(String name, WindowAggregate partial, int column, DoublePredicate filter) {
        Supplier<Operator> partialFactory = () -> new WindowAggregateOperator(partial, 0);
        measureOperator(name + " PARTIAL", partialFactory, generateRegion(0, column, filter));
        List<List<Batch>> regions = IntStream.range(0, REGION_COUNT)
                .mapToObj(region -> runOperator(partialFactory.get(), generateRegion(region, column, filter)))
                .toList();
        List<Batch> states = IntStream.range(0, TICK_COUNT)
                .mapToObj(tick -> Batch.concatenate(
                        regions.stream().map(region -> region.get(tick)).toList()))
                .toList();
        List<Integer> keys =
                IntStream.rangeClosed(1, partial.keys().size()).boxed().toList();
        WindowAggregate merge = new WindowAggregate(
                partial, Phase.FINAL, 0, partial.slide(), partial.size(), -1, keys, partial.calls());
        measureOperator(name + " FINAL", () -> new WindowAggregateOperator(merge, 0), states);
    }

    private static void measureOperator(String name, Supplier<Operator> factory, List<Batch> ticks) {
        long[] cpuNanos = new long[REPEAT_COUNT];
        long peakStateBytes = 0;
        for (int repeat = 0; repeat < REPEAT_COUNT; repeat++) {
            Operator operator = factory.get();
            long startNanos = getCpuNanos();
            for (int tick = 0; tick < ticks.size(); tick++) {
                runTick(operator, ticks.get(tick), tick, _ -> {});
                peakStateBytes = Math.max(peakStateBytes, operator.estimateStateBytes());
            }
            cpuNanos[repeat] = getCpuNanos() - startNanos;
        }
        Arrays.sort(cpuNanos);
        long medianNanos = cpuNanos[REPEAT_COUNT / 2];
        List<Batch> output = runOperator(factory.get(), ticks).stream()
                .filter(batch -> !batch.isEmpty())
                .toList();
        double inputRowCount = ticks.stream().mapToDouble(Batch::rowCount).sum();
        double outputRowCount = output.stream().mapToDouble(Batch::rowCount).sum();
        double seconds = (double) ticks.size() / SkyWatchTraffic.TICKS_PER_SECOND;
        System.out.printf(
                Locale.ROOT,
                "%-22s %6.0f rows/s in, %6.1f ns/row, %6.0f us/s, %6.0f rows/s out, %5.1f bytes/row, %6d KiB state%n",
                name,
                inputRowCount / seconds,
                (double) medianNanos / inputRowCount,
                (double) medianNanos / seconds / 1000,
                outputRowCount / seconds,
                output.stream()
                                .mapToDouble(batch -> BatchCodec.encode(batch).length)
                                .sum()
                        / outputRowCount,
                peakStateBytes / 1024);
    }

    /** Returns the output of each tick. */
    private static List<Batch> runOperator(Operator operator, List<Batch> ticks) {
        List<Batch> outputs = new ArrayList<>();
        for (int tick = 0; tick < ticks.size(); tick++) {
            List<Batch> output = new ArrayList<>();
            runTick(operator, ticks.get(tick), tick, output::add);
            outputs.add(Batch.concatenate(output));
        }
        return outputs;
    }

    private static void runTick(Operator operator, Batch batch, long tick, Consumer<Batch> output) {
        if (!batch.isEmpty()) {
            operator.accept(0, batch, output);
        }
        operator.advance((tick + 1) * SkyWatchTraffic.TICK_DURATION, output);
    }

    private List<Batch> generateRegion(int region, int column, DoublePredicate filter) {
        return IntStream.range(0, TICK_COUNT)
                .parallel()
                .mapToObj(tick -> {
                    Batch batch = Batch.concatenate(IntStream.range(0, SkyWatchTraffic.SITES_PER_REGION)
                            .mapToObj(site ->
                                    traffic.generateDetections(region * SkyWatchTraffic.SITES_PER_REGION + site, tick))
                            .toList());
                    int[] rows = IntStream.range(0, batch.rowCount())
                            .filter(row -> filter.test(batch.getDoubles(column)[row]))
                            .toArray();
                    return batch.gather(rows, rows.length);
                })
                .toList();
    }

    private static long getCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private static Batch truncateTimes(Batch batch) {
        Column[] columns = batch.columns().clone();
        columns[0] = new Column.Longs(
                Arrays.stream(batch.times()).map(time -> time - time % SECOND).toArray(), null);
        return new Batch(batch.rowCount(), batch.times(), columns);
    }

    private static WindowAggregate createPartial(long slide, long size, List<Integer> keys, AggregateCall... calls) {
        return new WindowAggregate(INPUT, Phase.PARTIAL, 0, slide, size, -1, keys, List.of(calls));
    }

    private static AggregateCall createCall(Kind kind, int column) {
        return new AggregateCall(kind, column, DataType.DOUBLE, false, new Field("result", DataType.DOUBLE));
    }
}
