package org.australis.engine.aggregate;

import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.operator.Operator;
import org.australis.engine.operator.SelectionReader;
import org.australis.engine.operator.TableReader;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.PlanNode.WindowAggregate.Phase;
import org.australis.engine.state.BatchChunks;
import org.australis.engine.state.RowSelection;
import org.australis.engine.state.TimeBuckets;
import org.jspecify.annotations.Nullable;

/**
 * Executes {@link PlanNode.WindowAggregate}. Each row is added to one pane. A complete pane is emitted as it is for a
 * tumbling window or the PARTIAL phase, and is sealed into a {@link PaneTree} for any other window.
 */
public final class WindowAggregateOperator implements Operator, SelectionReader, TableReader {
    private final PlanNode.WindowAggregate node;
    private final Aggregation aggregation;
    private final long paneWidth;
    private final long quotaBytes;
    private final TimeBuckets<AggregationTable> openPanes;
    private final PaneTree sealedPanes;
    private final @Nullable SharedAggregation sharedAggregation;
    /** No window that starts before this time remains to be emitted. For a cumulative one, its last pane counts. */
    private long minWindowStart;
    /** The group count of the last complete pane, which sizes the next one. */
    private int expectedGroupCount;

    /** The pane that was created last, or null if any pane has completed since. */
    private @Nullable AggregationTable newestPane;

    /**
     * The only input batch of the current step, if its states may be sealed without merging. It is null at a boundary, and counts as
     * the step's input, not as state.
     */
    private @Nullable Batch unmergedStates;

    private long errorCount;

    public WindowAggregateOperator(PlanNode.WindowAggregate node, long queryStart) {
        this(node, queryStart, Long.MAX_VALUE, null);
    }

    /**
     * @param quotaBytes the limit for the state, and for the groups of a window that is merged from several panes
     * @param sharedAggregation null unless the operator is the last of a scan
     */
    public WindowAggregateOperator(
            PlanNode.WindowAggregate node,
            long queryStart,
            long quotaBytes,
            @Nullable SharedAggregation sharedAggregation) {
        this(
                node,
                quotaBytes,
                sharedAggregation,
                Aggregation.create(node.input().schema(), node.keys(), node.calls(), node.phase() == Phase.FINAL),
                findFirstWindowStart(node, queryStart));
    }

    private WindowAggregateOperator(
            PlanNode.WindowAggregate node,
            long quotaBytes,
            @Nullable SharedAggregation sharedAggregation,
            Aggregation aggregation,
            long minWindowStart) {
        this.sharedAggregation = sharedAggregation;
        this.node = node;
        this.quotaBytes = quotaBytes;
        this.aggregation = aggregation;
        this.minWindowStart = minWindowStart;
        paneWidth = Timestamps.computeGcd(node.slide(), node.size());
        openPanes = new TimeBuckets<>(node.timeColumn(), paneWidth, this::createPane);
        sealedPanes = new PaneTree(aggregation, paneWidth, node.size(), quotaBytes);
    }

    @Override
    public void accept(int port, Batch batch, Consumer<Batch> output) {
        if (canSealInput(node) && PaneSealer.isSealed(batch)) {
            PaneSealer.readPanes(batch, sealedPanes::addSealedPane);
            return;
        }
        mergeInputStates();
        if (canSealInput(node) && openPanes.estimateBytes() == 0) {
            unmergedStates = batch;
        } else {
            RowSelection.forEachBlock(batch.rowCount(), selection -> acceptSelection(batch, selection));
        }
    }

    /** A port supplies the states of a PARTIAL aggregate, whose keys are distinct. A projection in between may have dropped a key. */
    static boolean canSealInput(PlanNode.WindowAggregate node) {
        return node.phase() == Phase.FINAL && node.slide() != node.size() && node.input() instanceof PlanNode.Input;
    }

    private void mergeInputStates() {
        if (unmergedStates != null) {
            openPanes.addRows(unmergedStates);
            unmergedStates = null;
        }
    }

    @Override
    public Batch takeRows(Batch tableRows) {
        SharedAggregation.Reduction reduction =
                sharedAggregation == null ? null : sharedAggregation.findReduction(tableRows);
        if (reduction == null) {
            return tableRows;
        }
        for (Batch states : reduction.statesByPane()) {
            openPanes.updateBucket(states.getLongs(0)[0], pane -> pane.importState(states));
        }
        return reduction.otherRows();
    }

    /** Like {@link #addToPane}, but throws LIMIT_EXCEEDED instead of doubling the pane beyond the quota. */
    void acceptPaneRows(long start, Batch batch, RowSelection selection) {
        // During the update, the state's size omits that pane.
        openPanes.updateBucket(start, pane -> pane.addRows(batch, selection, quotaBytes - estimateStateBytes()));
    }

    /** Adds rows to the pane at {@code start}, without reading their time column. */
    void addToPane(long start, Batch batch, RowSelection selection) {
        openPanes.updateBucket(start, pane -> pane.addRows(batch, selection));
    }

    @Override
    public void acceptSelection(Batch batch, RowSelection selection) {
        TimeBuckets.routeRows(
                batch.getLongs(node.timeColumn()),
                paneWidth,
                selection,
                (start, rows) -> acceptPaneRows(start, batch, rows));
    }

