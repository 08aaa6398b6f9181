package org.australis.engine.aggregate;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.PhysicalType;
import org.australis.engine.plan.SortKey;
import org.australis.engine.state.OrderedBits;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a row's ORDER BY terms and value as one byte string, whose unsigned order is that of the rows. Each field is a
 * marker and, unless it is NULL, 8 big-endian bytes or an escaped string. The last 4 bytes are the offset of the value.
 */
final class SortedValueCodec {
    private static final byte FIRST_NULL_MARKER = 0;
    private static final byte VALUE_MARKER = 1;
    private static final byte LAST_NULL_MARKER = 2;

    /** Follows each zero byte of a string. Two zero bytes end the string. */
    private static final byte ESCAPE = 1;

    private final SortKey[] order;
    private ByteBuffer buffer = ByteBuffer.allocate(0);

    SortedValueCodec(List<SortKey> order) {
        this.order = order.toArray(SortKey[]::new);
    }

    /** Returns the encoded row, or null if the row is ignored because its first term is NULL. */
    byte @Nullable [] encodeRow(Batch batch, int row, int argument) {
        if (batch.getColumn(order[0].column()).isNull(row)) {
            return null;
        }
        buffer.clear();
        for (SortKey key : order) {
            Column column = batch.getColumn(key.column());
            if (column.isNull(row)) {
                reserveBytes(1).put(key.nullsFirst() ? FIRST_NULL_MARKER : LAST_NULL_MARKER);
            } else {
                appendField(column, row, key.descending() ? -1 : 0, 0.0);
            }
        }
        int valueOffset = buffer.position();
        if (batch.getColumn(argument).isNull(row)) {
            reserveBytes(1).put(FIRST_NULL_MARKER);
        } else {
            appendField(batch.getColumn(argument), row, 0, -0.0);
        }
        reserveBytes(Integer.BYTES).putInt(valueOffset);
        return Arrays.copyOf(buffer.array(), buffer.position());
    }

    /** Appends the value of an encoded row. */
    static void decodeValue(byte[] encoded, PhysicalType type, ColumnBuilder result) {
        ByteBuffer input = ByteBuffer.wrap(encoded);
        if (input.position(input.getInt(encoded.length - Integer.BYTES)).get() != VALUE_MARKER) {
            result.appendNull();
            return;
        }
        switch (type) {
            case INT -> result.appendInt((int) input.getLong());
            case LONG -> result.appendLong(input.getLong() ^ Long.MIN_VALUE);
            case DOUBLE -> result.appendDouble(OrderedBits.decodeDouble(input.getLong() ^ Long.MIN_VALUE));
            case BYTES -> {
                ByteBuffer bytes = ByteBuffer.allocate(input.remaining());
                for (byte next = input.get(); next != 0 || input.get() == ESCAPE; next = input.get()) {
                    bytes.put(next);
                }
                result.appendBytes(bytes.array(), 0, bytes.position());
            }
        }
    }

    /** An {@code inversion} of -1 reverses the order. A {@code zero} of 0.0 turns -0.0 into 0.0; -0.0 keeps the sign. */
    private void appendField(Column column, int row, int inversion, double zero) {
        reserveBytes(1).put(VALUE_MARKER);
        if (column instanceof Column.Doubles doubles) {
            appendNumber(OrderedBits.encodeDouble(doubles.values()[row] + zero) ^ inversion);
        } else if (column instanceof Column.Longs longs) {
            appendNumber(longs.values()[row] ^ inversion);
        } else if (column instanceof Column.Ints ints) {
            appendNumber(ints.values()[row] ^ inversion);
        } else if (column instanceof Column.Bytes bytes) {
            for (int index = bytes.offsets()[row]; index < bytes.offsets()[row + 1]; index++) {
                reserveBytes(1).put((byte) (bytes.data()[index] ^ inversion));
                if (bytes.data()[index] == 0) {
                    reserveBytes(1).put((byte) (ESCAPE ^ inversion));
                }
            }
            reserveBytes(Short.BYTES).putShort((short) inversion);
        }
    }

    private void appendNumber(long value) {
        reserveBytes(Long.BYTES).putLong(value ^ Long.MIN_VALUE);
    }

    /** Returns the buffer, with room for {@code byteCount} more bytes. */
    private ByteBuffer reserveBytes(int byteCount) {
        if (buffer.remaining() < byteCount) {
            buffer = ByteBuffer.allocate(2 * (buffer.position() + byteCount)).put(buffer.flip());
        }
        return buffer;
    }
}
