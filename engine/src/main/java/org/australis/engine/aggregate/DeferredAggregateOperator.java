package org.australis.engine.aggregate;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.expression.AdaptiveFilter;
import org.australis.engine.expression.CompiledCondition;
import org.australis.engine.expression.ErrorCounter;
import org.australis.engine.operator.Operator;
import org.australis.engine.operator.SelectionReader;
import org.australis.engine.operator.TableReader;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.sharing.BatchMemo;
import org.australis.engine.sharing.TableView;
import org.australis.engine.state.BatchChunks;
import org.australis.engine.state.RowSelection;
import org.australis.engine.state.TimeBuckets;
import org.jspecify.annotations.Nullable;

/**
 * Executes the PARTIAL phase of tumbling windows for a scan that reads all rows of its table. It retains the rows of a window until
 * it is complete, and aggregates only the groups that may satisfy a {@link GroupCondition}. A window whose rows take more memory than
 * its groups would is aggregated at once instead.
 */
public final class DeferredAggregateOperator implements Operator, SelectionReader, TableReader {
    /** A window with fewer bytes of rows is not worth counting its groups. */
    private static final long MIN_LIMIT_BYTES = 64 << 10;

    /** About the size of a group in a table with half of its capacity free. */
    private static final int BYTES_PER_GROUP = 128;

    /** Keeps most collisions of a {@link KeyFilter} short of the least row count, 2. */
    private static final int SLOTS_PER_ROW = 4;

    /** The windows that retain no rows after one that needed most of them. */
    private static final int BACKOFF_WINDOW_COUNT = 32;

    private final Program program;
    private final WindowAggregateOperator aggregate;
    private final TreeMap<Long, Window> windows = new TreeMap<>();
    private final AdaptiveFilter tableFilter;
    private final List<AdaptiveFilter> rowFilters;

    /** The size of a window's rows beyond which its groups are counted again. */
    private long limitBytes = MIN_LIMIT_BYTES;

    /** The windows that start before this time are aggregated at once. */
    private long backoffEnd = Timestamps.BEGINNING;

    private long retainedBytes;

    /**
     * What the operators of one scan share.
     *
     * @param view null if the scan computes the aggregation's input, so that it shares no rows with other scans
     */
    private record Program(
            PlanNode.WindowAggregate node,
            Aggregation aggregation,
            long minRowCount,
            List<CompiledCondition> rowConditions,
            @Nullable TableView view,
            String memoKey,
            long maxRetainedBytes) {}

    private static final class Window {
        private final List<RetainedBatch.Share> shares = new ArrayList<>();

        /** Whether all rows go to the aggregate as they arrive. */
        private boolean isAggregated;
    }

    private DeferredAggregateOperator(Program program, WindowAggregateOperator aggregate) {
        this.program = program;
        this.aggregate = aggregate;
        ErrorCounter errors = new ErrorCounter();
        tableFilter = (program.view() == null
                        ? CompiledCondition.TRUE
                        : program.view().filter())
                .createFilter(errors);
        rowFilters = program.rowConditions().stream()
                .map(condition -> condition.createFilter(errors))
                .toList();
    }

    /** {@code aggregateFactory} creates the plain operator of {@code node}. */
    public static Supplier<Operator> compile(
            PlanNode.WindowAggregate node,
            GroupCondition condition,
            long maxRetainedBytes,
            Supplier<WindowAggregateOperator> aggregateFactory) {
        Aggregation aggregation = Aggregation.create(node.input().schema(), node.keys(), node.calls(), false);
        TableView view = aggregation.hasFixedWidthInput() ? TableView.matchPlan(node.input()) : null;
        Program program = new Program(
                node,
                aggregation,
                condition.minRowCount(),
                condition.rowPredicates().stream()
                        .map(CompiledCondition::compilePredicate)
                        .toList(),
                // The rows of other scans would count toward the size of a group.
                condition.minRowCount() == GroupCondition.NO_ROW_COUNT ? view : null,
                view == null
                        ? ""
                        : List.of("rows", view.columns(), HashedRows.listTableColumns(view, aggregation), node.keys())
                                .toString()
                                .intern(),
                maxRetainedBytes);
        return () -> new DeferredAggregateOperator(program, aggregateFactory.get());
    }

