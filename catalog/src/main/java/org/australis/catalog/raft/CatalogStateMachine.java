package org.australis.catalog.raft;

import io.microraft.statemachine.StateMachine;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.australis.catalog.ByteSlices;
import org.australis.catalog.CatalogDelta;
import org.australis.catalog.CatalogState;
import org.australis.catalog.Transaction;
import org.australis.catalog.TransactionPart;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** Applies transactions in log order. It remembers recent outcomes, so that a repeated request takes effect once. */
final class CatalogStateMachine implements StateMachine {
    static final byte[] EMPTY_OPERATION = new byte[0];

    private static final int MAX_OUTCOME_COUNT = 4096;

    /** The first byte of a snapshot. In format 3, that is the first version of its delta, which is 0. */
    private static final int SNAPSHOT_FORMAT_VERSION = CatalogDelta.FORMAT_VERSION;

    private final Runnable changeListener;
    private final LongConsumer snapshotListener;
    private final LinkedHashMap<Long, Boolean> outcomesByRequestId = new LinkedHashMap<>();
    private PendingTransactions pendingTransactions = new PendingTransactions();
    private CatalogState state = CatalogState.EMPTY;
    /** The version at the last point where a term may have begun. */
    private long termStartVersion;

    /** {@code changeListener} runs after each operation and installed snapshot, and {@code snapshotListener} before one is taken. */
    CatalogStateMachine(Runnable changeListener, LongConsumer snapshotListener) {
        this.snapshotListener = snapshotListener;
        this.changeListener = changeListener;
    }

    CatalogState getState() {
        return state;
    }

    /** Returns whether a request has applied its transaction, or null if the request is not in the log yet. */
    @Nullable
    Boolean findOutcome(long requestId) {
        return outcomesByRequestId.get(requestId);
    }

    @Override
    public Object runOperation(long commitIndex, Object operation) {
        if (operation instanceof TransactionPart part) {
            applyOnce(part.computeRequestId(), () -> {
                byte[] transaction = pendingTransactions.addPart(commitIndex, part);
                return transaction == null ? null : state.commit(transaction, state.getVersion() == termStartVersion);
            });
        } else if (operation instanceof byte[] bytes && bytes.length > 0) {
            // An entry from format 3 adds no hash, so the chain starts at the same version on every voter.
            WireReader reader = new WireReader(bytes);
            applyOnce(reader.readLong(), () -> state.apply(Transaction.read(reader)));
        } else {
            termStartVersion = state.getVersion();
        }
        changeListener.run();
        return commitIndex;
    }

    @Override
    public void takeSnapshot(long commitIndex, Consumer<Object> chunkConsumer) {
        snapshotListener.accept(commitIndex);
        SnapshotChunks.splitBytes(encodeSnapshot()).forEach(chunkConsumer);
    }

    /** Returns a snapshot of {@code state} that has no pending transactions and no outcomes. */
    static byte[] encodeSnapshot(CatalogState state) {
        CatalogStateMachine stateMachine = new CatalogStateMachine(() -> {}, _ -> {});
        stateMachine.state = state;
        return stateMachine.encodeSnapshot();
    }

    private byte[] encodeSnapshot() {
        WireWriter writer = new WireWriter();
        writer.writeByte(SNAPSHOT_FORMAT_VERSION);
        state.createDelta(0).write(writer);
        writer.writeVarLong(termStartVersion);
        pendingTransactions.write(writer);
        writer.writeList(outcomesByRequestId.entrySet(), (entryWriter, outcome) -> {
            entryWriter.writeLong(outcome.getKey());
            entryWriter.writeBoolean(outcome.getValue());
        });
        return writer.toByteArray();
    }

    @Override
    public void installSnapshot(long commitIndex, List<Object> chunks) {
        byte[] snapshot =
                ByteSlices.joinSlices(chunks.stream().map(byte[].class::cast).toList());
        boolean hasFormatByte = snapshot[0] != 0;
        int offset = hasFormatByte ? 1 : 0;
        WireReader reader = new WireReader(snapshot, offset, snapshot.length - offset);
        state = CatalogState.EMPTY.applyDelta(CatalogDelta.read(reader, snapshot[0]));
        termStartVersion = snapshot[0] == SNAPSHOT_FORMAT_VERSION ? reader.readVarLong() : 0;
        pendingTransactions = hasFormatByte ? PendingTransactions.read(reader) : new PendingTransactions();
        outcomesByRequestId.clear();
        reader.readList(entryReader -> Map.entry(entryReader.readLong(), entryReader.readBoolean()))
                .forEach(outcome -> outcomesByRequestId.put(outcome.getKey(), outcome.getValue()));
        changeListener.run();
    }

    @Override
    public Object getNewTermOperation() {
        return EMPTY_OPERATION;
    }

    /** {@code change} returns the next state, or null if it does not apply a transaction. */
    private void applyOnce(long requestId, Supplier<@Nullable CatalogState> change) {
        if (outcomesByRequestId.containsKey(requestId)) {
            return;
        }
        CatalogState nextState = change.get();
        if (nextState != null) {
            state = nextState;
        }
        outcomesByRequestId.put(requestId, nextState != null);
        if (outcomesByRequestId.size() > MAX_OUTCOME_COUNT) {
            outcomesByRequestId.pollFirstEntry();
        }
    }
}