    @Override
    public void advance(long boundary, Consumer<Batch> output) {

        long endLimit = Timestamps.subtract(boundary, node.delay());
        long paneStartLimit = Timestamps.subtract(endLimit, paneWidth);
        if (unmergedStates != null && sealedPanes.tryAddPanes(unmergedStates, paneStartLimit)) {
            unmergedStates = null;
        }
        mergeInputStates();
        openPanes.removeBefore(paneStartLimit, (start, pane) -> completePane(start, pane, output));
        if (node.cumulative()) {
            emitCumulativeWindows(endLimit, output);
        } else {
            emitHoppingWindows(Timestamps.subtract(endLimit, node.size()), output);
        }
    }

    @Override
    public WindowAggregateOperator fork() {
        WindowAggregateOperator copy =
                new WindowAggregateOperator(node, quotaBytes, sharedAggregation, aggregation, minWindowStart);
        copy.expectedGroupCount = expectedGroupCount;
        copy.openPanes.copyFrom(openPanes);
        copy.sealedPanes.copyFrom(sealedPanes);
        copy.errorCount = errorCount;
        return copy;
    }

    @Override
    public void writeState(WireWriter writer) {
        writer.writeLong(minWindowStart);
        writer.writeVarLong(errorCount);
        openPanes.writeState(writer);
        sealedPanes.writeState(writer);
    }

    @Override
    public void readState(WireReader reader) {
        minWindowStart = reader.readLong();
        errorCount = reader.readVarLong();
        openPanes.readState(reader);
        sealedPanes.readState(reader);
    }

    @Override
    public long estimateStateBytes() {
        return openPanes.estimateBytes() + sealedPanes.estimateBytes();
    }

    @Override
    public long estimateTemporaryBytes() {
        return sealedPanes.estimateWindowBytes();
    }

    @Override
    public void visitImmutableParts(ObjLongConsumer<Object> visitor) {
        sealedPanes.visitImmutableParts(visitor);
    }

    @Override
    public long getErrorCount() {
        return errorCount;
    }

    /**
     * Each pane sizes only its successor, so that a backlog of many small panes does not multiply a large size. Beside large panes, a new
     * one starts small, since the first row would otherwise double the state.
     */
    private AggregationTable createPane() {
        int groupCount = Math.max(expectedGroupCount, newestPane == null ? 0 : newestPane.getGroupCount());
        expectedGroupCount = 0;
        newestPane = new AggregationTable(aggregation, openPanes.estimateBytes() > quotaBytes / 4 ? 0 : groupCount);
        return newestPane;
    }

    private void completePane(long start, AggregationTable pane, Consumer<Batch> output) {
        newestPane = null;
        if (node.phase() == Phase.PARTIAL) {

            // This is the output of the scan, which would concatenate any chunks again.
            output.accept(pane.buildStates(start, start + paneWidth + node.delay()));
        } else if (node.slide() != node.size()) {
            sealedPanes.addPane(start, pane);
        } else if (start >= minWindowStart) {
            emitWindow(start, start + node.size(), pane, output);
        }
        expectedGroupCount = pane.getGroupCount();
    }

    /** Emits the non-empty windows that start before {@code startLimit}. It skips from one pane to the next. */
    private void emitHoppingWindows(long startLimit, Consumer<Batch> output) {
        while (true) {
            sealedPanes.removeBefore(minWindowStart);
            long pane = sealedPanes.findPaneStart(minWindowStart);
            if (pane == Timestamps.END) {
                return;
            }
            long earliestStart = Math.max(minWindowStart, pane + paneWidth - node.size());
            long start = Math.ceilDiv(earliestStart, node.slide()) * node.slide();
            if (start > pane) {
                // The pane is in no window: it precedes the query's first one, or the slide exceeds the size.
                minWindowStart = start;
            } else if (start < startLimit) {
                long lastStart = sealedPanes.mergeWindows(
                        start,
                        node.slide(),
                        startLimit,
                        (window, windowStart) -> emitWindow(windowStart, windowStart + node.size(), window, output));
                minWindowStart = lastStart + node.slide();
            } else {
                return;
            }
        }
    }

    /** Emits the non-empty cumulative windows that end before {@code endLimit}. */
    private void emitCumulativeWindows(long endLimit, Consumer<Batch> output) {
        while (true) {
            sealedPanes.removeBefore(Timestamps.subtract(minWindowStart, Math.floorMod(minWindowStart, node.size())));
            long lastPane = Math.max(minWindowStart, sealedPanes.findPaneStart(Timestamps.BEGINNING));
            long end = Timestamps.add(lastPane, paneWidth);
            if (end >= endLimit) {
                return;
            }
            long start = lastPane - Math.floorMod(lastPane, node.size());
            emitWindow(start, end, sealedPanes.mergeWindow(start, end), output);
            minWindowStart = end;
        }
    }

    private static long findFirstWindowStart(PlanNode.WindowAggregate node, long queryStart) {
        if (!node.omitsEarlyWindows()) {
            return Timestamps.BEGINNING;
        }
        return node.cumulative() ? Timestamps.add(queryStart, Math.floorMod(-queryStart, node.size())) : queryStart;
    }

    private void emitWindow(long start, long end, AggregationTable window, Consumer<Batch> output) {
        AggregationTable table = window.excludeOmissibleText();
        BatchChunks.emitChunks(table.buildResults(end + node.delay(), start, end), output);
        errorCount += table.getErrorCount();
    }
}