    @Override
    public Batch takeRows(Batch tableRows) {
        TableView view = program.view();
        if (tableRows.rowCount() < BatchMemo.MIN_ROW_COUNT || view == null) {
            return tableRows;
        }
        long size = program.node().size();
        BatchMemo memo = BatchMemo.getMemo(tableRows);
        int timeColumn = view.columns().get(program.node().timeColumn());
        BatchMemo.TimeBounds times = memo.findTimeBounds(tableRows, timeColumn);
        long[] starts = times.listIntervalStarts(size);
        for (long start : starts) {
            if (getOrCreateWindow(start).isAggregated) {
                return starts.length == 1 ? aggregate.takeRows(tableRows) : tableRows;
            }
        }
        for (long start : starts) {
            long end = Timestamps.add(start, size);
            TableSlice slice = new TableSlice(tableRows, timeColumn, start, end, starts.length == 1);
            RetainedBatch retained = memo.getOrCreate(
                    slice.isWholeBatch() ? program.memoKey() : List.of(program.memoKey(), timeColumn, start, end),
                    RetainedBatch.class,
                    () -> new RetainedBatch(slice.countRows()));
            addShare(
                    getOrCreateWindow(start),
                    retained.retainRows(
                            end,
                            () -> copyFilteredRows(slice, view),
                            () -> HashedRows.retainRows(slice, view, program.aggregation())));
        }
        limitRetainedBytes();
        return starts.length == 0 ? tableRows : Batch.EMPTY;
    }

    @Override
    public void accept(int port, Batch batch, Consumer<Batch> output) {
        RowSelection.forEachBlock(batch.rowCount(), selection -> acceptSelection(batch, selection));
    }

    @Override
    public void acceptSelection(Batch batch, RowSelection selection) {
        TimeBuckets.routeRows(
                batch.getLongs(program.node().timeColumn()), program.node().size(), selection, (start, rows) -> {
                    Window window = getOrCreateWindow(start);
                    if (window.isAggregated) {
                        aggregate.acceptPaneRows(start, batch, rows);
                    } else {
                        addShare(
                                window,
                                RetainedBatch.Share.wrapCopy(HashedRows.copyRows(batch, rows, program.aggregation())));
                    }
                });
        limitRetainedBytes();
    }

    @Override
    public void advance(long boundary, Consumer<Batch> output) {
        long startLimit = Timestamps.subtract(
                Timestamps.subtract(boundary, program.node().delay()),
                program.node().size());
        while (!windows.isEmpty() && windows.firstKey() < startLimit) {
            Map.Entry<Long, Window> entry = windows.pollFirstEntry();
            List<HashedRows> parts = listParts(entry.getValue());
            if (!parts.isEmpty()
                    && 2 * aggregateRows(entry.getKey(), parts, findCandidateKeys(parts)) > countRows(parts)) {
                backoffEnd = Timestamps.add(boundary, (long)
                        (BACKOFF_WINDOW_COUNT * (double) program.node().size()));
            }
        }
        retainedBytes = 0;
        windows.forEach(this::limitWindow);
        int cutoffColumn = program.aggregation().findCutoffColumn();
        aggregate.advance(
                boundary,
                states -> output.accept(
                        cutoffColumn < 0
                                ? states
                                : BatchChunks.filterRows(
                                        states,
                                        row -> !states.getColumn(cutoffColumn).isNull(row))));
    }

    @Override
    public Operator fork() {
        DeferredAggregateOperator copy = new DeferredAggregateOperator(program, aggregate.fork());
        windows.forEach((start, window) -> {
            Window windowCopy = new Window();
            windowCopy.shares.addAll(window.shares);
            windowCopy.isAggregated = window.isAggregated;
            copy.windows.put(start, windowCopy);
        });
        copy.limitBytes = limitBytes;
        copy.backoffEnd = backoffEnd;
        copy.retainedBytes = retainedBytes;
        return copy;
    }

    @Override
    public void writeState(WireWriter writer) {
        aggregateAllWindows();
        aggregate.writeState(writer);
        writer.writeList(windows.keySet(), WireWriter::writeLong);
    }

    @Override
    public void readState(WireReader reader) {
        aggregate.readState(reader);
        reader.readList(WireReader::readLong).forEach(start -> windows.put(start, new Window()));
        aggregateAllWindows();
    }

    @Override
    public long estimateStateBytes() {
        return retainedBytes + aggregate.estimateStateBytes();
    }

    @Override
    public void visitImmutableParts(ObjLongConsumer<Object> visitor) {
        windows.values()
                .forEach(window -> window.shares.forEach(share -> visitor.accept(share, share.estimateBytes())));
    }

