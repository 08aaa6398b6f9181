package org.australis.engine.stateless;

import java.util.function.Consumer;
import org.australis.core.batch.Batch;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.operator.Operator;

/** An operator whose output for a row depends on that row alone. */
public interface StatelessOperator extends Operator {
    @Override
    default void advance(long boundary, Consumer<Batch> output) {}

    @Override
    default Operator fork() {
        return this;
    }

    @Override
    default void writeState(WireWriter writer) {}

    @Override
    default void readState(WireReader reader) {}

    @Override
    default long estimateStateBytes() {
        return 0;
    }
}
