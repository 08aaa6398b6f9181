package org.australis.engine.join;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.expression.ErrorCounter;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.ScalarFunction;
import org.australis.engine.rank.RankOrder;
import org.australis.engine.state.BatchChunks;
import org.australis.engine.state.KeyTable;
import org.australis.engine.state.PendingRows;
import org.australis.engine.store.KeyedStore;
import org.australis.engine.store.StoreFiles;
import org.australis.engine.store.StoreLayout;
import org.jspecify.annotations.Nullable;

/**
 * The right rows of a {@link PlanNode.TemporalJoin}, each with the end of its validity as an extra column. Current
 * versions are in runs of geometrically falling size, so a key has a logarithmic number of outdated versions at most.
 *
 * <p>If the join's keys include the primary key, many versions move to a store. Each step then builds its runs from the versions that its left rows read.
 */
final class VersionTable implements LookupSide {
    /** The longest lifetime in one part is less than 2^3 times the shortest. */
    private static final int LIFETIME_CLASS_BITS = 3;

    private final PlanNode.TemporalJoin node;
    private final JoinCondition keyEquality;
    private final ChunkMatcher keyMatcher;
    private final PendingRows pendingRows;
    private final List<VersionRun> runs = new ArrayList<>();
    private final KeyedStore store;

    /** The left columns that equal the primary key, with -1 for a column of the key that the join does not compare. */
    private final List<Integer> leftPrimaryKey;

    private long runBytes;

    /** Creates an empty table, given the result of {@link VersionRun#compileKeyEquality}. */
    VersionTable(PlanNode.TemporalJoin node, JoinCondition keyEquality, @Nullable StoreFiles files) {
        this(
                node,
                keyEquality,
                new KeyedStore(
                        new StoreLayout(
                                StoreLayout.listTypes(node.right().schema()),
                                node.primaryKey(),
                                node.rightTimeColumn(),
                                1,
                                Timestamps.END),
                        node.rightKeys().containsAll(node.primaryKey()) ? files : null));
    }

    private VersionTable(PlanNode.TemporalJoin node, JoinCondition keyEquality, KeyedStore store) {
        this.node = node;
        this.store = store;
        leftPrimaryKey = node.primaryKey().stream()
                .map(node.rightKeys()::indexOf)
                .map(index -> index < 0 ? -1 : node.leftKeys().get(index))
                .toList();
        this.keyEquality = keyEquality;
        keyMatcher = new ChunkMatcher(keyEquality, new ErrorCounter());
        pendingRows = new PendingRows(node.rightTimeColumn());
    }

    /** Compiles the node's condition together with the validity of the version at the left row's time. */
    static JoinCondition compileCondition(PlanNode.TemporalJoin node) {
        Schema left = node.left().schema();
        Schema right = node.right().schema();
        List<Expression> conjuncts = new ArrayList<>(List.of(
                compareTimes(
                        ScalarFunction.LESS_OR_EQUAL,
                        left.size() + node.rightTimeColumn(),
                        node.leftTime().index()),
                compareTimes(ScalarFunction.LESS, node.leftTime().index(), left.size() + right.size())));
        if (node.condition() != null) {
            conjuncts.add(node.condition());
        }
        return JoinCondition.compile(
                left,
                node.leftKeys(),
                right,
                node.rightKeys(),
                new Expression.Call(ScalarFunction.AND, conjuncts, DataType.BOOLEAN.withNullable(true)));
    }

    @Override
    public void addPendingRows(Batch batch) {
        pendingRows.addRows(batch);
    }

    @Override
    public void advance(long timeLimit, Batch dueRows, Consumer<List<LookupSide.Part>> lookup) {
        Batch versions = new RankOrder(List.of()).sortEqualTimes(pendingRows.removeBefore(timeLimit));
        if (store.shouldTakeState(runBytes)) {
            Batch current = Batch.concatenate(
                    runs.stream().map(VersionRun::selectCurrentVersions).toList());
            runs.clear();
            store.append(new Batch(
                    current.rowCount(),
                    current.getLongs(node.rightTimeColumn()),
                    Arrays.copyOf(current.columns(), node.right().schema().size())));
        }
        if (!store.isEmpty()) {
            Batch current = store.readHistory(dueRows, leftPrimaryKey, Timestamps.BEGINNING);
            addRun(BatchChunks.extendRows(
                    current, List.of(Column.Longs.repeatValue(Timestamps.END, current.rowCount())), 0));
        }
        List<LookupSide.Part> parts = versions.isEmpty() ? new ArrayList<>() : addVersions(versions);
        runs.forEach(run -> parts.add(new LookupSide.Part(run.versions(), TimeRange.UNBOUNDED)));
        lookup.accept(parts);
        if (!store.isEmpty()) {
            runs.clear();
            store.append(versions);
            store.expireBefore(Timestamps.BEGINNING);
        }
        while (runs.size() > 1
                && 2L * runs.getLast().versions().getRowCount()
                        >= runs.get(runs.size() - 2).versions().getRowCount()) {
            addRun(Batch.concatenate(List.of(removeLastRun(), removeLastRun())));
        }
        updateRunBytes();
    }

