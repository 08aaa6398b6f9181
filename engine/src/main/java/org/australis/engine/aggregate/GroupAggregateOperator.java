package org.australis.engine.aggregate;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.operator.Operator;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.TimeColumn;
import org.australis.engine.state.BatchChunks;
import org.australis.engine.state.RowSelection;
import org.australis.engine.state.TimeBuckets;

/** Executes {@link PlanNode.GroupAggregate}, with one table for each value of the time column. */
public final class GroupAggregateOperator implements Operator {
    private final TimeColumn time;
    private final Aggregation aggregation;
    private final long quotaBytes;
    private final TimeBuckets<AggregationTable> tables;
    private long errorCount;

    /** The state does not double beyond {@code quotaBytes}; {@link #accept} throws LIMIT_EXCEEDED instead. */
    public GroupAggregateOperator(PlanNode.GroupAggregate node, long quotaBytes) {
        this(node.time(), Aggregation.create(node.input().schema(), node.keys(), node.calls(), false), quotaBytes);
    }

    private GroupAggregateOperator(TimeColumn time, Aggregation aggregation, long quotaBytes) {
        this.quotaBytes = quotaBytes;
        this.time = time;
        this.aggregation = aggregation;
        tables = new TimeBuckets<>(time.index(), 1, () -> new AggregationTable(aggregation, 0));
    }

    @Override
    public void accept(int port, Batch batch, Consumer<Batch> output) {
        RowSelection.forEachBlock(
                batch.rowCount(),
                selection -> TimeBuckets.routeRows(
                        batch.getLongs(time.index()), 1, selection, (value, rows) -> addToTable(value, batch, rows)));
    }

    private void addToTable(long value, Batch batch, RowSelection selection) {
        // During the update, the state's size omits that table.
        tables.updateBucket(value, table -> table.addRows(batch, selection, quotaBytes - tables.estimateBytes()));
    }

    @Override
    public void advance(long boundary, Consumer<Batch> output) {
        List<Batch> results = new ArrayList<>();
        tables.removeBefore(Timestamps.subtract(boundary, time.maxOffset()), (value, table) -> {
            results.add(table.buildResults(value + time.maxOffset()));
            errorCount += table.getErrorCount();
        });
        BatchChunks.emitChunks(Batch.concatenate(results), output);
    }

    @Override
    public Operator fork() {
        GroupAggregateOperator copy = new GroupAggregateOperator(time, aggregation, quotaBytes);
        copy.tables.copyFrom(tables);
        copy.errorCount = errorCount;
        return copy;
    }

    @Override
    public void writeState(WireWriter writer) {
        writer.writeVarLong(errorCount);
        tables.writeState(writer);
    }

    @Override
    public void readState(WireReader reader) {
        errorCount = reader.readVarLong();
        tables.readState(reader);
    }

    @Override
    public long estimateStateBytes() {
        return tables.estimateBytes();
    }

    @Override
    public long getErrorCount() {
        return errorCount;
    }
}
