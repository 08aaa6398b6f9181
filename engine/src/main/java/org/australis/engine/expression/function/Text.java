package org.australis.engine.expression.function;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.jspecify.annotations.Nullable;

/** A VARCHAR or BINARY value: a view of {@code data[from..to)}. The JIT compiler removes most allocations of it. */
public record Text(byte[] data, int from, int to) {

    public static Text encode(String value) {
        byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
        return new Text(bytes, 0, bytes.length);
    }

    public static Text read(Column.Bytes column, int row) {
        return new Text(column.data(), column.offsets()[row], column.offsets()[row + 1]);
    }

    /** Appends a value to the output of a projection. */
    public static void append(ColumnBuilder builder, Text value) {

        builder.appendBytes(value.data, value.from, value.length());
    }

    int length() {
        return to - from;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Text text && Arrays.equals(data, from, to, text.data, text.from, text.to);
    }

    @Override
    public int hashCode() {
        int hash = 1;
        for (int index = from; index < to; index++) {
            hash = 31 * hash + data[index];
        }
        return hash;
    }

    @Override
    public String toString() {
        return new String(data, from, length(), StandardCharsets.UTF_8);
    }
}
