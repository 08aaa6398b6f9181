package org.australis.dataflow.input;

import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Capacities;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.core.selection.Selection;
import org.australis.dataflow.input.member.InputServer;
import org.australis.dataflow.input.wire.InputRequest;
import org.australis.ingest.LocalPartitions;
import org.australis.ingest.PartitionView;
import org.australis.ingest.log.EncodedEntry;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.StreamSpan;
import org.australis.ingest.store.PartitionStore;
import org.australis.ingest.store.SegmentRows;
import org.australis.testkit.SimulatedWorld;
import org.australis.transport.Endpoint;
import org.australis.transport.Endpoints;

/**
 * Three members of one partition and one reading node, on the simulated network. A test writes to each member's store directly, so
 * it decides what is offered, logged and committed where.
 */
final class InputCluster {
    static final List<String> MEMBER_NAMES = List.of("a", "b", "c");
    static final Schema SCHEMA = Schema.of(
            new Field("ts", DataType.TIMESTAMP),
            new Field("stream", DataType.BIGINT),
            new Field("value", DataType.BIGINT));
    static final int VALUE_COLUMN = 2;

    record Row(long time, int stream, long value) {}

    /** A member's store, with its server. */
    final class Member implements LocalPartitions {
        final PartitionStore store;
        final List<InputRequest.CheckpointReport> checkpointReports = new ArrayList<>();
        private final Endpoint endpoint;

        private Member(String name) {
            endpoint = startNode(name);
            store = new PartitionStore(
                    endpoint.environment(),
                    "copy",
                    table.definition(),
                    endpoint.capacities().chunkBytes());
            new InputServer(endpoint, this, _ -> List.of(), (_, report) -> checkpointReports.add(report)).start();
        }

        void offerSegment(EncodedEntry segment) {
            store.offer(segment, endpoint.monotonicNanos());
        }

        void appendLiveSegment(EncodedEntry segment) {
            store.append(segment, null, endpoint.monotonicNanos());
        }

        void commitLiveSegment(EncodedEntry segment) {
            appendLiveSegment(segment);
            commitLog();
        }

        void commitDelayedSegment(EncodedEntry segment, long ageNanos) {
            store.append(segment, null, endpoint.monotonicNanos() - ageNanos);
            commitLog();
        }

        /** Commits an entry without an origin, so that no session gets its rows. */
        void commitEntry(EncodedEntry entry) {
            store.append(entry, null, PartitionView.NO_ORIGIN);
            commitLog();
        }

        /** Commits segments of 50 instants for streams 0 and 1, with one row per instant. */
        void commitHistory(int segmentCount) {
            for (long from = 0; from < 50L * segmentCount; from += 50) {
                commitEntry(createSegment(
                        createSet(0, 1),
                        from,
                        from + 50,
                        LongStream.range(from, from + 50)
                                .mapToObj(time -> new Row(time, 0, time))
                                .toList()));
            }
        }

        void commitLog() {
            store.commit(store.getLog().getLastIndex());
        }

        @Override
        public PartitionView findPartition(PartitionId id) {
            return store.getView();
        }

        @Override
        public PartitionView findStoredPartition(PartitionId id) {
            return store.getView();
        }

        @Override
        public boolean isHistoryComplete(PartitionId id) {
            return true;
        }
    }

    private final UnaryOperator<String> regionFinder;

    final SimulatedWorld world;
    final List<Member> members;
    final InputService service;
    final List<StreamSpan> liveSpans = new ArrayList<>();

    /** The table in the reading node's catalog. */
    TableEntry table;

    boolean areSourcesResponsive = true;

    /** Creates streams that start at time 0. A stream's name is its index. The partitions of all regions share each member's store. */
    InputCluster(long seed, Capacities capacities, List<String> regionsByStream, boolean hasStreamColumn) {
        this(seed, capacities, regionsByStream, hasStreamColumn, node -> "region-" + node);
    }

