package org.australis.core.value;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import org.australis.core.AustralisException;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.DataType;
import org.australis.core.schema.PhysicalType;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * Converts column values to and from Java objects, text and JSON.
 *
 * <p>The Java classes are Boolean, Integer, Long, BigDecimal, Float, Double, String, byte[], Instant, Duration and List,
 * and null is SQL NULL. An invalid value throws an INVALID {@link AustralisException} that names the value and the cause,
 * and appends nothing; the caller adds the row and column. To append whole rows or nothing, convert every value first.
 */
public final class Values {
    private Values() {}

    /**
     * Validates a value and returns it as the Java class of {@code type}. A String is parsed as text, and any Number is
     * accepted for a numeric type that can hold it.
     */
    public static @Nullable Object convertObject(DataType type, @Nullable Object value) {
        if (value != null) {
            return ValueConverter.convert(type, value);
        }
        if (!type.nullable()) {
            throw AustralisException.invalid("the value is NULL, but the column is " + type + " NOT NULL");
        }
        return null;
    }

    /** Converts text as SQL's CAST does. Unlike {@link #convertObject}, it accepts a large integer with a point or an exponent. */
    public static Object castText(DataType type, String text) {
        return ValueConverter.convertAnySpelling(type, text);
    }

    /** Like {@link #convertObject}, for a JSON scalar. A null or missing node is SQL NULL. */
    public static @Nullable Object convertJson(DataType type, @Nullable JsonNode node) {
        if (node == null || node.isNull() || node.isMissingNode()) {
            return convertObject(type, null);
        }
        if (node.isContainerNode()) {
            throw AustralisException.invalid(
                    "expected " + type + ", but found a JSON " + (node.isArray() ? "array" : "object"));
        }
        if (type.kind() == DataType.Kind.VARCHAR || !(node.isNumber() || node.isBoolean())) {
            return convertObject(type, node.asText());
        }
        if (node.isDouble() && !Double.isFinite(node.doubleValue())) {
            throw AustralisException.invalid("the JSON number is out of range for " + type);
        }
        return convertObject(type, node.isNumber() ? node.numberValue() : Boolean.valueOf(node.booleanValue()));
    }

    public static void appendObject(ColumnBuilder builder, DataType type, @Nullable Object value) {
        appendConverted(builder, convertObject(type, value));
    }

    /** Parses and appends text. Only a null reference is SQL NULL: the caller applies the file's null marker. */
    public static void appendText(ColumnBuilder builder, DataType type, @Nullable CharSequence text) {
        if (text == null) {
            appendObject(builder, type, null);
        } else {
            ValueConverter.appendText(builder, type, text);
        }
    }

    public static void appendJson(ColumnBuilder builder, DataType type, @Nullable JsonNode node) {
        appendConverted(builder, convertJson(type, node));
    }

    /** Appends a result of {@link #convertObject} or {@link #convertJson} for the builder's column. */
    public static void appendConverted(ColumnBuilder builder, @Nullable Object value) {
        switch (value) {
            case null -> builder.appendNull();
            case Double number -> builder.appendDouble(number);
            case Float number -> builder.appendDouble(number);
            case Integer number -> builder.appendInt(number);
            case Long number -> builder.appendLong(number);
            case Instant instant -> builder.appendLong(Timestamps.fromInstant(instant));
            case String text -> builder.appendString(text);
            case Boolean flag -> builder.appendInt(flag ? 1 : 0);
            case BigDecimal decimal
            when builder.getPhysicalType() == PhysicalType.BYTES ->
                builder.appendBytes(WideDecimals.encodeUnscaled(decimal.unscaledValue()), 0, WideDecimals.BYTE_COUNT);
            case BigDecimal decimal ->
                builder.appendLong(decimal.unscaledValue().longValueExact());
            case Duration duration -> builder.appendLong(duration.toNanos());
            case byte[] bytes -> builder.appendBytes(bytes, 0, bytes.length);
            default ->
                throw new IllegalArgumentException(
                        "unconverted value of " + value.getClass().getName());
        }
    }

