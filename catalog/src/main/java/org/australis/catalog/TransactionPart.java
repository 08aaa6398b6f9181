package org.australis.catalog;

import java.util.Arrays;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/**
 * A slice of an encoded transaction, and one entry of the Raft log. The voters keep the earlier parts, and the last part
 * applies the whole transaction. {@code transactionId} is random.
 */
public record TransactionPart(long transactionId, int index, int partCount, byte[] bytes) {
    public static final int MAX_BYTES = 64 << 10;

    public static TransactionPart read(WireReader reader) {
        return new TransactionPart(reader.readLong(), reader.readVarInt(), reader.readVarInt(), reader.readBytes());
    }

    public static void write(WireWriter writer, TransactionPart part) {
        writer.writeLong(part.transactionId);
        writer.writeVarLong(part.index);
        writer.writeVarLong(part.partCount);
        writer.writeBytes(part.bytes);
    }

    /** Returns the identifier under which a repeated submission of this part takes effect once. */
    public long computeRequestId() {
        return transactionId + index;
    }

    public boolean isEmptyTransaction() {
        WireWriter writer = new WireWriter();
        Transaction.create().write(writer);
        return partCount == 1 && Arrays.equals(bytes, writer.toByteArray());
    }

    public boolean completesTransaction() {
        return index == partCount - 1;
    }
}
