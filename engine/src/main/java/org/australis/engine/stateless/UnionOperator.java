package org.australis.engine.stateless;

import java.util.function.Consumer;
import org.australis.core.batch.Batch;

/** Forwards the batches of all its ports. */
public final class UnionOperator implements StatelessOperator {
    @Override
    public void accept(int port, Batch batch, Consumer<Batch> output) {
        output.accept(batch);
    }
}
