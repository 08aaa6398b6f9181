package org.australis.catalog.raft;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import org.australis.catalog.ByteSlices;
import org.australis.catalog.Transaction;
import org.australis.catalog.TransactionPart;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The parts of transactions whose last part is not committed yet. This is replicated state, so the parts of an abandoned
 * transaction expire by log index and by count, and not by time.
 */
final class PendingTransactions {
    private static final int MAX_IDLE_ENTRY_COUNT = 1024;
    private static final int MAX_PART_COUNT = 2 * Transaction.MAX_BYTES / TransactionPart.MAX_BYTES;

    private record Pending(long lastLogIndex, List<TransactionPart> parts) {}

    /** In the order of {@code lastLogIndex}. */
    private final LinkedHashMap<Long, Pending> pendingById = new LinkedHashMap<>();

    static PendingTransactions read(WireReader reader) {
        PendingTransactions transactions = new PendingTransactions();
        for (int count = reader.readCount(MAX_PART_COUNT); count > 0; count--) {
            transactions.pendingById.put(
                    reader.readLong(),
                    new Pending(reader.readVarLong(), new ArrayList<>(reader.readList(TransactionPart::read))));
        }
        return transactions;
    }

    void write(WireWriter writer) {
        writer.writeVarLong(pendingById.size());
        pendingById.forEach((transactionId, pending) -> {
            writer.writeLong(transactionId);
            writer.writeVarLong(pending.lastLogIndex());
            writer.writeList(pending.parts(), TransactionPart::write);
        });
    }

    /** Returns the encoded transaction if {@code part} is its last and no other has expired, and otherwise null. */
    byte @Nullable [] addPart(long logIndex, TransactionPart part) {
        Pending earlier = pendingById.remove(part.transactionId());
        List<TransactionPart> parts = earlier == null ? new ArrayList<>() : earlier.parts();
        parts.add(part);
        if (!part.completesTransaction()) {
            pendingById.put(part.transactionId(), new Pending(logIndex, parts));
        }
        removeExpired(logIndex);
        if (!part.completesTransaction()) {
            return null;
        }
        List<byte[]> slices = parts.stream()
                .sorted(Comparator.comparingInt(TransactionPart::index))
                .map(TransactionPart::bytes)
                .toList();
        boolean isComplete = slices.size() == part.partCount()
                && parts.stream().mapToInt(TransactionPart::index).distinct().count() == part.partCount();
        return isComplete ? ByteSlices.joinSlices(slices) : null;
    }

    private void removeExpired(long logIndex) {
        pendingById.values().removeIf(pending -> logIndex - pending.lastLogIndex() > MAX_IDLE_ENTRY_COUNT);
        while (pendingById.values().stream()
                        .mapToInt(pending -> pending.parts().size())
                        .sum()
                > MAX_PART_COUNT) {
            pendingById.pollFirstEntry();
        }
    }
}
