package org.australis.cluster.catalog.raft;

import io.microraft.statemachine.StateMachine;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.australis.cluster.catalog.CatalogDelta;
import org.australis.cluster.catalog.CatalogState;
import org.australis.cluster.catalog.Transaction;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** Applies transactions in log order. It remembers recent outcomes, so that a repeated request takes effect once. */
final class CatalogStateMachine implements StateMachine {
    static final byte[] EMPTY_OPERATION = new byte[0];

    private static final int MAX_OUTCOME_COUNT = 4096;

    private final Runnable changeListener;
    private final LinkedHashMap<Long, Boolean> outcomesByRequestId = new LinkedHashMap<>();
    private CatalogState state = CatalogState.EMPTY;

    /** {@code changeListener} runs after each operation and snapshot. */
    CatalogStateMachine(Runnable changeListener) {
        this.changeListener = changeListener;
    }

    static byte[] encodeOperation(long requestId, byte[] transaction) {
        WireWriter writer = new WireWriter();
        writer.writeLong(requestId);
        writer.writeRaw(transaction, 0, transaction.length);
        return writer.toByteArray();
    }

    CatalogState getState() {
        return state;
    }

    /** Returns whether a request's conditions held, or null if it has not been applied. */
    @Nullable
    Boolean findOutcome(long requestId) {
        return outcomesByRequestId.get(requestId);
    }

    @Override
    public Object runOperation(long commitIndex, Object operation) {
        WireReader reader = new WireReader((byte[]) operation);
        if (reader.remaining() > 0) {
            applyTransaction(reader.readLong(), Transaction.read(reader));
        }
        changeListener.run();
        return commitIndex;
    }

    @Override
    public void takeSnapshot(long commitIndex, Consumer<Object> chunkConsumer) {
        WireWriter writer = new WireWriter();
        state.createDelta(0).write(writer);
        writer.writeList(outcomesByRequestId.entrySet(), (entryWriter, outcome) -> {
            entryWriter.writeLong(outcome.getKey());
            entryWriter.writeBoolean(outcome.getValue());
        });
        chunkConsumer.accept(writer.toByteArray());
    }

    @Override
    public void installSnapshot(long commitIndex, List<Object> chunks) {
        WireReader reader = new WireReader((byte[]) chunks.getFirst());
        state = CatalogState.EMPTY.applyDelta(CatalogDelta.read(reader));
        outcomesByRequestId.clear();
        reader.readList(entryReader -> Map.entry(entryReader.readLong(), entryReader.readBoolean()))
                .forEach(outcome -> outcomesByRequestId.put(outcome.getKey(), outcome.getValue()));
        changeListener.run();
    }

    @Override
    public Object getNewTermOperation() {
        return EMPTY_OPERATION;
    }

    private void applyTransaction(long requestId, Transaction transaction) {
        if (outcomesByRequestId.containsKey(requestId)) {
            return;
        }
        CatalogState nextState = state.apply(transaction);
        if (nextState != null) {
            state = nextState;
        }
        outcomesByRequestId.put(requestId, nextState != null);
        if (outcomesByRequestId.size() > MAX_OUTCOME_COUNT) {
            outcomesByRequestId.pollFirstEntry();
        }
    }
}