    /** {@code regionFinder} returns the region of a member or of "reader". */
    InputCluster(
            long seed,
            Capacities capacities,
            List<String> regionsByStream,
            boolean hasStreamColumn,
            UnaryOperator<String> regionFinder) {
        this.regionFinder = regionFinder;
        int streamCount = regionsByStream.size();
        world = new SimulatedWorld(seed);
        world.setCapacities(capacities);
        table = new TableEntry(
                new TableDefinition("events", SCHEMA, false, 0, hasStreamColumn ? 1 : -1, -1, Map.of()),
                0,
                IntStream.range(0, streamCount)
                        .mapToObj(index ->
                                new TableEntry.Stream(String.valueOf(index), "", regionsByStream.get(index), 0, 0))
                        .toList());
        members = MEMBER_NAMES.stream().map(Member::new).toList();
        for (Member member : members) {
            member.commitEntry(EncodedEntry.encode(new LogEntry.StreamCreation(table.streams())));
            member.endpoint.scheduler().scheduleRepeatedly(SECOND / 20, () -> {
                if (areSourcesResponsive) {
                    member.store
                            .getView()
                            .recordSourceActivity(
                                    createSet(IntStream.range(0, streamCount).toArray()), 0);
                }
            });
        }
        service = new InputService(startNode("reader"), (_, _) -> MEMBER_NAMES);
    }

    static TableEntry.Stream createStream(int index, long start, long membershipVersion) {
        return new TableEntry.Stream(String.valueOf(index), "", "home", start, membershipVersion);
    }

    static StreamSet createSet(int... indexes) {
        return IntStream.of(indexes).collect(StreamSet::new, StreamSet::set, StreamSet::or);
    }

    static EncodedEntry createSegment(StreamSet streams, long from, long to, List<Row> rows) {
        long[] times = rows.stream().mapToLong(Row::time).toArray();
        Batch batch = new Batch(times.length, times, new Column[] {
            new Column.Longs(times, null),
            new Column.Longs(rows.stream().mapToLong(Row::stream).toArray(), null),
            new Column.Longs(rows.stream().mapToLong(Row::value).toArray(), null)
        });
        return SegmentRows.encode(LogEntry.Segment.describe(streams, from, to, batch), batch)
                .encoded();
    }

    static List<Row> listRows(InputRows input) {
        return input.batches().get().stream()
                .flatMap(batch -> IntStream.range(0, batch.rowCount())
                        .mapToObj(row -> new Row(
                                batch.times()[row], (int) batch.getLongs(1)[row], batch.getLongs(VALUE_COLUMN)[row])))
                .toList();
    }

    ScanReader openReader() {
        return openReader(Selection.selectAll(SCHEMA), false);
    }

    /** Opens a reader of all streams, with a deadline of 2 s. */
    ScanReader openReader(Selection selection, boolean isUrgent) {
        return openReader(selection, isUrgent, 2 * SECOND);
    }

    ScanReader openReader(Selection selection, boolean isUrgent, long deadlineNanos) {
        ScanScope scope = new ScanScope(
                1, table, table.streams(), null, _ -> true, false, selection, deadlineNanos, isUrgent, isUrgent);
        return service.openReader(scope, new ScanReader.Listener() {
            @Override
            public void onLiveSpan(StreamSet streams, long from, long to, long originNanos) {
                liveSpans.add(new StreamSpan(streams, from, to));
            }

            @Override
            public void onChange() {}
        });
    }

    /** Reads all streams in {@code [from, to)}, in as many steps as the reader takes. */
    List<Row> readRows(ScanReader reader, long from, long to, boolean isCommittedOnly) {
        List<Row> rows = new ArrayList<>();
        for (long cursor = from; cursor < to; ) {
            InputRows step = world.await(
                    reader.read(cursor, to, reader.getStreams(), isCommittedOnly, isCommittedOnly, 100), 10 * SECOND);
            rows.addAll(listRows(step));
            cursor = step.to();
        }
        return rows;
    }

    private Endpoint startNode(String name) {
        ClusterConfig config = new ClusterConfig(
                Stream.concat(MEMBER_NAMES.stream(), Stream.of("reader"))
                        .map(node -> new ClusterConfig.Node(node, regionFinder.apply(node), "localhost", 0, ""))
                        .toList(),
                List.of("a"),
                Map.of());
        return Endpoints.create(
                name,
                regionFinder.apply(name),
                config,
                world.addProcess(name, regionFinder.apply(name)).start(),
                "token",
                true,
                world::fail);
    }
}
