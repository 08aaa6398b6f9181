package org.australis.engine.join;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.expression.ErrorCounter;
import org.australis.engine.operator.Operator;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.QueryPlan;
import org.australis.engine.state.BatchChunks;
import org.australis.engine.stateless.StatelessOperator;

/** Executes {@link PlanNode.ReferenceJoin}. Each content of the table is indexed once, as a chunk in which every row has the same time. */
public final class ReferenceJoinOperator implements StatelessOperator {
    public static final int VALUE_INDEX_BYTES_PER_ROW = ValueIndex.BYTES_PER_ROW;

    /** Beside its sorted copy of a row, an index holds a time, a hash, up to two bucket offsets and a match flag. */
    public static final int INDEX_BYTES_PER_ROW = 24;

    /** What the operators of one node of a plan share. It keeps the index that was used last. */
    private static final class IndexedSchedule {
        private record Index(Batch rows, List<LookupSide.Part> parts) {}

        private final PlanNode.ReferenceJoin node;
        private final ReferenceSchedule schedule;
        private volatile Index lastIndex = new Index(Batch.EMPTY, List.of());

        IndexedSchedule(PlanNode.ReferenceJoin node, ReferenceSchedule schedule) {
            this.node = node;
            this.schedule = schedule;
        }

        List<LookupSide.Part> findIndex(Batch rows) {
            Index index = lastIndex;
            if (!index.rows().equals(rows)) {
                index = new Index(rows, rows.isEmpty() ? List.of() : List.of(findOrIndexTable(node, rows)));
                lastIndex = index;
            }
            return index.parts();
        }
    }

    private record IndexKey(List<Integer> tableKeys, int columnCount) {}

    /** All programs of a process share the index of a table, for as long as any uses it. */
    private static final Map<Batch, Map<IndexKey, WeakReference<LookupSide.Part>>> INDEXES_BY_TABLE =
            new WeakHashMap<>();

    private final LookupMatcher.Program program;
    private final IndexedSchedule table;
    private final ErrorCounter errors = new ErrorCounter();
    private final LookupMatcher matcher;

    private ReferenceJoinOperator(LookupMatcher.Program program, IndexedSchedule table) {
        this.program = program;
        this.table = table;
        matcher = new LookupMatcher(program, errors);
    }

    /** Compiles a join to rows that never change. */
    public static Supplier<Operator> compile(PlanNode.ReferenceJoin node, Batch tableRows) {
        return compile(node, _ -> new ReferenceSchedule.Content(tableRows, Timestamps.END));
    }

    /** Compiles the node's condition once for all the operators that the result creates. */
    public static Supplier<Operator> compile(PlanNode.ReferenceJoin node, ReferenceSchedule schedule) {
        JoinCondition condition = JoinCondition.compile(
                node.input().schema(), node.keys(), node.tableSchema(), node.tableKeys(), node.condition());
        LookupMatcher.Program program =
                LookupMatcher.Program.compile(node, node.type(), node.keys(), condition, node.limit());
        IndexedSchedule table = new IndexedSchedule(node, schedule);
        return () -> new ReferenceJoinOperator(program, table);
    }

    /** Returns the distinct reference joins of {@code plan}. */
    public static List<PlanNode.ReferenceJoin> listJoins(QueryPlan plan) {
        List<PlanNode.ReferenceJoin> joins = new ArrayList<>();
        if (plan.referenceTables().isEmpty()) {
            return joins;
        }
        Deque<PlanNode> pendingNodes = new ArrayDeque<>();
        plan.scans().forEach(scan -> pendingNodes.add(scan.root()));
        plan.stages().forEach(stage -> pendingNodes.add(stage.root()));
        Set<PlanNode> visitedNodes = Collections.newSetFromMap(new IdentityHashMap<>());
        while (!pendingNodes.isEmpty()) {
            PlanNode node = pendingNodes.remove();
            if (visitedNodes.add(node)) {
                if (node instanceof PlanNode.ReferenceJoin join) {
                    joins.add(join);
                }
                pendingNodes.addAll(node.inputs());
            }
        }
        return joins;
    }

