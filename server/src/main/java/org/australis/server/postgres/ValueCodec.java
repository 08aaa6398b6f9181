package org.australis.server.postgres;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import org.australis.core.AustralisException;
import org.australis.core.batch.Column;
import org.australis.core.schema.DataType;
import org.australis.core.value.NumberParser;
import org.australis.core.value.Values;
import org.australis.core.wire.Json;
import org.australis.engine.plan.Expression;
import org.australis.server.select.PostgresType;
import org.australis.sql.logical.Literals;
import org.australis.sql.logical.Types;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's text and binary forms of values. Its timestamps and intervals have microseconds, so further digits are dropped. */
final class ValueCodec {
    private static final Instant EPOCH = Instant.parse("2000-01-01T00:00:00Z");
    private static final DateTimeFormatter TIMESTAMP_FORMAT = new DateTimeFormatterBuilder()
            .appendPattern("uuuu-MM-dd HH:mm:ss")
            .appendFraction(ChronoField.MICRO_OF_SECOND, 0, 6, true)
            .appendLiteral("+00")
            .toFormatter(Locale.ROOT)
            .withZone(ZoneOffset.UTC);
    /** A binary NUMERIC has digits in base 10,000. */
    private static final int DECIMALS_PER_DIGIT = 4;

    private static final BigInteger NUMERIC_BASE = BigInteger.TEN.pow(DECIMALS_PER_DIGIT);
    private static final int NEGATIVE_SIGN = 0x4000;
    private static final int MAX_NUMERIC_DIGIT_COUNT = 100;

    private ValueCodec() {}

    /** Writes a result of {@link Values#readObject}. */
    static void writeValue(ByteBuf output, Object value, boolean isBinary) {
        if (!isBinary) {
            output.writeCharSequence(formatText(value), StandardCharsets.UTF_8);
            return;
        }
        switch (value) {
            case Boolean flag -> output.writeBoolean(flag);
            case Integer number -> output.writeInt(number);
            case Long number -> output.writeLong(number);
            case Float number -> output.writeFloat(number);
            case Double number -> output.writeDouble(number);
            case BigDecimal number -> writeNumeric(output, number);
            case Instant time ->
                output.writeLong((time.getEpochSecond() - EPOCH.getEpochSecond()) * 1_000_000 + time.getNano() / 1000);
            case Duration duration ->
                output.writeLong(duration.toNanos() / 1000).writeInt(0).writeInt(0);
            case byte[] bytes -> output.writeBytes(bytes);
            default -> output.writeCharSequence(formatText(value), StandardCharsets.UTF_8);
        }
    }

    /** Like {@link #writeValue}, without a copy of a text or an array. It writes nothing for NULL. */
    static void streamValue(OutputStream output, Column column, int row, DataType type, boolean isBinary)
            throws IOException {
        if (column.isNull(row)) {
            return;
        }
        if (type.kind() == DataType.Kind.ARRAY) {
            try (JsonGenerator generator = Json.MAPPER.createGenerator(output)) {
                Values.writeJson(generator, column, row, type);
            }
        } else if (type.kind() == DataType.Kind.VARCHAR && column instanceof Column.Bytes text) {
            output.write(text.data(), text.offsets()[row], text.getLength(row));
        } else {
            ByteBuf bytes = Unpooled.buffer();
            writeValue(bytes, Objects.requireNonNull(Values.readObject(column, row, type)), isBinary);
            bytes.readBytes(output, bytes.readableBytes());
        }
    }

    /** Decodes a parameter. Text of an unknown type takes the type of what it is compared with, as a literal does. */
    static Expression.Literal readParameter(int oid, Optional<ByteBuffer> bytes, boolean isBinary) {
        PostgresType type = PostgresType.findByOid(oid);
        if (type == null && oid != 0 && isBinary) {
            throw AustralisException.invalid("the type with OID " + oid + " is not supported");
        }
        DataType dataType = getDataType(type);
        if (bytes.isEmpty()) {
            return new Expression.Literal(null, dataType.withNullable(true));
        }
        String text =
                isBinary && type != null ? convertBinary(type, bytes.get()) : FrontendMessage.decodeText(bytes.get());
        return Literals.parseLiteral(text, type == PostgresType.NUMERIC ? deriveNumericType(text) : dataType);
    }

    /** Like {@link #readParameter}, for a type that the client has not declared. Text that is no value of it is read as a literal would be, such as 2.5 beside an INT. */
    static Expression.Literal readInferredParameter(int oid, Optional<ByteBuffer> bytes, boolean isBinary) {
        if (isBinary) {
            return readParameter(oid, bytes, true);
        }
        boolean isNumber = Types.isNumeric(getDataType(PostgresType.findByOid(oid)));
        for (int candidate : isNumber ? List.of(oid, PostgresType.NUMERIC.getOid()) : List.of(oid)) {
            try {
                return readParameter(candidate, bytes.map(ByteBuffer::duplicate), false);
            } catch (AustralisException _) {
                // If it fits no type, the binding reports that with the position of the parameter.
            }
        }
        return readParameter(0, bytes, false);
    }

    /** Returns the DECIMAL that has the digits of {@code text}, or DOUBLE if none has. */
    static DataType deriveNumericType(String text) {
        BigDecimal number = NumberParser.parseDecimal(text, "NUMERIC");
        int scale = Math.max(0, number.scale());
        int precision = Math.max(1, number.precision() - number.scale()) + scale;
        return precision > DataType.MAX_WIDE_PRECISION
                ? DataType.DOUBLE
                : new DataType(DataType.Kind.DECIMAL, precision, scale, false);
    }

