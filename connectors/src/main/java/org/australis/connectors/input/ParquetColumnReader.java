package org.australis.connectors.input;

import java.util.Arrays;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.PhysicalType;

/** Reads the physical values of one column of a row group, in ranges of rows. One thread at a time may call it. */
final class ParquetColumnReader {
    private final ColumnReader reader;
    private final PrimitiveTypeName type;
    private final int presentLevel;
    private final boolean isRepeated;
    private final int[] elementIndexes;

    /** {@code elementIndexes} selects elements of a list, and is only 0 for another column. */
    ParquetColumnReader(ColumnReader reader, int[] elementIndexes) {
        this.reader = reader;
        this.elementIndexes = elementIndexes;
        ColumnDescriptor descriptor = reader.getDescriptor();
        type = descriptor.getPrimitiveType().getPrimitiveTypeName();
        presentLevel = descriptor.getMaxDefinitionLevel();
        isRepeated = descriptor.getMaxRepetitionLevel() > 0;
    }

    /** Returns a column for each element index. A FLOAT is widened, and a BOOLEAN is 0 or 1. */
    Column[] readColumns(int rowCount) {
        ColumnBuilder[] builders = new ColumnBuilder[elementIndexes.length];
        Arrays.setAll(builders, _ -> new ColumnBuilder(findPhysicalType(), rowCount));
        for (int row = 0; row < rowCount; row++) {
            if (isRepeated) {
                readList(builders, row);
            } else {
                appendValue(builders[0]);
                reader.consume();
            }
        }
        return Arrays.stream(builders).map(ColumnBuilder::build).toArray(Column[]::new);
    }

    private void readList(ColumnBuilder[] builders, int row) {
        int elementIndex = 0;
        do {
            for (int index = 0; index < builders.length; index++) {
                if (elementIndexes[index] == elementIndex) {
                    appendValue(builders[index]);
                }
            }
            if (reader.getCurrentDefinitionLevel() == presentLevel) {
                // It has no effect if the value has been read.
                reader.skip();
            }
            reader.consume();
            elementIndex++;
        } while (reader.getCurrentRepetitionLevel() > 0);
        for (ColumnBuilder builder : builders) {
            if (builder.size() == row) {
                builder.appendNull();
            }
        }
    }

    private PhysicalType findPhysicalType() {
        return switch (type) {
            case BOOLEAN, INT32 -> PhysicalType.INT;
            case INT64 -> PhysicalType.LONG;
            case FLOAT, DOUBLE -> PhysicalType.DOUBLE;
            case BINARY, FIXED_LEN_BYTE_ARRAY, INT96 -> PhysicalType.BYTES;
        };
    }

    private void appendValue(ColumnBuilder builder) {
        if (reader.getCurrentDefinitionLevel() != presentLevel) {
            builder.appendNull();
            return;
        }
        switch (type) {
            case BOOLEAN -> builder.appendInt(reader.getBoolean() ? 1 : 0);
            case INT32 -> builder.appendInt(reader.getInteger());
            case INT64 -> builder.appendLong(reader.getLong());
            case FLOAT -> builder.appendDouble(reader.getFloat());
            case DOUBLE -> builder.appendDouble(reader.getDouble());
            case BINARY, FIXED_LEN_BYTE_ARRAY, INT96 -> {
                byte[] bytes = reader.getBinary().getBytesUnsafe();
                builder.appendBytes(bytes, 0, bytes.length);
            }
        }
    }
}
