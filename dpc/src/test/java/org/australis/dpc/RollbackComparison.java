package org.australis.dpc;

import static org.australis.core.time.Timestamps.SECOND;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.RowHash;
import org.australis.core.io.Environment;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.time.SpanSet;
import org.australis.engine.PipelineCompiler;
import org.australis.engine.PipelineOptions;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.PlanNode;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.feed.OriginTimeline;
import org.australis.testkit.SimulatedWorld;

/** Measures one fragment through an outage of one of its two inputs. Run it with and without australis.undoRedo. */
final class RollbackComparison implements FragmentInput, Fragment.Output {
    private static final Schema SCHEMA =
            Schema.of(new Field("ts", DataType.TIMESTAMP), new Field("k", DataType.BIGINT));

    private record Received(SpanSet spans) implements Channel {
        @Override
        public long getStableFrontier() {
            return spans.findContiguousEnd(0);
        }

        @Override
        public long getLiveFrontier() {
            return spans.isEmpty() ? 0 : spans.findLast().to();
        }
    }

    private final List<Received> channels = List.of(new Received(new SpanSet()), new Received(new SpanSet()));
    private final SimulatedWorld world = new SimulatedWorld(1);
    private final Environment environment = world.addProcess("node", "r01").start();
    private final SUnion union = new SUnion(environment, this, SECOND / 2, 1);
    private final int keyCount;
    private long digest;

    private RollbackComparison(int keyCount) {
        this.keyCount = keyCount;
    }

    public static void main(String[] arguments) {
        for (int pass = 0; pass < 5; pass++) {
            for (int outageSeconds : new int[] {5, 600}) {
                new RollbackComparison(100).measureOutage(pass, 5, outageSeconds);
                new RollbackComparison(3000).measureOutage(pass, 60, outageSeconds);
                new RollbackComparison(3000).measureOutage(pass, 600, outageSeconds);
            }
        }
    }

    private void measureOutage(int pass, int windowSeconds, int outageSeconds) {
        PlanNode plan = new PlanNode.WindowAggregate(
                new PlanNode.Input(0, SCHEMA),
                PlanNode.WindowAggregate.Phase.SINGLE,
                0,
                SECOND,
                windowSeconds * SECOND,
                -1,
                List.of(1),
                List.of(new AggregateCall(
                        AggregateCall.Kind.COUNT,
                        -1,
                        DataType.BIGINT,
                        false,
                        new Field("row_count", DataType.BIGINT))));
        FragmentProgram program = new FragmentProgram(
                PipelineCompiler.compile(plan, new PipelineOptions(0, Map.of(), 1 << 30)),
                0,
                windowSeconds * SECOND,
                MissingInput.ofFragment(MissingInput.Cause.BACKLOG, "q", 0, 0, 0));
        Lane lane = Lane.createEmpty(program, 0);
        new Fragment(environment, program, union, lane, Fragment.Backlog.PROCESS, this).start();
        int cut = windowSeconds + 10;
        int heal = cut + outageSeconds;
        send(0, cut, 2, true);
        long stateBytes = lane.getPipeline().estimateStateBytes();
        double firstMillis = send(cut, cut + 1, 1, true);
        send(cut + 1, heal, 1, true);
        double correctionMillis = send(cut, heal, 2, false);
        System.out.printf(
                Locale.ROOT,
                "pass %d: window %d s, state %d KiB, outage %d s: first tentative second %.2f ms, correction %.1f ms, digest %x%n",
                pass,
                windowSeconds,
                stateBytes >> 10,
                outageSeconds,
                firstMillis,
                correctionMillis,
                digest);
    }

    /** Returns the CPU milliseconds that the fragment takes. */
    private double send(int fromSecond, int toSecond, int channelCount, boolean isLive) {
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        for (long from = fromSecond * SECOND; from < toSecond * SECOND; from += SECOND) {
            for (Received channel : channels.subList(0, channelCount)) {
                channel.spans().add(from, from + SECOND);
            }
            union.recordBoundary(
                    from, from + SECOND, isLive ? environment.clock().monotonicNanos() : OriginTimeline.NO_ORIGIN);
            if (isLive || from + SECOND == toSecond * SECOND) {
                world.runFor(SECOND);
            }
        }
        return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos) / 1e6;
    }

    @Override
    public List<? extends Channel> getChannels() {
        return channels;
    }

    @Override
    public long findStepEnd(long from, long limit, int maxRowCount) {
        return Math.min(limit, from + SECOND);
    }

    @Override
    public List<MissingInput> read(long from, long to, ObjIntConsumer<Batch> sink) {
        long[] times = new long[keyCount];
        long[] keys = new long[keyCount];
        Arrays.fill(times, from);
        Arrays.setAll(keys, key -> key);
        List<MissingInput> missing = new ArrayList<>();
        for (Received channel : channels) {
            if (channel.spans().contains(from, to)) {
                sink.accept(
                        new Batch(keyCount, times, new Column[] {
                            new Column.Longs(times, null), new Column.Longs(keys, null)
                        }),
                        0);
            } else {
                missing.add(new MissingInput(MissingInput.Cause.ABSENT, "t", "r01", List.of("b"), "", 0));
            }
        }
        return missing;
    }

    @Override
    public void emit(Bucket bucket, long originNanos, boolean isRevision) {
        digest += bucket.missing().isEmpty() ? RowHash.computeDigest(bucket.rows()) : 0;
    }

    @Override
    public void onFailure(RuntimeException error) {
        world.fail(error);
    }
}
