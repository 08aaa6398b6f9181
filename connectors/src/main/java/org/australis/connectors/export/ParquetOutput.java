package org.australis.connectors.export;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.page.PageWriteStore;
import org.apache.parquet.column.values.factory.DefaultV1ValuesWriterFactory;
import org.apache.parquet.compression.CompressionCodecFactory.BytesInputCompressor;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.CodecFactory;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.value.WideDecimals;

/** Writes rows to a Parquet file with Zstandard compression. Timestamps and intervals are nanoseconds, so no digit is lost. */
public final class ParquetOutput implements StableRecord.RowSink, Closeable {
    private static final long ROW_GROUP_BYTES = 16 << 20;

    private final Schema schema;
    private final MessageType fileSchema;
    private final ParquetFileWriter writer;
    private final ParallelEncoder encoder;

    /** {@code file} must not exist. */
    public ParquetOutput(Path file, Schema schema) throws IOException {
        this.schema = schema;
        fileSchema = new MessageType(
                "australis",
                schema.fields().stream().map(ParquetOutput::convertField).toList());
        writer = new ParquetFileWriter(
                new LocalOutputFile(file),
                fileSchema,
                ParquetFileWriter.Mode.CREATE,
                ROW_GROUP_BYTES,
                0,
                null,
                ParquetProperties.builder().build());
        writer.start();
        encoder = new ParallelEncoder(ROW_GROUP_BYTES, this::encodeRowGroup);
    }

    @Override
    public void writeRows(Batch rows) throws IOException {
        encoder.writeRows(rows);
    }

    @Override
    public void close() throws IOException {
        try (writer) {
            encoder.flushRows();
            writer.end(Map.of());
        }
    }

    private ParallelEncoder.EncodedGroup encodeRowGroup(List<Batch> batches) {
        // Neither the properties nor the codecs are thread-safe.
        ParquetProperties properties = ParquetProperties.builder()
                .withValuesWriterFactory(new DefaultV1ValuesWriterFactory())
                .build();
        CodecFactory codecs = new CodecFactory(new PlainParquetConfiguration(), properties.getPageSizeThreshold());
        BytesInputCompressor compressor = codecs.getCompressor(CompressionCodecName.ZSTD);
        ColumnChunkPageWriteStore pages = new ColumnChunkPageWriteStore(
                compressor, fileSchema, properties.getAllocator(), properties.getColumnIndexTruncateLength());
        try {
            for (int column = 0; column < schema.size(); column++) {
                encodeColumn(batches, column, properties, pages);
            }
        } finally {
            codecs.release();
        }
        long rowCount = batches.stream().mapToLong(Batch::rowCount).sum();
        return () -> {
            try (pages) {
                writer.startBlock(rowCount);
                pages.flushToFileWriter(writer);
                writer.endBlock();
            }
        };
    }

    private void encodeColumn(List<Batch> batches, int column, ParquetProperties properties, PageWriteStore pages) {
        MessageType columnSchema = new MessageType(fileSchema.getName(), fileSchema.getType(column));
        DataType.Kind kind = schema.getType(column).kind();
        try (ColumnWriteStore store = properties.newColumnWriteStore(columnSchema, pages)) {
            ColumnWriter target =
                    store.getColumnWriter(columnSchema.getColumns().getFirst());
            for (Batch rows : batches) {
                Column values = rows.getColumn(column);
                for (int row = 0; row < rows.rowCount(); row++) {
                    writeValue(target, kind, values, row);
                    store.endRecord();
                }
            }
            store.flush();
        }
    }

    private static Type convertField(Field field) {
        DataType type = field.type();
        Types.PrimitiveBuilder<PrimitiveType> builder = switch (type.kind()) {
            case BOOLEAN -> Types.optional(PrimitiveTypeName.BOOLEAN);
            case INT -> Types.optional(PrimitiveTypeName.INT32);
            case BIGINT, INTERVAL -> Types.optional(PrimitiveTypeName.INT64);
            case REAL -> Types.optional(PrimitiveTypeName.FLOAT);
            case DOUBLE -> Types.optional(PrimitiveTypeName.DOUBLE);
            case DECIMAL ->
                (type.isWideDecimal()
                                ? Types.optional(PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY)
                                        .length(WideDecimals.BYTE_COUNT)
                                : Types.optional(PrimitiveTypeName.INT64))
                        .as(LogicalTypeAnnotation.decimalType(type.scale(), type.precision()));
            case TIMESTAMP ->
                Types.optional(PrimitiveTypeName.INT64)
                        .as(LogicalTypeAnnotation.timestampType(true, LogicalTypeAnnotation.TimeUnit.NANOS));
            case VARCHAR, ARRAY -> Types.optional(PrimitiveTypeName.BINARY).as(LogicalTypeAnnotation.stringType());
            case BINARY -> Types.optional(PrimitiveTypeName.BINARY);
        };
        return builder.named(field.name());
    }

    /** The levels of repetition and definition are 0 and 1 for a value, and both 0 for NULL. */
    private static void writeValue(ColumnWriter target, DataType.Kind kind, Column column, int row) {
        if (column.isNull(row)) {
            target.writeNull(0, 0);
        } else if (column instanceof Column.Longs longs) {
            target.write(longs.values()[row], 0, 1);
        } else if (column instanceof Column.Ints ints && kind == DataType.Kind.BOOLEAN) {
            target.write(ints.values()[row] != 0, 0, 1);
        } else if (column instanceof Column.Ints ints) {
            target.write(ints.values()[row], 0, 1);
        } else if (column instanceof Column.Doubles doubles && kind == DataType.Kind.REAL) {
            target.write((float) doubles.values()[row], 0, 1);
        } else if (column instanceof Column.Doubles doubles) {
            target.write(doubles.values()[row], 0, 1);
        } else if (column instanceof Column.Bytes bytes) {
            int offset = bytes.offsets()[row];
            target.write(
                    kind == DataType.Kind.DECIMAL
                            ? Binary.fromConstantByteArray(WideDecimals.copyTwosComplement(bytes.data(), offset))
                            : Binary.fromReusedByteArray(bytes.data(), offset, bytes.getLength(row)),
                    0,
                    1);
        }
    }
}
