package org.australis.dataflow.head;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.australis.catalog.Catalog;
import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QuerySettings;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowOrder;
import org.australis.core.io.Capacities;
import org.australis.core.io.Environment;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Span;
import org.australis.core.time.TimeGrid;
import org.australis.dataflow.chain.PlanFragment;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.Label;
import org.australis.dataflow.feed.Segment;
import org.australis.dataflow.feed.StopReason;
import org.australis.dataflow.input.ScanReader;
import org.australis.dataflow.stage.RestoredState;
import org.australis.dataflow.stage.StageOutput;
import org.australis.dataflow.step.EncodedBucket;
import org.australis.dataflow.step.StepResources;
import org.australis.dataflow.step.WaitReason;
import org.australis.dataflow.step.WorkMeter;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.feed.MissingInput;
import org.australis.testkit.SimulatedWorld;
import org.jspecify.annotations.Nullable;

/** The lanes of a query that counts the rows of the sites a and b in each second, in virtual time. Event time begins at 0. */
public final class HeadFixture implements StageOutput {
    static final long TICK = SECOND / 10;
    static final long DEADLINE_NANOS = 2 * SECOND;

    private static final Schema SCHEMA = Schema.of(new Field("ts", DataType.TIMESTAMP));

    /** A catalog of one table. */
    private static final class TableCatalog implements Catalog, CatalogSnapshot {
        private TableEntry table = new TableEntry(
                new TableDefinition("events", SCHEMA, false, 0, -1, -1, Map.of()),
                0,
                Stream.of("a", "b")
                        .map(name -> new TableEntry.Stream(name, "", "region", 0, 0))
                        .toList());

        @Override
        public CatalogSnapshot getSnapshot() {
            return this;
        }

        @Override
        public void addListener(Consumer<CatalogSnapshot> listener) {}

        @Override
        public CompletableFuture<Boolean> submit(Transaction transaction) {
            return CompletableFuture.completedFuture(false);
        }

        @Override
        public String describeRestoreHold() {
            return "";
        }

        @Override
        public long getVersion() {
            return 1;
        }

        @Override
        public <T> @Nullable T find(CatalogKind<T> kind, String name) {
            return list(kind).stream().findFirst().orElse(null);
        }

        @Override
        public <T> List<T> list(CatalogKind<T> kind) {
            return kind.type().isInstance(table) ? List.of(kind.type().cast(table)) : List.of();
        }

        @Override
        public CatalogSnapshot retainEntries(CatalogKind<?> kind, Collection<String> names) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long estimateAddedBytes(long baseVersion) {
            throw new UnsupportedOperationException();
        }

        @Override
        public <T> List<T> list(CatalogKind<T> kind, String namePrefix) {
            return List.of();
        }

        @Override
        public <T, R> R deriveValue(CatalogKind<T> kind, String name, Object key, Function<T, R> function) {
            return function.apply(get(kind, name));
        }

        @Override
        public long getEntryVersion(CatalogKind<?> kind, String name) {
            return 1;
        }
    }

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final Environment environment = world.addProcess("node", "region").start();
    private final StepResources resources = new StepResources(environment);
    private final Feed feed;
    private final List<Segment> tentativeSegments = new ArrayList<>();
    private final InMemoryScanReader reader = new InMemoryScanReader();
    private final TableCatalog catalog = new TableCatalog();
    private final DeployedQuery query;
    private final LaneDriver driver;
    private int nextTick;

    /** The stable lane continues from a checkpoint at {@code cursor}. */
    HeadFixture(long cursor) {
        this(cursor, 0);
    }

    HeadFixture(long cursor, long stageLookback) {
        this(cursor, SECOND, stageLookback);
    }

    /** A {@code scanLookback} below a second suits only tests that check no counts. */
    HeadFixture(long cursor, long scanLookback, long stageLookback) {
        feed = new Feed(environment.storage(), "output", cursor);
        query = createQuery(environment.capacities(), scanLookback, stageLookback);
        MissingInput identity = query.describeFragment(MissingInput.Cause.BACKLOG, 0, 0);
        HeadProgram program = HeadProgram.compileScans(
                query, PlanFragment.FIRST, query.compile(new QueryPlan.StageInput(false, 0), identity));
        HeadContext context = new HeadContext(
                environment, resources, (_, _, listener) -> reader.reopen(catalog.table.streams(), listener));

        SUnion union = new SUnion(
                context.input(), query, List.of(0), DEADLINE_NANOS, context.ticker()::requestTick, new LaneHooks() {});
        driver = new LaneDriver(
                context, union, program, TimeGrid.FINEST, new RestoredState(program.getStage(), null, cursor), this);
        context.ticker().addListener(driver::updateLanes);
    }

    /** Returns inputs that read the table at two ports, one with each of {@code readers}. */
    ScanInputs createInputs(List<InMemoryScanReader> readers, ScanReader.Listener listener) {
        Iterator<InMemoryScanReader> iterator = readers.iterator();
        return new ScanInputs(
                (_, _, portListener) -> iterator.next().reopen(catalog.table.streams(), portListener),
                query,
                List.of(0, 0),
                listener);
    }

    public static DeployedQuery createCountingQuery() {
        return new HeadFixture(0).query;
    }

    LaneDriver getDriver() {
        return driver;
    }

    InMemoryScanReader getReader() {
        return reader;
    }