    private List<HashedRows> copyFilteredRows(TableSlice slice, TableView view) {
        Batch input = view.projectRows(slice.batch());
        List<HashedRows> parts = new ArrayList<>();
        RowSelection.forEachBlock(
                input.rowCount(),
                (from, to, rows) -> slice.filterRows(rows, tableFilter.selectRows(slice.batch(), from, to, rows)),
                selection -> parts.add(HashedRows.copyRows(input, selection, program.aggregation())));
        return parts;
    }

    private void addShare(Window window, RetainedBatch.Share share) {
        window.shares.add(share);
        retainedBytes += share.estimateBytes();
    }

    private void limitRetainedBytes() {
        if (retainedBytes > program.maxRetainedBytes()) {
            aggregateAllWindows();
        }
    }

    /** Adds an open window to {@link #retainedBytes}, or aggregates it if that saves memory. */
    private void limitWindow(long start, Window window) {
        long windowBytes = 0;
        for (RetainedBatch.Share share : window.shares) {
            windowBytes += share.estimateBytes();
        }
        if (windowBytes > limitBytes) {
            KeyFilter keys = new KeyFilter(KeyFilter.HASH_COUNT, 1);
            long groupCount = listParts(window).stream()
                    .mapToLong(part -> keys.countKeys(part.keyHashes()))
                    .sum();
            if (windowBytes > groupCount * BYTES_PER_GROUP) {
                limitBytes = Math.max(MIN_LIMIT_BYTES, groupCount * BYTES_PER_GROUP);
                aggregateWindow(start, window);
                return;
            }
            limitBytes = windowBytes * 3 / 2;
        }
        retainedBytes += windowBytes;
    }

    private void aggregateAllWindows() {
        windows.forEach(this::aggregateWindow);
        retainedBytes = 0;
    }

    private void aggregateWindow(long start, Window window) {
        if (!window.isAggregated) {
            aggregateRows(start, listParts(window), new KeyFilter(1, 0));
            window.shares.clear();
            window.isAggregated = true;
        }
    }

    private KeyFilter findCandidateKeys(List<HashedRows> parts) {
        KeyFilter keys = new KeyFilter(SLOTS_PER_ROW * countRows(parts), program.minRowCount());
        for (HashedRows part : parts) {
            if (program.minRowCount() != GroupCondition.NO_ROW_COUNT) {
                keys.countKeys(part.keyHashes());
            }
            for (int index = 0; index < rowFilters.size(); index++) {
                for (RowSelection block : part.findRows(program.rowConditions().get(index), rowFilters.get(index))) {
                    int[] rows = block.rows().clone();
                    int count =
                            filterOwnRows(part, rows, rowFilters.get(index).filterRows(part.rows(), rows, rows.length));
                    for (int position = 0; position < count; position++) {
                        keys.addKey(part.keyHashes()[rows[position]]);
                    }
                }
            }
        }
        return keys;
    }

    /** Returns the number of aggregated rows. */
    private long aggregateRows(long start, List<HashedRows> parts, KeyFilter keys) {
        long[] rowCount = {0};
        for (HashedRows part : keys.isEmpty() ? List.<HashedRows>of() : parts) {
            RowSelection.forEachBlock(
                    part.rows().rowCount(),
                    (from, to, rows) -> filterOwnRows(part, rows, keys.selectRows(part.keyHashes(), from, to, rows)),
                    selection -> {
                        aggregate.addToPane(start, part.rows(), selection);
                        rowCount[0] += selection.count();
                    });
        }
        return rowCount[0];
    }

    /** Keeps those of {@code rows[0..count)} that satisfy the scan's filter, and returns their count. */
    private int filterOwnRows(HashedRows part, int[] rows, int count) {
        return part.tableRows() == null ? count : tableFilter.filterRows(part.tableRows(), rows, count);
    }

    private Window getOrCreateWindow(long start) {
        return windows.computeIfAbsent(start, _ -> {
            Window window = new Window();
            window.isAggregated = start < backoffEnd;
            return window;
        });
    }

    private static long countRows(List<HashedRows> parts) {
        long rowCount = 0;
        for (HashedRows part : parts) {
            rowCount += part.rows().rowCount();
        }
        return rowCount;
    }

    private static List<HashedRows> listParts(Window window) {
        List<HashedRows> parts = new ArrayList<>();
        window.shares.forEach(share -> parts.addAll(share.getParts()));
        return parts;
    }
}
