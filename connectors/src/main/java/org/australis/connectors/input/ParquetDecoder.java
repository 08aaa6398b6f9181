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
import java.util.Arrays;
import java.util.UUID;
import java.util.function.Predicate;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DateLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.Float16LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.UUIDLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.australis.core.AustralisException;
import org.australis.core.batch.Column;
import org.australis.core.schema.DataType;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;
import org.australis.sql.logical.Types;
import org.jspecify.annotations.Nullable;

/** Interprets the physical values of one field of a Parquet file. Thread-safe. */
final class ParquetDecoder {
    private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;

    private final String name;

    private final PrimitiveType fieldType;
    private final @Nullable DataType directType;
    private final ValueDecoder decoder;
    private final Predicate<Object> isNullMarker;

    /** Whether a value is a REAL whose shortest digits count, as in a CAST. Those of the equal DOUBLE are longer. */
    private final boolean usesDigitsOfReal;

    /** That of the column, if it is an integer and the field is a 32-bit float. */
    private final @Nullable DataType integerType;

    private interface ValueDecoder {
        Object decodeValue(Column values, int row);
    }

    /** {@code columnType} is that of the table column that the field supplies, or null if only {@code set} reads it. */
    ParquetDecoder(String name, Type type, @Nullable DataType columnType, NullMarker nullMarker) {
        this.name = name;

        fieldType = type.asPrimitiveType();
        directType = nullMarker.isDefined() ? null : columnType;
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

    /** Returns a value as a Java class of {@link Values}. */
    @Nullable
    Object readValue(Column values, int row) {
        Object value = values.isNull(row) ? null : decoder.decodeValue(values, row);
        return value == null || isNullMarker.test(value) ? null : narrowValue(value);
    }

    /** Returns the table's column if {@code values} convert to it without an object per value and without an error, or else null. */
    @Nullable
    Column tryConvertColumn(Column values, int rowCount) {
        DataType target = directType;
        LogicalTypeAnnotation annotation = fieldType.getLogicalTypeAnnotation();
        boolean isPlain =
                annotation == null || (annotation instanceof IntLogicalTypeAnnotation integer && integer.isSigned());
        PrimitiveTypeName source = fieldType.getPrimitiveTypeName();
        return target == null
                ? null
                : switch (target.kind()) {
                    case BOOLEAN -> source == PrimitiveTypeName.BOOLEAN ? values : null;
                    case INT ->
                        isPlain && source == PrimitiveTypeName.INT32
                                ? values
                                : isPlain && values instanceof Column.Longs longs
                                        ? narrowIntegers(longs, rowCount)
                                        : null;
                    case BIGINT ->
                        isPlain && source == PrimitiveTypeName.INT64
                                ? values
                                : isPlain && source == PrimitiveTypeName.INT32
                                        ? new Column.Longs(
                                                Arrays.stream(((Column.Ints) values).values())
                                                        .asLongStream()
                                                        .toArray(),
                                                values.nulls())
                                        : null;
                    case DOUBLE -> values instanceof Column.Doubles ? values : null;
                    case REAL -> source == PrimitiveTypeName.FLOAT ? values : null;
                    case TIMESTAMP ->
                        annotation instanceof TimestampLogicalTypeAnnotation timestamp
                                ? scaleTimestamps((Column.Longs) values, rowCount, timestamp.getUnit(), target)
                                : null;
                    case VARCHAR ->
                        annotation instanceof LogicalTypeAnnotation.StringLogicalTypeAnnotation
                                        && values instanceof Column.Bytes text
                                        && isAscii(text, rowCount)
                                ? values
                                : null;
                    default -> null;
                };
    }

    private static @Nullable Column narrowIntegers(Column.Longs values, int rowCount) {
        int[] result = new int[rowCount];
        for (int row = 0; row < rowCount; row++) {
            result[row] = (int) values.values()[row];
            if (result[row] != values.values()[row]) {
                return null;
            }
        }
        return new Column.Ints(result, values.nulls());
    }

    private static @Nullable Column scaleTimestamps(
            Column.Longs values, int rowCount, LogicalTypeAnnotation.TimeUnit unit, DataType target) {
        long unitNanos = convertUnit(unit).getDuration().toNanos();
        long resolutionNanos = Math.powExact(10L, 9 - target.precision());
        long minValue = Timestamps.MIN_ROW_TIME / unitNanos;
        long maxValue = Timestamps.MAX_ROW_TIME / unitNanos;
        long[] result = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            long value = values.values()[row];
            result[row] = value * unitNanos;
            if (value < minValue
                    || value > maxValue
                    || (resolutionNanos > unitNanos && result[row] % resolutionNanos != 0)) {
                return null;
            }
        }
        return new Column.Longs(result, values.nulls());
    }