    /** Sends one live row of each of {@code streams} in each tick until the event time is {@code end}. */
    void sendLiveRows(long end, int... streams) {
        for (; nextTick * TICK < end; nextTick++) {
            for (int stream : streams) {
                reader.receiveSegment(
                        stream,
                        new Span(nextTick * TICK, (nextTick + 1) * TICK),
                        1,
                        environment.clock().monotonicNanos());
            }
            world.runFor(TICK);
        }
    }

    /** Commits all input that has been sent, and lets the lanes process it. */
    void commitRows() {
        reader.commitRows(nextTick * TICK);
        world.runFor(SECOND);
    }

    void addStream(String name, long start) {
        TableEntry table = catalog.table;
        long version = table.membershipVersion() + 1;
        catalog.table = new TableEntry(
                table.definition(),
                version,
                Stream.concat(
                                table.streams().stream(),
                                Stream.of(new TableEntry.Stream(name, "", "region", start, version)))
                        .toList());
        assertThat(driver.tryUpdateStreams()).isTrue();
    }

    /** Continues from a peer that has had no output before {@code cursor}. */
    void installEmptyState(long cursor) {
        feed.accept(Segment.create(feed.getStableFrontier(), cursor, Batch.EMPTY, Label.STABLE));
        HeadProgram program = driver.getStates().getStableState().getProgram();
        driver.getStates().replaceStableState(program, new RestoredState(program.getStage(), null, cursor));
    }

    void replaceQuery(long boundary) {
        query.update(query.getEntry().markReplaced(boundary));
    }

    List<Segment> listTentativeSegments() {
        return tentativeSegments;
    }

    List<Long> listStableCounts() {
        return listCounts(feed.read(feed.getRetainedFrom(), feed.getStableFrontier()));
    }

    List<Long> listTentativeCounts() {
        return listCounts(tentativeSegments);
    }

    Label getNewestLabel() {
        return tentativeSegments.getLast().getLabel();
    }

    int countLanes() {
        return driver.getStates().getLanes().getLanes().size();
    }

    long getWaitNanos(boolean isStable, WaitReason reason) {
        return resources.meter().listWaitTotals().stream()
                .filter(total -> total.isStable() == isStable && total.reason() == reason)
                .mapToLong(WorkMeter.WaitTotal::durationNanos)
                .sum();
    }

    long countProcessedRows() {
        return resources.meter().listTotals().stream()
                .mapToLong(WorkMeter.Total::rowCount)
                .sum();
    }

    @Override
    public List<Feed> getFeeds() {
        return List.of(feed);
    }

    @Override
    public void publishStable(EncodedBucket bucket, long originNanos) {
        assertThat(bucket.bucket().from()).isEqualTo(feed.getStableFrontier());
        feed.accept(bucket.segments().getFirst());
    }

    @Override
    public void addScanErrors(long errorCount) {}

    @Override
    public void pushTentative(int partition, Segment segment, long originNanos) {
        tentativeSegments.add(segment);
    }

    @Override
    public boolean confirm(Span span, long[] digests) {
        return feed.confirm(span, digests[0]);
    }

    @Override
    public void setStalledOn(List<MissingInput> cause) {}

    @Override
    public boolean isStalled() {
        return false;
    }

    @Override
    public void announceInput(long originNanos) {}

    @Override
    public void setProducerFailure(@Nullable StopReason reason) {}

    @Override
    public void onInputLost(long ingestRetainedFrom) {}

    @Override
    public void onFailure(RuntimeException error) {
        world.fail(error);
    }

    private static List<Long> listCounts(List<Segment> segments) {
        return segments.stream()
                .map(segment -> RowOrder.sort(segment.decodeRows()))
                .filter(rows -> !rows.isEmpty())
                .flatMap(rows ->
                        Arrays.stream(rows.getLongs(2), 0, rows.rowCount()).boxed())
                .toList();
    }

    private DeployedQuery createQuery(Capacities capacities, long scanLookback, long stageLookback) {
        PlanNode count = new PlanNode.WindowAggregate(
                new PlanNode.Input(0, SCHEMA),
                PlanNode.WindowAggregate.Phase.SINGLE,
                0,
                SECOND,
                SECOND,
                -1,
                List.of(),
                List.of(new AggregateCall(
                        AggregateCall.Kind.COUNT,
                        -1,
                        DataType.BIGINT,
                        false,
                        new Field("row_count", DataType.BIGINT))));
        QueryPlan plan = new QueryPlan(
                count.schema(),
                List.of(new QueryPlan.Scan("events", null, count, scanLookback, List.of())),
                List.of(new QueryPlan.Stage(
                        List.of(new QueryPlan.StageInput(true, 0)),
                        new PlanNode.Input(0, count.schema()),
                        1,
                        stageLookback,
                        List.of())),
                List.of(),
                0,
                0);
        QueryEntry entry = new QueryEntry(
                1,
                "counts",
                "",
                plan,
                List.of(),
                0,
                QuerySettings.ofMaxDelay(3 * SECOND),
                List.of(new QueryEntry.ScanAssignment(DEADLINE_NANOS, Long.MAX_VALUE)),
                List.of(new QueryEntry.StageAssignment(DEADLINE_NANOS, List.of(List.of("node")))));
        return new DeployedQuery(catalog, entry, capacities, () -> false);
    }
}