    public static @Nullable Object readObject(Column column, int row, DataType type) {
        if (column.isNull(row)) {
            return null;
        }
        return switch (column) {
            case Column.Ints ints -> decodeInteger(type, ints.values()[row]);
            case Column.Longs longs -> decodeInteger(type, longs.values()[row]);
            case Column.Doubles doubles when type.kind() == DataType.Kind.REAL -> (float) doubles.values()[row];
            case Column.Doubles doubles -> doubles.values()[row];
            case Column.Bytes bytes
            when type.kind() == DataType.Kind.DECIMAL ->
                new BigDecimal(WideDecimals.readUnscaled(bytes, row), type.scale());
            case Column.Bytes bytes
            when type.kind() == DataType.Kind.ARRAY ->
                ArrayValues.parseArray(bytes.getString(row), Objects.requireNonNull(type.elementType()));
            case Column.Bytes bytes ->
                type.kind() == DataType.Kind.VARCHAR
                        ? bytes.getString(row)
                        : Arrays.copyOfRange(bytes.data(), bytes.offsets()[row], bytes.offsets()[row + 1]);
        };
    }

    /** Returns the Java object for the physical value of a type that is stored as an integer. */
    public static Object decodeInteger(DataType type, long value) {
        return switch (type.kind()) {
            case BOOLEAN -> Boolean.valueOf(value != 0);
            case INT -> Integer.valueOf((int) value);
            case BIGINT -> Long.valueOf(value);
            case DECIMAL -> BigDecimal.valueOf(value, type.scale());
            case TIMESTAMP -> Timestamps.toInstant(value);
            case INTERVAL -> Duration.ofNanos(value);
            case REAL, DOUBLE, VARCHAR, BINARY, ARRAY ->
                throw new IllegalArgumentException(type + " is not stored as an integer");
        };
    }

    /** Returns text that {@link #appendText} reads back as the same value, or null for SQL NULL. */
    public static @Nullable String formatText(Column column, int row, DataType type) {
        Object value = readObject(column, row, type);
        return value == null ? null : formatObject(value);
    }

    /** Formats a Java value. Timestamps and intervals are ISO 8601, BINARY is Base64, and an array is JSON. */
    public static String formatObject(Object value) {
        return switch (value) {
            case BigDecimal decimal -> decimal.toPlainString();
            case List<?> elements -> ArrayValues.formatArray(elements);
            case byte[] bytes -> Base64.getEncoder().encodeToString(bytes);
            default -> value.toString();
        };
    }

    /** Writes one JSON value. NaN and the infinities are strings, as are the types that JSON lacks. */
    public static void writeJson(JsonGenerator generator, Column column, int row, DataType type) throws IOException {
        if (type.kind() == DataType.Kind.ARRAY && !column.isNull(row)) {
            ArrayValues.writeArray(generator, (Column.Bytes) column, row, Objects.requireNonNull(type.elementType()));
        } else {
            writeJsonValue(generator, readObject(column, row, type));
        }
    }

    static void writeJsonValue(JsonGenerator generator, @Nullable Object object) throws IOException {
        switch (object) {
            case null -> generator.writeNull();
            case List<?> elements -> {
                generator.writeStartArray();
                for (Object element : elements) {
                    writeJsonValue(generator, element);
                }
                generator.writeEndArray();
            }
            case Boolean flag -> generator.writeBoolean(flag);
            case Number number
            when !Double.isFinite(number.doubleValue()) -> generator.writeString(formatObject(number));
            case Number number -> generator.writeNumber(formatObject(number));
            case Object value -> generator.writeString(formatObject(value));
        }
    }

    /** Returns the value that {@link #writeJson} writes, as a tree node. */
    public static JsonNode readJson(Column column, int row, DataType type) {
        return createJsonNode(readObject(column, row, type));
    }

    private static JsonNode createJsonNode(@Nullable Object object) {
        JsonNodeFactory factory = JsonNodeFactory.instance;
        return switch (object) {
            case null -> factory.nullNode();
            case Boolean flag -> factory.booleanNode(flag);
            case Integer number -> factory.numberNode(number);
            case Long number -> factory.numberNode(number);
            case BigDecimal number -> factory.numberNode(number);
            case Double number when Double.isFinite(number) -> factory.numberNode(number);
            case Float number when Float.isFinite(number) -> factory.numberNode(number);
            case List<?> elements ->
                factory.arrayNode()
                        .addAll(elements.stream().map(Values::createJsonNode).toList());
            case Object value -> factory.textNode(formatObject(value));
        };
    }

    /** Quotes user text for an error message, and truncates it if it is long. */
    public static String quoteText(String text) {
        int maxLength = 64;
        return "'" + (text.length() <= maxLength ? text : text.substring(0, maxLength) + "...") + "'";
    }
}
