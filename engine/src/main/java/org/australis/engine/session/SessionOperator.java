package org.australis.engine.session;

import org.australis.core.batch.Batch;
import java.util.function.Consumer;
import org.australis.engine.operator.Operator;
import org.australis.engine.plan.PlanNode;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
/** Executes {@link PlanNode.SessionAssign}. */
@SuppressWarnings("DoNotCallSuggester")
public final class SessionOperator implements Operator {
    public SessionOperator(PlanNode.SessionAssign node, long queryStart) {}

    @Override
    public void accept(int port, Batch batch, Consumer<Batch> output) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void advance(long boundary, Consumer<Batch> output) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Operator fork() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void writeState(WireWriter writer) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void readState(WireReader reader) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long estimateStateBytes() {
        throw new UnsupportedOperationException();
    }
}
