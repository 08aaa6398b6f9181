package org.australis.engine.rank;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.australis.core.batch.Batch;
import org.australis.core.schema.PhysicalType;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.operator.Operator;
import org.australis.engine.operator.TableReader;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.state.BatchChunks;
import org.australis.engine.state.KeyTable;
import org.australis.engine.state.TimeBuckets;
import org.jspecify.annotations.Nullable;

/** Executes {@link PlanNode.TopN}, with one table for each value of the time column. */
public final class TopNOperator implements Operator, TableReader {
    private final @Nullable TopNPruner pruner;
    private final PlanNode.TopN node;
    private final TimeBuckets<TopNTable> tables;

    public TopNOperator(PlanNode.TopN node) {
        this(node, null);
    }

    /** {@code pruner} is null unless the operator is the last of a scan. */
    public TopNOperator(PlanNode.TopN node, @Nullable TopNPruner pruner) {
        this.pruner = pruner;
        this.node = node;
        RankOrder order = new RankOrder(node.order());
        List<PhysicalType> keyTypes = KeyTable.listTypes(node.input().schema(), node.keys());
        Schema schema = node.input().schema();
        tables = new TimeBuckets<>(node.time().index(), 1, () -> new TopNTable(node, schema, order, keyTypes));
    }

    @Override
    public Batch takeRows(Batch tableRows) {
        return pruner == null ? tableRows : pruner.selectCandidates(tableRows, tables);
    }

    @Override
    public void accept(int port, Batch batch, Consumer<Batch> output) {
        if (node.limit() > 0) {
            tables.addRows(batch);
        }
    }

    @Override
    public void advance(long boundary, Consumer<Batch> output) {
        long maxOffset = node.time().maxOffset();
        List<Batch> results = new ArrayList<>();
        tables.removeBefore(
                Timestamps.subtract(boundary, maxOffset),
                (time, table) -> results.add(table.buildResults(time + maxOffset)));
        BatchChunks.emitChunks(Batch.concatenate(results), output);
    }

    @Override
    public Operator fork() {
        TopNOperator copy = new TopNOperator(node, pruner);
        copy.tables.copyFrom(tables);
        return copy;
    }

    @Override
    public void writeState(WireWriter writer) {
        tables.writeState(writer);
    }

    @Override
    public void readState(WireReader reader) {
        tables.readState(reader);
    }

    @Override
    public long estimateStateBytes() {
        return tables.estimateBytes();
    }
}
