package org.australis.connectors.export;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.api.WriteSupport;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.RecordConsumer;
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
import org.jspecify.annotations.Nullable;

/** Writes rows to a Parquet file with Zstandard compression. Timestamps and intervals are nanoseconds, so no digit is lost. */
public final class ParquetOutput implements StableRecord.RowSink, Closeable {
    private final Schema schema;
    private final MessageType fileSchema;
    private final ParquetWriter<Row> writer;

    private record Row(Batch batch, int index) {}

    private final class RowWriter extends WriteSupport<Row> {
        private @Nullable RecordConsumer consumer;

        @Override
        @SuppressWarnings("deprecation") // The method is both deprecated and abstract.
        public WriteContext init(Configuration configuration) {
            return new WriteContext(fileSchema, Map.of());
        }

        @Override
        public void prepareForWrite(RecordConsumer recordConsumer) {
            consumer = recordConsumer;
        }

        @Override
        public void write(Row row) {
            RecordConsumer target = Objects.requireNonNull(consumer);
            target.startMessage();
            for (int column = 0; column < schema.size(); column++) {
                Field field = schema.getField(column);
                if (!row.batch().getColumn(column).isNull(row.index())) {
                    target.startField(field.name(), column);
                    writeValue(target, field.type().kind(), row.batch().getColumn(column), row.index());
                    target.endField(field.name(), column);
                }
            }
            target.endMessage();
        }
    }

    private final class WriterBuilder extends ParquetWriter.Builder<Row, WriterBuilder> {
        WriterBuilder(Path file) {
            super(new LocalOutputFile(file));
        }

        @Override
        protected WriterBuilder self() {
            return this;
        }

        @Override
        @SuppressWarnings("deprecation") // The method is both deprecated and abstract.
        protected WriteSupport<Row> getWriteSupport(Configuration configuration) {
            return new RowWriter();
        }
    }

    /** {@code file} must not exist. */
    public ParquetOutput(Path file, Schema schema) throws IOException {
        this.schema = schema;
        fileSchema = new MessageType(
                "australis",
                schema.fields().stream().map(ParquetOutput::convertField).toList());
        writer = new WriterBuilder(file)
                .withCompressionCodec(CompressionCodecName.ZSTD)
                .build();
    }

    @Override
    public void writeRows(Batch rows) throws IOException {
        for (int row = 0; row < rows.rowCount(); row++) {
            writer.write(new Row(rows, row));
        }
    }

    @Override
    public void close() throws IOException {
        writer.close();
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

    private static void writeValue(RecordConsumer target, DataType.Kind kind, Column column, int row) {
        switch (column) {
            case Column.Ints ints when kind == DataType.Kind.BOOLEAN -> target.addBoolean(ints.values()[row] != 0);
            case Column.Ints ints -> target.addInteger(ints.values()[row]);
            case Column.Longs longs -> target.addLong(longs.values()[row]);
            case Column.Doubles doubles
            when kind == DataType.Kind.REAL -> target.addFloat((float) doubles.values()[row]);
            case Column.Doubles doubles -> target.addDouble(doubles.values()[row]);
            case Column.Bytes bytes
            when kind == DataType.Kind.DECIMAL ->
                target.addBinary(Binary.fromConstantByteArray(
                        WideDecimals.copyTwosComplement(bytes.data(), bytes.offsets()[row])));
            case Column.Bytes bytes ->
                target.addBinary(Binary.fromReusedByteArray(bytes.data(), bytes.offsets()[row], bytes.getLength(row)));
        }
    }
}
