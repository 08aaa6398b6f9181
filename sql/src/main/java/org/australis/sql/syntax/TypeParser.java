package org.australis.sql.syntax;

import org.australis.core.schema.DataType;
import org.australis.core.value.Values;

/** Parses type names. The types that it returns are nullable. */
public final class TypeParser {

    private static final int DEFAULT_TIMESTAMP_PRECISION = 6;

    private TypeParser() {}

    /** Parses a column's type. Narrow types, such as SMALLINT, FLOAT and VARCHAR(n), are widened. */
    public static DataType parseColumnType(TokenCursor cursor) {
        if (cursor.acceptTokens("TINYINT") || cursor.acceptTokens("SMALLINT")) {
            return DataType.INT.withNullable(true);
        }
        if (cursor.acceptTokens("FLOAT")) {
            return DataType.DOUBLE.withNullable(true);
        }
        DataType type = cursor.acceptTokens("CHAR")
                ? DataType.VARCHAR.withNullable(true)
                : parseType(cursor, DataType.MAX_NARROW_PRECISION);
        if (type.kind() == DataType.Kind.VARCHAR && cursor.acceptTokens("(")) {
            readParameter(cursor, "length", 1, Integer.MAX_VALUE);
            cursor.expectToken(")");
        }
        return type;
    }

    /** Parses a type that the engine represents exactly, as the target of a CAST must be. */
    public static DataType parseExactType(TokenCursor cursor) {
        return parseType(cursor, DataType.MAX_WIDE_PRECISION);
    }

    private static DataType parseType(TokenCursor cursor, int maxDecimalPrecision) {
        Token name = cursor.readIdentifier("a type");
        DataType type = switch (name.getUpperCaseText()) {
            case "BOOLEAN", "BOOL" -> DataType.BOOLEAN;
            case "INT", "INTEGER", "INT4" -> DataType.INT;
            case "BIGINT", "INT8" -> DataType.BIGINT;
            case "REAL", "FLOAT4" -> DataType.REAL;
            case "FLOAT8" -> DataType.DOUBLE;
            case "DOUBLE" -> {
                cursor.acceptTokens("PRECISION");
                yield DataType.DOUBLE;
            }
            case "VARCHAR", "STRING", "TEXT" -> DataType.VARCHAR;
            case "DECIMAL", "NUMERIC" -> parseDecimalParameters(cursor, maxDecimalPrecision);
            case "TIMESTAMP", "TIMESTAMPTZ" -> parseTimestampParameters(cursor);
            default ->
                throw name.position()
                        .createError("type " + Values.quoteText(name.text()) + " is not supported here; use"
                                + " BOOLEAN, INT, BIGINT, DECIMAL(p, s), REAL, DOUBLE, VARCHAR or TIMESTAMP(p)");
        };
        return type.withNullable(true);
    }

    private static DataType parseDecimalParameters(TokenCursor cursor, int maxPrecision) {
        int precision = 10;
        int scale = 0;
        if (cursor.acceptTokens("(")) {
            precision = readParameter(cursor, "precision", 1, maxPrecision);
            scale = cursor.acceptTokens(",") ? readParameter(cursor, "scale", 0, precision) : 0;
            cursor.expectToken(")");
        }
        return new DataType(DataType.Kind.DECIMAL, precision, scale, true);
    }

    private static DataType parseTimestampParameters(TokenCursor cursor) {
        int precision = DEFAULT_TIMESTAMP_PRECISION;
        if (cursor.acceptTokens("(")) {
            precision = readParameter(cursor, "precision", 0, 9);
            cursor.expectToken(")");
        }
        cursor.acceptTokens("WITHOUT", "TIME", "ZONE");
        return new DataType(DataType.Kind.TIMESTAMP, precision, 0, true);
    }

    private static int readParameter(TokenCursor cursor, String name, int minimum, int maximum) {
        return parseInteger(cursor.readValue("the " + name), "the " + name, minimum, maximum);
    }

    /** Parses a token as an integer in a closed range. */
    public static int parseInteger(Token token, String description, int minimum, int maximum) {
        if (token.text().matches("\\d{1,10}")) {
            long value = Long.parseLong(token.text());
            if (value >= minimum && value <= maximum) {
                return (int) value;
            }
        }
        throw token.position()
                .createError(description + " must be an integer from " + minimum + " to " + maximum + ", but is "
                        + token.formatForMessage());
    }
}
