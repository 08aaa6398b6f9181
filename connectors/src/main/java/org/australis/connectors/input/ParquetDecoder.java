package org.australis.connectors.input;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DateLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.Float16LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntervalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.UUIDLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.australis.core.AustralisException;
import org.australis.core.schema.DataType;
import org.australis.core.value.Values;
import org.australis.sql.logical.Types;
import org.jspecify.annotations.Nullable;

/** Decodes one column of a Parquet file to the Java classes of {@link Values}. */
final class ParquetDecoder {
    private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;

    private final String name;

    private final Function<ColumnReader, Object> decoder;
    private final Predicate<Object> isNullMarker;

    /** Whether a value is a REAL whose shortest digits count, as in a CAST. Those of the equal DOUBLE are longer. */
    private final boolean usesDigitsOfReal;

    /** That of the column, if it is an integer and the field is a 32-bit float. */
    private final @Nullable DataType integerType;

    /** {@code columnType} is that of the table column that the field supplies, or null if only {@code set} reads it. */
    ParquetDecoder(String name, Type type, @Nullable DataType columnType, NullMarker nullMarker) {
        this.name = name;

        if (!type.isPrimitive()
                || type.isRepetition(Type.Repetition.REPEATED)
                || type.getLogicalTypeAnnotation() instanceof IntervalLogicalTypeAnnotation) {
            throw AustralisException.invalid(
                    "field " + Values.quoteText(name)
                            + " is a list, map, struct or interval; expected a number, Boolean, text or a time. The set option reads a field of a struct as struct.field");
        }
        decoder = createDecoder(type.asPrimitiveType());
        boolean isFloat = type.asPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.FLOAT;
        integerType = isFloat && columnType != null && Types.isInteger(columnType) ? columnType : null;
        isNullMarker = nullMarker.createValueMatcher(number -> roundToType(number, type.asPrimitiveType()));
        usesDigitsOfReal = columnType != null
                && (columnType.kind() == DataType.Kind.DECIMAL || columnType.kind() == DataType.Kind.VARCHAR)
                && (type.asPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.FLOAT
                        || type.getLogicalTypeAnnotation() instanceof Float16LogicalTypeAnnotation);
    }

    private static double roundToType(double number, PrimitiveType type) {
        if (type.getLogicalTypeAnnotation() instanceof Float16LogicalTypeAnnotation) {
            return Float.float16ToFloat(Float.floatToFloat16((float) number));
        }
        return type.getPrimitiveTypeName() == PrimitiveTypeName.FLOAT ? (float) number : number;
    }

    @Nullable
    Object[] readValues(ColumnReader reader, int rowCount) {
        @Nullable Object[] values = new Object[rowCount];
        int presentLevel = reader.getDescriptor().getMaxDefinitionLevel();
        for (int row = 0; row < rowCount; row++) {
            if (reader.getCurrentDefinitionLevel() == presentLevel) {
                Object value = decoder.apply(reader);
                values[row] = isNullMarker.test(value) ? null : narrowValue(value);
            }
            reader.consume();
        }
        return values;
    }

    private Object narrowValue(Object value) {
        if (integerType != null
                && value instanceof Double number
                && Double.isFinite(number)
                && Math.abs(number) >= 0x1p24) {
            throw AustralisException.invalid("field " + Values.quoteText(name) + " has the 32-bit float "
                    + number.floatValue() + ", which may have lost digits, but the type is " + integerType
                    + "; write the column as integers");
        }
        return usesDigitsOfReal && value instanceof Double number ? Float.valueOf(number.floatValue()) : value;
    }

    private Function<ColumnReader, Object> createDecoder(PrimitiveType type) {
        PrimitiveTypeName physicalType = type.getPrimitiveTypeName();
        boolean isInt32 = physicalType == PrimitiveTypeName.INT32;
        ToLongFunction<ColumnReader> integers = isInt32 ? ColumnReader::getInteger : ColumnReader::getLong;
        return switch (type.getLogicalTypeAnnotation()) {
            case TimestampLogicalTypeAnnotation timestamp ->
                reader -> Instant.EPOCH.plus(reader.getLong(), convertUnit(timestamp.getUnit()));
            case TimeLogicalTypeAnnotation time ->
                reader -> Duration.of(integers.applyAsLong(reader), convertUnit(time.getUnit()));
            case DateLogicalTypeAnnotation _ -> reader -> Instant.EPOCH.plus(Duration.ofDays(reader.getInteger()));
            case DecimalLogicalTypeAnnotation decimal
            when isInt32 || physicalType == PrimitiveTypeName.INT64 ->
                reader -> BigDecimal.valueOf(integers.applyAsLong(reader), decimal.getScale());
            case DecimalLogicalTypeAnnotation decimal ->
                reader -> new BigDecimal(new BigInteger(reader.getBinary().getBytes()), decimal.getScale());
            case IntLogicalTypeAnnotation integer
            when !integer.isSigned() && isInt32 -> reader -> Integer.toUnsignedLong(reader.getInteger());
            case IntLogicalTypeAnnotation integer
            when !integer.isSigned() -> reader -> new BigDecimal(Long.toUnsignedString(reader.getLong()));
            case Float16LogicalTypeAnnotation _ ->
                reader -> (double) Float.float16ToFloat(
                        readBuffer(reader, ByteOrder.LITTLE_ENDIAN).getShort());
            case UUIDLogicalTypeAnnotation _ ->
                reader -> {
                    ByteBuffer bytes = readBuffer(reader, ByteOrder.BIG_ENDIAN);
                    return new UUID(bytes.getLong(), bytes.getLong()).toString();
                };
            case null, default -> createPhysicalDecoder(physicalType);
        };
    }

    private Function<ColumnReader, Object> createPhysicalDecoder(PrimitiveTypeName type) {
        return switch (type) {
            case BOOLEAN -> ColumnReader::getBoolean;
            case INT32 -> ColumnReader::getInteger;
            case INT64 -> ColumnReader::getLong;
            case FLOAT -> reader -> (double) reader.getFloat();
            case DOUBLE -> ColumnReader::getDouble;
            case BINARY, FIXED_LEN_BYTE_ARRAY -> this::readText;
            case INT96 ->
                reader -> {
                    ByteBuffer bytes = readBuffer(reader, ByteOrder.LITTLE_ENDIAN);
                    return Instant.EPOCH
                            .plusNanos(bytes.getLong())
                            .plus(Duration.ofDays(bytes.getInt() - JULIAN_DAY_OF_EPOCH));
                };
        };
    }

    private String readText(ColumnReader reader) {
        try {
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(reader.getBinary().toByteBuffer())
                    .toString();
        } catch (CharacterCodingException exception) {
            throw AustralisException.invalid("field " + Values.quoteText(name) + " is not valid UTF-8");
        }
    }

    private static ByteBuffer readBuffer(ColumnReader reader, ByteOrder order) {
        return ByteBuffer.wrap(reader.getBinary().getBytes()).order(order);
    }

    private static ChronoUnit convertUnit(LogicalTypeAnnotation.TimeUnit unit) {
        return switch (unit) {
            case MILLIS -> ChronoUnit.MILLIS;
            case MICROS -> ChronoUnit.MICROS;
            case NANOS -> ChronoUnit.NANOS;
        };
    }
}