    private void updateRunBytes() {
        runBytes = runs.stream().mapToLong(VersionRun::estimateBytes).sum();
    }

    /** Adds sorted versions and ends their predecessors. Returns those that the same batch ends. */
    private List<LookupSide.Part> addVersions(Batch versions) {
        KeyTable keys = new KeyTable(KeyTable.listTypes(node.right().schema(), node.primaryKey()), 0);
        int[] ids = keys.assignIds(versions, node.primaryKey());
        int[] firstRows = new int[keys.size()];
        long[] ends = new long[ids.length];
        for (int row = ids.length - 1; row >= 0; row--) {
            int successor = firstRows[ids[row]];
            ends[row] = successor > row ? versions.times()[successor] : Timestamps.END;
            firstRows[ids[row]] = row;
        }
        Chunk successors = VersionRun.indexPrimaryKeys(versions.gather(firstRows, firstRows.length), node.primaryKey());
        runs.forEach(run -> run.endVersions(successors, keyMatcher));
        Batch rows = BatchChunks.extendRows(versions, List.of(new Column.Longs(ends, null)), 0);
        int[] currentRows = IntStream.range(0, ends.length)
                .filter(row -> ends[row] == Timestamps.END)
                .toArray();
        addRun(rows.gather(currentRows, currentRows.length));
        return indexEndedVersions(rows, ends);
    }

    /** Groups versions by their lifetime, so that the time range of a part holds few outdated versions of any key. */
    private List<LookupSide.Part> indexEndedVersions(Batch versions, long[] ends) {
        Map<Long, IntArrayList> rowsByMaxLifetime = new TreeMap<>();
        for (int row = 0; row < ends.length; row++) {
            // The difference is unsigned, because row times span more than 2^63 ns.
            int bitCount = Long.SIZE - Long.numberOfLeadingZeros(ends[row] - versions.times()[row]);
            if (ends[row] != Timestamps.END && bitCount > 0) {
                int exponent = Math.ceilDiv(bitCount, LIFETIME_CLASS_BITS) * LIFETIME_CLASS_BITS;
                long maxLifetime = exponent >= Long.SIZE - 1 ? Timestamps.END : 1L << exponent;
                rowsByMaxLifetime
                        .computeIfAbsent(maxLifetime, _ -> new IntArrayList())
                        .add(row);
            }
        }
        List<LookupSide.Part> parts = new ArrayList<>();
        rowsByMaxLifetime.forEach((maxLifetime, rows) -> parts.add(new LookupSide.Part(
                new Chunk(versions.gather(rows.elements(), rows.size()), node.rightKeys(), node.rightTimeColumn()),
                new TimeRange(-maxLifetime, 0))));
        return parts;
    }

    private void addRun(Batch rows) {
        if (!rows.isEmpty()) {
            runs.add(VersionRun.create(rows, node));
        }
    }

    /** Returns the current versions of the removed run. */
    private Batch removeLastRun() {
        return runs.removeLast().selectCurrentVersions();
    }

    private static Expression compareTimes(ScalarFunction function, int firstColumn, int secondColumn) {
        return new Expression.Call(
                function,
                List.of(
                        new Expression.ColumnReference(firstColumn, DataType.TIMESTAMP),
                        new Expression.ColumnReference(secondColumn, DataType.TIMESTAMP)),
                DataType.BOOLEAN);
    }

    @Override
    public LookupSide fork() {
        VersionTable copy = new VersionTable(node, keyEquality, store.fork());
        copy.pendingRows.copyFrom(pendingRows);
        runs.forEach(run -> copy.runs.add(run.fork()));
        copy.runBytes = runBytes;
        return copy;
    }

    @Override
    public void writeState(WireWriter writer) {
        pendingRows.writeState(writer);
        BatchChunks.writeBatch(
                writer,
                Batch.concatenate(
                        runs.stream().map(VersionRun::selectCurrentVersions).toList()));
    }

    @Override
    public void readState(WireReader reader) {
        pendingRows.readState(reader);
        addRun(BatchChunks.readBatch(reader));
        updateRunBytes();
    }

    @Override
    public long estimateBytes() {
        return pendingRows.estimateBytes() + runBytes + store.estimateHeapBytes();
    }

    @Override
    public List<KeyedStore> listStores() {
        return List.of(store);
    }

    @Override
    public long estimateExpiredBytes() {
        return runs.stream().mapToLong(VersionRun::estimateEndedBytes).sum();
    }

    @Override
    public void freeExpiredRows() {
        List<VersionRun> previousRuns = List.copyOf(runs);
        runs.clear();
        previousRuns.forEach(run -> addRun(run.selectCurrentVersions()));
        updateRunBytes();
    }

    @Override
    public void visitImmutableParts(ObjLongConsumer<Object> visitor) {
        pendingRows.visitImmutableParts(visitor);
        runs.forEach(run -> visitor.accept(run.keyIndex(), run.estimateImmutableBytes()));
    }
}
