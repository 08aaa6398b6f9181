package org.australis.dataflow.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.RowHash;
import org.australis.core.io.Environment;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Span;
import org.australis.core.time.TimeGrid;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.lane.Fragment;
import org.australis.dataflow.lane.FragmentOutput;
import org.australis.dataflow.lane.Lane;
import org.australis.dataflow.step.Bucket;
import org.australis.dataflow.step.EncodedBucket;
import org.australis.dataflow.step.FragmentProgram;
import org.australis.dataflow.step.StepResources;
import org.australis.dataflow.step.WorkMeter;
import org.australis.engine.PipelineCompiler;
import org.australis.engine.PipelineFactory;
import org.australis.engine.PipelineOptions;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.PlanNode;
import org.australis.ingest.PartitionView;
import org.australis.ingest.log.EncodedEntry;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.store.PartitionStore;
import org.australis.ingest.store.SegmentRows;
import org.australis.testkit.SimulatedWorld;

/** A scan that counts the rows of a {@link PartitionStore} per pane of 100 ticks, and restarts when the store resets it. */
final class ScanFixture implements FragmentOutput {
    static final long TICK = SECOND / 10;
    static final long PANE = 100 * TICK;

    private static final Schema SCHEMA = Schema.of(new Field("ts", DataType.TIMESTAMP));
    private static final PlanNode PLAN = new PlanNode.WindowAggregate(
            new PlanNode.Input(0, SCHEMA),
            PlanNode.WindowAggregate.Phase.SINGLE,
            0,
            PANE,
            PANE,
            -1,
            List.of(),
            List.of(new AggregateCall(
                    AggregateCall.Kind.COUNT, -1, DataType.BIGINT, false, new Field("row_count", DataType.BIGINT))));

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final Environment environment = world.addProcess("node", "region").start();
    final PartitionStore store = new PartitionStore(
            environment, "copy", new TableDefinition("events", SCHEMA, false, 0, -1, -1, Map.of()), 64 << 10);
    private final List<Bucket> buckets = new ArrayList<>();
    private final List<Bucket> newestOutput = new ArrayList<>();
    private final StepResources resources = new StepResources(environment.scheduler(), environment.capacities());
    private final long lookback;
    private boolean hasConfirmed;
    private ScanInput input;
    private Fragment fragment;

    ScanFixture(long lookback) {
        this.lookback = lookback;
        createStream("a", 0);
        startScan();
    }

    /** Returns the segment of one stream for one tick. */
    static EncodedEntry createSegment(int streamIndex, int tick, int rowCount) {
        long[] times = LongStream.range(tick * TICK, tick * TICK + rowCount).toArray();
        Batch rows = new Batch(rowCount, times, new Column[] {new Column.Longs(times, null)});
        BitSet streams = BitSet.valueOf(new long[] {1L << streamIndex});
        return SegmentRows.encode(LogEntry.Segment.describe(streams, tick * TICK, (tick + 1) * TICK, rows), rows)
                .encoded();
    }

    void createStream(String name, int startTick) {
        commitEntry(EncodedEntry.encode(
                new LogEntry.StreamCreation(List.of(new TableEntry.Stream(name, "", "region", startTick * TICK, 0)))));
    }

    /** Appends {@code entry} as backlog and commits the log. */
    void commitEntry(EncodedEntry entry) {
        store.append(entry, null, PartitionView.NO_ORIGIN);
        commitLog();
    }

    void commitLog() {
        store.commit(store.getLog().getLastIndex());
    }

    /** Runs the simulation for one tick and returns the monotonic time. */
    long runTick() {
        world.runFor(TICK);
        return environment.clock().monotonicNanos();
    }

    /** Returns whether output has become stable without being computed again, while its lane is beyond the committed input. */
    boolean hasPromotedLane() {
        return hasConfirmed
                && buckets.stream()
                        .anyMatch(bucket -> bucket.to() > input.getUnion().getStableFrontier());
    }

    /** Polls the fragment, and returns the end of its stable output. */
    long pollStableFrontier() {
        fragment.poll();
        return fragment.getStableLane().getOutputFrontier();
    }

    long countProcessedRows() {
        return resources.meter().listTotals().stream()
                .mapToLong(WorkMeter.Total::rowCount)
                .sum();
    }

    /** Returns every stable or every tentative count that was emitted for a pane. */
    List<Long> listCounts(int paneIndex, boolean isStable) {
        return buckets.stream()
                .filter(bucket -> bucket.missing().isEmpty() == isStable)
                .map(bucket -> bucket.rows().slice(paneIndex * PANE, (paneIndex + 1) * PANE))
                .filter(rows -> !rows.isEmpty())
                .map(rows -> rows.getLongs(2)[0])
                .toList();
    }

    @Override
    public void emit(EncodedBucket output, long originNanos, boolean isRevision) {
        buckets.add(output.bucket());
        newestOutput.add(output.bucket());
    }

    /** Records the rows that this scan has emitted for the span as stable. */
    @Override
    public boolean confirm(Span span, long[] digests) {
        Batch rows = Batch.concatenate(newestOutput.stream()
                .map(bucket -> bucket.rows().slice(span.from(), span.to()))
                .toList());
        assertThat(RowHash.computeDigest(rows)).isEqualTo(digests[0]);
        buckets.add(new Bucket(span.from(), span.to(), rows, List.of()));
        hasConfirmed = true;
        return true;
    }

    @Override
    public void onFailure(RuntimeException error) {
        world.fail(error);
    }

    private void startScan() {
        newestOutput.clear();
        BitSet streams = new BitSet();
        streams.set(0, store.getView().getStreams().size());
        ScanInput.Key key = new ScanInput.Key(
                new PartitionId("events", "region"),
                false,
                streams,
                new BitSet(),
                Timestamps.END,
                Timestamps.END,
                0,
                SECOND,
                TimeGrid.FINEST);
        input = new ScanInput(environment, key, store.getView(), this::restartScan);
        input.start();
        Supplier<PipelineFactory> compiler =
                () -> PipelineCompiler.compile(PLAN, new PipelineOptions(0, Map.of(), 1 << 20));
        FragmentProgram program = new FragmentProgram(
                "test",
                compiler.get(),
                compiler,
                0,
                lookback,
                input.describeBacklog(),
                environment.capacities().stepRowCount(),
                List.of(),
                1);
        fragment = new Fragment(
                environment,
                resources,
                program,
                input.getUnion(),
                Lane.createEmpty(program, 0),
                Fragment.Backlog.SKIP,
                this);
        fragment.start();
    }

    private void restartScan() {
        fragment.close();
        input.close();
        environment.scheduler().execute(this::startScan);
    }
}
