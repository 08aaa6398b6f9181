package org.australis.engine;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.operator.Operator;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.state.KeyTable;
import org.australis.engine.state.PendingRows;
import org.australis.engine.store.KeyedStore;
import org.australis.engine.store.StoreFiles;
import org.australis.engine.store.StoreLayout;
import org.jspecify.annotations.Nullable;

/** Executes {@link PlanNode.UpdateIndex}. An entry is a key, with the time of its last row. */
final class UpdateIndexOperator implements Operator {
    private final PlanNode.UpdateIndex node;
    private final KeyedStore store;
    private final PendingRows pendingKeys = new PendingRows(PendingRows.RESULT_TIME);

    UpdateIndexOperator(PlanNode.UpdateIndex node, @Nullable StoreFiles files) {
        this(
                node,
                new KeyedStore(
                        new StoreLayout(
                                KeyTable.listTypes(node.schema(), node.keys()),
                                listKeyColumns(node),
                                -1,
                                1,
                                node.stateTtl()),
                        StoreFiles.selectForLookback(files, node.stateTtl())));
    }

    private UpdateIndexOperator(PlanNode.UpdateIndex node, KeyedStore store) {
        this.node = node;
        this.store = store;
    }

    /** See {@link Pipeline#forkUpdateIndex}. */
    ToLongFunction<Batch> forkIndex() {
        KeyedStore snapshot = store.fork();
        return key -> {
            Batch entries = snapshot.readHistory(key, listKeyColumns(node), Timestamps.BEGINNING);
            return entries.isEmpty() ? Timestamps.BEGINNING : entries.times()[0];
        };
    }

    @Override
    public void accept(int port, Batch batch, Consumer<Batch> output) {
        pendingKeys.addRows(batch.selectColumns(node.keys()));
        output.accept(batch);
    }

    @Override
    public void advance(long boundary, Consumer<Batch> output) {
        Batch rows = pendingKeys.removeBefore(boundary);
        if (!rows.isEmpty()) {
            KeyTable keys = new KeyTable(KeyTable.listTypes(node.schema(), node.keys()), 0);
            int[] ids = keys.assignIds(rows.columns(), rows.rowCount());
            int[] lastRows = new int[keys.size()];
            for (int row = 0; row < ids.length; row++) {
                lastRows[ids[row]] = row;
            }
            store.append(rows.gather(lastRows, lastRows.length));
        }
        store.expireBefore(Timestamps.subtract(boundary, node.stateTtl()));
    }

    @Override
    public List<KeyedStore> listStores() {
        return List.of(store);
    }

    @Override
    public Operator fork() {
        return new UpdateIndexOperator(node, store.fork());
    }

    /** No key is pending at a boundary, so the store is the whole state. */
    @Override
    public void writeState(WireWriter writer) {}

    @Override
    public void readState(WireReader reader) {}

    @Override
    public long estimateStateBytes() {
        return pendingKeys.estimateBytes() + store.estimateHeapBytes();
    }

    private static List<Integer> listKeyColumns(PlanNode.UpdateIndex node) {
        return IntStream.range(0, node.keys().size()).boxed().toList();
    }
}
