package org.australis.engine.stateless;

import java.util.function.Consumer;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.state.BatchChunks;

/** Executes {@link PlanNode.StartFilter}. */
public record StartFilterOperator(long queryStart) implements StatelessOperator {
    @Override
    public void accept(int port, Batch batch, Consumer<Batch> output) {
        Batch rows = batch.slice(queryStart, Timestamps.END);
        if (!rows.isEmpty()) {
            output.accept(BatchChunks.appendTimeColumn(rows));
        }
    }
}
