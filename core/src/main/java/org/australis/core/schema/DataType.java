package org.australis.core.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * A SQL type.
 *
 * @param precision fractional-second digits of a TIMESTAMP, or total digits of a DECIMAL; otherwise 0
 * @param scale fractional digits of a DECIMAL; otherwise 0
 * @param elementType the type of the elements of an ARRAY; otherwise null
 */
public record DataType(
        Kind kind,
        int precision,
        int scale,
        boolean nullable,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable DataType elementType) {
    /** The most digits of a DECIMAL that is stored in 64 bits. */
    public static final int MAX_NARROW_PRECISION = 18;

    /** The most digits of a DECIMAL that is stored in 128 bits. */
    public static final int MAX_WIDE_PRECISION = 38;

    /** A DECIMAL whose values each have their own scale. It is only the type of intermediate results, never of a column. */
    public static final DataType ARBITRARY_DECIMAL = new DataType(Kind.DECIMAL, Integer.MAX_VALUE, 0, true);

    public static final DataType BOOLEAN = of(Kind.BOOLEAN);
    public static final DataType INT = of(Kind.INT);
    public static final DataType BIGINT = of(Kind.BIGINT);
    public static final DataType REAL = of(Kind.REAL);
    public static final DataType DOUBLE = of(Kind.DOUBLE);
    public static final DataType VARCHAR = of(Kind.VARCHAR);
    public static final DataType BINARY = of(Kind.BINARY);
    public static final DataType INTERVAL = of(Kind.INTERVAL);
    public static final DataType TIMESTAMP = new DataType(Kind.TIMESTAMP, 9, 0, false);

    /**
     * A logical type. TIMESTAMP and INTERVAL are nanoseconds, DECIMAL is unscaled, BOOLEAN is 0 or 1, REAL is a double
     * that a float can hold, and ARRAY is JSON text.
     */
    public enum Kind {
        BOOLEAN(PhysicalType.INT),
        INT(PhysicalType.INT),
        BIGINT(PhysicalType.LONG),
        DECIMAL(PhysicalType.LONG),
        DOUBLE(PhysicalType.DOUBLE),
        VARCHAR(PhysicalType.BYTES),
        BINARY(PhysicalType.BYTES),
        TIMESTAMP(PhysicalType.LONG),
        INTERVAL(PhysicalType.LONG),
        REAL(PhysicalType.DOUBLE),
        ARRAY(PhysicalType.BYTES);

        private final PhysicalType physicalType;

        Kind(PhysicalType physicalType) {
            this.physicalType = physicalType;
        }
    }

    public DataType(Kind kind, int precision, int scale, boolean nullable) {
        this(kind, precision, scale, nullable, null);
    }

    public static DataType createArray(DataType elementType) {
        return new DataType(Kind.ARRAY, 0, 0, false, elementType.withNullable(true));
    }

    private static DataType of(Kind kind) {
        return new DataType(kind, 0, 0, false);
    }

    public PhysicalType physicalType() {
        return isWideDecimal() ? PhysicalType.BYTES : kind.physicalType;
    }

    /** Returns whether this is a DECIMAL whose unscaled values need more than 64 bits. */
    public boolean isWideDecimal() {
        return kind == Kind.DECIMAL && precision > MAX_NARROW_PRECISION;
    }

    public boolean isArbitraryDecimal() {
        return kind == Kind.DECIMAL && precision > MAX_WIDE_PRECISION;
    }

    public DataType withNullable(boolean isNullable) {
        return new DataType(kind, precision, scale, isNullable, elementType);
    }

    @Override
    public String toString() {
        return switch (kind) {
            case TIMESTAMP -> "TIMESTAMP(" + precision + ")";
            case DECIMAL -> isArbitraryDecimal() ? "DECIMAL" : "DECIMAL(" + precision + ", " + scale + ")";
            case ARRAY -> elementType + " ARRAY";
            default -> kind.name();
        };
    }
}
