package org.australis.engine.state;

import java.util.Objects;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.PhysicalType;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the values of one key column as 64-bit words that are equal exactly if the values are equal as grouping keys:
 * NULL equals NULL, 0.0 equals -0.0, and NaN equals NaN.
 */
final class KeyCodec {
    /** Not an int, a dictionary id or a canonical double: these are the bits of -0.0. */
    private static final long NULL_WORD = Long.MIN_VALUE;

    private final PhysicalType type;
    private final int offset;
    private @Nullable BytesDictionary dictionary;
    private boolean hasNulls;

    /** Creates a codec for the words that start at {@code offset} within each key. */
    KeyCodec(PhysicalType type, int offset, int capacity) {
        this.type = type;
        this.offset = offset;
        this.dictionary = type == PhysicalType.BYTES ? new BytesDictionary(capacity) : null;
    }

    void copyFrom(KeyCodec source) {
        hasNulls = source.hasNulls;
        dictionary = source.dictionary == null ? null : source.dictionary.createFork();
    }

    boolean hasNulls() {
        return hasNulls;
    }

    /** A long needs a second word, because every bit pattern is a value. The last word marks NULL. */
    int getWordCount() {
        return type == PhysicalType.LONG ? 2 : 1;
    }

    /** Writes this column's words of the keys of {@code rows[from..to)}, which have {@code width} words each. */
    void encodeColumn(Column column, int[] rows, int from, int to, long[] words, int width) {
        if (column instanceof Column.Ints ints) {
            int[] values = ints.values();
            for (int index = from, position = offset; index < to; index++, position += width) {
                words[position] = values[rows[index]];
            }
        } else if (column instanceof Column.Longs longs) {
            long[] values = longs.values();
            for (int index = from, position = offset; index < to; index++, position += width) {
                words[position] = values[rows[index]];
                words[position + 1] = 0;
            }
        } else if (column instanceof Column.Doubles doubles) {
            double[] values = doubles.values();
            for (int index = from, position = offset; index < to; index++, position += width) {
                words[position] = Double.doubleToLongBits(values[rows[index]] + 0.0);
            }
        } else if (column instanceof Column.Bytes bytes) {
            Objects.requireNonNull(dictionary).assignIds(bytes, rows, from, to, words, offset, width);
        }
        boolean[] nulls = column.nulls();
        for (int index = from, position = offset; nulls != null && index < to; index++, position += width) {
            if (nulls[rows[index]]) {
                hasNulls = true;
                words[position] = 0;
                words[position + getWordCount() - 1] = NULL_WORD;
            }
        }
    }

    Column decodeColumn(long[] words, int width, int keyCount) {
        if (type == PhysicalType.INT && !hasNulls) {
            int[] values = new int[keyCount];
            for (int key = 0; key < keyCount; key++) {
                values[key] = (int) words[key * width + offset];
            }
            return new Column.Ints(values, null);
        }
        if (type == PhysicalType.LONG && !hasNulls) {
            long[] values = new long[keyCount];
            for (int key = 0; key < keyCount; key++) {
                values[key] = words[key * width + offset];
            }
            return new Column.Longs(values, null);
        }
        ColumnBuilder builder = new ColumnBuilder(type, keyCount);
        if (dictionary != null) {
            builder.reserveData(dictionary.getDataBytes());
        }
        int nullOffset = offset + getWordCount() - 1;
        for (int key = 0; key < keyCount; key++) {
            long word = words[key * width + offset];
            if (words[key * width + nullOffset] == NULL_WORD) {
                builder.appendNull();
            } else if (dictionary != null) {
                dictionary.appendValue((int) word, builder);
            } else if (type == PhysicalType.INT) {
                builder.appendInt((int) word);
            } else if (type == PhysicalType.LONG) {
                builder.appendLong(word);
            } else {
                builder.appendDouble(Double.longBitsToDouble(word));
            }
        }
        return builder.build();
    }

    /** As {@link #decodeColumn}, but a BYTES column shares the arrays of the dictionary. */
    KeyTable.ColumnView createView(long[] words, int width, int keyCount) {
        int[] rows = new int[keyCount];
        for (int key = 0; key < keyCount; key++) {
            long lastWord = words[key * width + offset + getWordCount() - 1];
            if (lastWord == NULL_WORD) {
                rows[key] = -1;
            } else {
                rows[key] = dictionary == null ? key : (int) lastWord;
            }
        }
        return new KeyTable.ColumnView(
                dictionary == null ? decodeColumn(words, width, keyCount) : dictionary.getValues(), rows);
    }

    /** Returns the part of {@link #estimateBytes} that grows by doubling. */
    long estimateIndexBytes() {
        return dictionary == null ? 0 : dictionary.estimateIndexBytes();
    }

    long estimateBytes() {
        return dictionary == null ? 0 : dictionary.estimateBytes();
    }
}
