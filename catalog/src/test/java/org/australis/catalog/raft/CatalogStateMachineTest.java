package org.australis.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.australis.catalog.ByteSlices;
import org.australis.catalog.CatalogKind;
import org.australis.catalog.Transaction;
import org.australis.catalog.TransactionPart;
import org.australis.core.wire.WireWriter;
import org.junit.jupiter.api.Test;

class CatalogStateMachineTest {
    private static final CatalogKind<String> NAMES = new CatalogKind<>("name", String.class);

    private final CatalogStateMachine machine = createMachine();

    @Test
    void partsInAnyOrderAndRepeatedSurviveASnapshot() {
        List<TransactionPart> parts = createParts(100, "x");
        machine.runOperation(1, parts.get(1));
        machine.runOperation(2, parts.get(0));
        machine.runOperation(3, parts.get(1));
        assertThat(machine.getState().getVersion()).isZero();

        CatalogStateMachine restored = createMachine();
        restored.installSnapshot(3, takeSnapshot(machine));
        restored.runOperation(4, parts.get(2));
        assertThat(restored.getState().find(NAMES, "x")).isEqualTo("x");
    }

    @Test
    void transactionWhosePartsHaveExpiredChangesNothing() {
        List<TransactionPart> abandonedParts = createParts(100, "x");
        machine.runOperation(1, abandonedParts.get(0));
        machine.runOperation(2000, createParts(200, "y").getFirst());
        machine.runOperation(2001, abandonedParts.get(1));
        machine.runOperation(2002, abandonedParts.get(2));
        assertThat(machine.findOutcome(abandonedParts.get(2).computeRequestId()))
                .isFalse();
        assertThat(machine.getState().getVersion()).isZero();
    }

    /** Voters take snapshots at different times, so one may start from a snapshot and another from the log. */
    @Test
    void snapshotAndLogOfFormat3LeadToTheSameState() {
        Transaction transaction = createTransaction("old");
        WireWriter entry = new WireWriter();
        entry.writeLong(7);
        transaction.write(entry);
        machine.runOperation(1, entry.toByteArray());

        WireWriter snapshot = new WireWriter();
        // From version 0 to 1 without deletes, and one entry.
        List.of(0, 1, 0, 1).forEach(snapshot::writeVarLong);
        transaction.puts().forEach((key, value) -> {
            snapshot.writeString(key);
            snapshot.writeVarLong(1);
            snapshot.writeBytes(value);
        });
        // No live keys, and one outcome.
        List.of(0, 1).forEach(snapshot::writeVarLong);
        snapshot.writeLong(7);
        snapshot.writeBoolean(true);
        CatalogStateMachine restored = createMachine();
        restored.installSnapshot(1, List.of(snapshot.toByteArray()));

        for (TransactionPart part : createParts(100, "new")) {
            machine.runOperation(2 + part.index(), part);
            restored.runOperation(2 + part.index(), part);
        }
        assertThat(restored.getState().list(NAMES)).containsExactly("new", "old");
        assertThat(takeSnapshot(restored).toArray())
                .isEqualTo(takeSnapshot(machine).toArray());
    }

    private static CatalogStateMachine createMachine() {
        return new CatalogStateMachine(() -> {}, _ -> {});
    }

    private static List<Object> takeSnapshot(CatalogStateMachine source) {
        List<Object> chunks = new ArrayList<>();
        source.takeSnapshot(0, chunks::add);
        return chunks;
    }

    private static Transaction createTransaction(String name) {
        Transaction transaction = Transaction.create();
        transaction.put(NAMES, name, name);
        return transaction;
    }

    /** Returns a transaction in three parts. */
    private static List<TransactionPart> createParts(long transactionId, String name) {
        WireWriter writer = new WireWriter();
        createTransaction(name).write(writer);
        List<TransactionPart> parts = new ArrayList<>();
        for (byte[] slice : ByteSlices.splitBytes(writer.toByteArray(), Math.ceilDiv(writer.size(), 3))) {
            parts.add(new TransactionPart(transactionId, parts.size(), 3, slice));
        }
        return parts;
    }
}