    /** Returns the most memory that the node's indexes of {@code tableRows} take. */
    public static long estimateIndexBytes(PlanNode.ReferenceJoin node, Batch tableRows) {
        long rowBytes = INDEX_BYTES_PER_ROW
                + (long) VALUE_INDEX_BYTES_PER_ROW * listValueIndexKeys(node).size();
        return tableRows.estimateBytes() + rowBytes * tableRows.rowCount();
    }

    /** Returns a key for each sorted index that the node may add to the index of its join keys. Equal keys share one. */
    public static Set<Object> listValueIndexKeys(PlanNode.ReferenceJoin node) {
        int leftCount = node.input().schema().size();
        Set<Object> keys = new HashSet<>();
        ValueBand band = node.condition() == null ? null : ValueBand.findBand(node.condition(), leftCount);
        if (band != null) {
            keys.add(band.columns().right());
            if (band.radius() != null && !band.radius().isLeft()) {
                keys.add(band.radius().column());
            }
        }
        NearestSearch.Distance distance =
                node.limit() == null || node.limit().order().isEmpty()
                        ? null
                        : NearestSearch.Distance.matchTerm(node.limit().order().getFirst(), leftCount);
        if (distance != null) {
            keys.add(distance.right());
        }
        return keys;
    }

    private static synchronized LookupSide.Part findOrIndexTable(PlanNode.ReferenceJoin node, Batch rows) {
        Map<IndexKey, WeakReference<LookupSide.Part>> indexes =
                INDEXES_BY_TABLE.computeIfAbsent(rows, _ -> new HashMap<>());
        IndexKey key = new IndexKey(node.tableKeys(), node.tableSchema().size());
        WeakReference<LookupSide.Part> reference = indexes.get(key);
        LookupSide.Part index = reference == null ? null : reference.get();
        if (index == null) {
            index = indexTable(node, rows);
            indexes.put(key, new WeakReference<>(index));
        }
        return index;
    }

    private static LookupSide.Part indexTable(PlanNode.ReferenceJoin node, Batch rows) {
        Column[] columns = new Column[node.tableSchema().size()];
        Arrays.setAll(
                columns,
                index -> index < rows.columns().length
                        ? rows.getColumn(index)
                        : new Column.Ints(
                                IntStream.generate(() -> 1)
                                        .limit(rows.rowCount())
                                        .toArray(),
                                null));
        // A pair has the later result time of its rows, which must be that of the input row.
        Batch timeless =
                new Batch(rows.rowCount(), BatchChunks.repeatTime(Timestamps.BEGINNING, rows.rowCount()), columns);
        return new LookupSide.Part(new Chunk(timeless, node.tableKeys(), Chunk.NO_COLUMN), TimeRange.UNBOUNDED);
    }

    @Override
    public void accept(int port, Batch batch, Consumer<Batch> output) {
        long[] times = batch.times();
        long minTime = Timestamps.END;
        long maxTime = Timestamps.BEGINNING;
        for (int row = 0; row < batch.rowCount(); row++) {
            minTime = Math.min(minTime, times[row]);
            maxTime = Math.max(maxTime, times[row]);
        }
        for (long from = minTime; from <= maxTime; ) {
            ReferenceSchedule.Content content = table.schedule.findContent(from);
            Batch rows = from == minTime && maxTime < content.to() ? batch : batch.slice(from, content.to());
            matcher.joinRows(rows, Chunk.NO_COLUMN, table.findIndex(content.rows()), output);
            if (content.to() > maxTime || content.to() == Timestamps.END) {
                break;
            }
            from = content.to();
        }
    }

    @Override
    public void cancel() {
        matcher.cancel();
    }

    @Override
    public Operator fork() {
        ReferenceJoinOperator copy = new ReferenceJoinOperator(program, table);
        copy.errors.setCount(errors.getCount());
        return copy;
    }

    @Override
    public void writeState(WireWriter writer) {
        writer.writeVarLong(errors.getCount());
    }

    @Override
    public void readState(WireReader reader) {
        errors.setCount(reader.readVarLong());
    }

    @Override
    public long getErrorCount() {
        return errors.getCount();
    }
}