    static DataType getDataType(@Nullable PostgresType type) {
        return switch (type) {
            case BOOL -> DataType.BOOLEAN;
            case INT2, INT4 -> DataType.INT;
            case INT8, OID -> DataType.BIGINT;
            case FLOAT4 -> DataType.REAL;
            case FLOAT8 -> DataType.DOUBLE;
            case NUMERIC -> deriveNumericType("0");
            case DATE, TIMESTAMP, TIMESTAMPTZ -> DataType.TIMESTAMP;
            case INTERVAL -> DataType.INTERVAL;
            case BYTEA -> throw AustralisException.invalid("the type bytea is not supported");
            case null, default -> DataType.VARCHAR;
        };
    }

    /** Returns the text form of a binary value. */
    private static String convertBinary(PostgresType type, ByteBuffer bytes) {
        try {
            String text = switch (type) {
                case BOOL -> String.valueOf(bytes.get() != 0);
                case INT2 -> String.valueOf(bytes.getShort());
                case INT4, OID -> String.valueOf(bytes.getInt());
                case INT8 -> String.valueOf(bytes.getLong());
                case FLOAT4 -> String.valueOf(bytes.getFloat());
                case FLOAT8 -> String.valueOf(bytes.getDouble());
                case NUMERIC -> readNumeric(bytes).toPlainString();
                case DATE -> EPOCH.plus(bytes.getInt(), ChronoUnit.DAYS).toString();
                case TIMESTAMP, TIMESTAMPTZ ->
                    EPOCH.plus(bytes.getLong(), ChronoUnit.MICROS).toString();
                case INTERVAL -> readInterval(bytes).toString();
                case BYTEA, NAME, TEXT, JSON, VARCHAR -> FrontendMessage.decodeText(bytes);
            };
            if (bytes.hasRemaining()) {
                throw AustralisException.invalid(
                        "the binary " + type.getSqlName() + " has " + bytes.remaining() + " excess bytes");
            }
            return text;
        } catch (BufferUnderflowException | ArithmeticException _) {
            throw AustralisException.invalid("the binary " + type.getSqlName() + " is malformed");
        }
    }

    private static String formatText(Object value) {
        return switch (value) {
            case Boolean flag -> flag ? "t" : "f";
            // Java writes an exponent from 10^7, which includes epoch seconds; PostgreSQL does from 10^15.
            case Double number
            when Math.abs(number) >= 1e7 && Math.abs(number) < 1e15 ->
                BigDecimal.valueOf(number).toPlainString();
            case Instant time -> TIMESTAMP_FORMAT.format(time);
            case Duration duration -> {
                Duration length = duration.abs();
                yield String.format(
                        Locale.ROOT,
                        "%s%02d:%02d:%02d.%06d",
                        duration.isNegative() ? "-" : "",
                        length.toHours(),
                        length.toMinutesPart(),
                        length.toSecondsPart(),
                        length.toNanosPart() / 1000);
            }
            case byte[] bytes -> "\\x" + HexFormat.of().formatHex(bytes);
            default -> Values.formatObject(value);
        };
    }

    private static Duration readInterval(ByteBuffer bytes) {
        Duration duration = Duration.of(bytes.getLong(), ChronoUnit.MICROS).plusDays(bytes.getInt());
        if (bytes.getInt() != 0) {
            throw AustralisException.invalid("an interval of months has no fixed length");
        }
        return duration;
    }

    private static BigDecimal readNumeric(ByteBuffer bytes) {
        int digitCount = Short.toUnsignedInt(bytes.getShort());
        int weight = bytes.getShort();
        int sign = bytes.getShort();
        int scale = Short.toUnsignedInt(bytes.getShort());
        if ((sign != 0 && sign != NEGATIVE_SIGN)
                || Math.max(Math.max(digitCount, scale), Math.abs(weight)) > MAX_NUMERIC_DIGIT_COUNT) {
            throw AustralisException.invalid("the numeric is not finite, or has too many digits");
        }
        BigInteger digits = BigInteger.ZERO;
        for (int index = 0; index < digitCount; index++) {
            digits = digits.multiply(NUMERIC_BASE).add(BigInteger.valueOf(bytes.getShort()));
        }
        return new BigDecimal(sign == 0 ? digits : digits.negate(), DECIMALS_PER_DIGIT * (digitCount - 1 - weight))
                .setScale(scale, RoundingMode.UNNECESSARY);
    }

    private static void writeNumeric(ByteBuf output, BigDecimal number) {
        int fractionDigitCount = Math.ceilDiv(number.scale(), DECIMALS_PER_DIGIT);
        List<Integer> digits = new ArrayList<>();
        for (BigInteger rest = number.abs()
                        .movePointRight(DECIMALS_PER_DIGIT * fractionDigitCount)
                        .toBigIntegerExact();
                rest.signum() > 0;
                rest = rest.divide(NUMERIC_BASE)) {
            digits.addFirst(rest.mod(NUMERIC_BASE).intValue());
        }
        output.writeShort(digits.size())
                .writeShort(digits.isEmpty() ? 0 : digits.size() - 1 - fractionDigitCount)
                .writeShort(number.signum() < 0 ? NEGATIVE_SIGN : 0)
                .writeShort(number.scale());
        digits.forEach(output::writeShort);
    }
}