    private static boolean isAscii(Column.Bytes text, int rowCount) {
        int bits = 0;
        for (int index = 0; index < text.offsets()[rowCount]; index++) {
            bits |= text.data()[index];
        }
        return bits >= 0;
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

    private ValueDecoder createDecoder(PrimitiveType type) {
        PrimitiveTypeName physicalType = type.getPrimitiveTypeName();
        boolean isInt32 = physicalType == PrimitiveTypeName.INT32;
        return switch (type.getLogicalTypeAnnotation()) {
            case TimestampLogicalTypeAnnotation timestamp ->
                (values, row) -> Instant.EPOCH.plus(readInteger(values, row), convertUnit(timestamp.getUnit()));
            case TimeLogicalTypeAnnotation time ->
                (values, row) -> Duration.of(readInteger(values, row), convertUnit(time.getUnit()));
            case DateLogicalTypeAnnotation _ ->
                (values, row) -> Instant.EPOCH.plus(Duration.ofDays(readInteger(values, row)));
            case DecimalLogicalTypeAnnotation decimal
            when isInt32 || physicalType == PrimitiveTypeName.INT64 ->
                (values, row) -> BigDecimal.valueOf(readInteger(values, row), decimal.getScale());
            case DecimalLogicalTypeAnnotation decimal ->
                (values, row) -> {
                    Column.Bytes bytes = (Column.Bytes) values;
                    return new BigDecimal(
                            new BigInteger(bytes.data(), bytes.offsets()[row], bytes.getLength(row)),
                            decimal.getScale());
                };
            case IntLogicalTypeAnnotation integer
            when !integer.isSigned() && isInt32 ->
                (values, row) -> Integer.toUnsignedLong((int) readInteger(values, row));
            case IntLogicalTypeAnnotation integer
            when !integer.isSigned() ->
                (values, row) -> new BigDecimal(Long.toUnsignedString(readInteger(values, row)));
            case Float16LogicalTypeAnnotation _ ->
                (values, row) -> (double) Float.float16ToFloat(
                        wrapBytes(values, row).order(ByteOrder.LITTLE_ENDIAN).getShort());
            case UUIDLogicalTypeAnnotation _ ->
                (values, row) -> {
                    ByteBuffer bytes = wrapBytes(values, row);
                    return new UUID(bytes.getLong(), bytes.getLong()).toString();
                };
            case null, default -> createPhysicalDecoder(physicalType);
        };
    }

    private ValueDecoder createPhysicalDecoder(PrimitiveTypeName type) {
        return switch (type) {
            case BOOLEAN -> (values, row) -> readInteger(values, row) != 0;
            case INT32 -> (values, row) -> (int) readInteger(values, row);
            case INT64 -> ParquetDecoder::readInteger;
            case FLOAT, DOUBLE -> (values, row) -> ((Column.Doubles) values).values()[row];
            case BINARY, FIXED_LEN_BYTE_ARRAY -> this::readText;
            case INT96 ->
                (values, row) -> {
                    ByteBuffer bytes = wrapBytes(values, row).order(ByteOrder.LITTLE_ENDIAN);
                    return Instant.EPOCH
                            .plusNanos(bytes.getLong())
                            .plus(Duration.ofDays(bytes.getInt() - JULIAN_DAY_OF_EPOCH));
                };
        };
    }

    private String readText(Column values, int row) {
        try {
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(wrapBytes(values, row))
                    .toString();
        } catch (CharacterCodingException exception) {
            throw AustralisException.invalid("field " + Values.quoteText(name) + " is not valid UTF-8");
        }
    }

    private static long readInteger(Column values, int row) {
        return values instanceof Column.Ints ints ? ints.values()[row] : ((Column.Longs) values).values()[row];
    }

    private static ByteBuffer wrapBytes(Column values, int row) {
        Column.Bytes bytes = (Column.Bytes) values;
        return ByteBuffer.wrap(bytes.data(), bytes.offsets()[row], bytes.getLength(row));
    }

    private static ChronoUnit convertUnit(LogicalTypeAnnotation.TimeUnit unit) {
        return switch (unit) {
            case MILLIS -> ChronoUnit.MILLIS;
            case MICROS -> ChronoUnit.MICROS;
            case NANOS -> ChronoUnit.NANOS;
        };
    }
}
