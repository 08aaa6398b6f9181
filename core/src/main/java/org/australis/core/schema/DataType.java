package org.australis.core.schema;

/**
 * A SQL type.
 *
 * @param precision fractional-second digits of a TIMESTAMP, or total digits (at most 18) of a DECIMAL; otherwise 0
 * @param scale fractional digits of a DECIMAL; otherwise 0
 */
public record DataType(Kind kind, int precision, int scale, boolean nullable) {
    public static final DataType BOOLEAN = of(Kind.BOOLEAN);
    public static final DataType INT = of(Kind.INT);
    public static final DataType BIGINT = of(Kind.BIGINT);
    public static final DataType DOUBLE = of(Kind.DOUBLE);
    public static final DataType VARCHAR = of(Kind.VARCHAR);
    public static final DataType BINARY = of(Kind.BINARY);
    public static final DataType INTERVAL = of(Kind.INTERVAL);
    public static final DataType TIMESTAMP = new DataType(Kind.TIMESTAMP, 9, 0, false);

    /** A logical type. TIMESTAMP and INTERVAL are nanoseconds, DECIMAL is unscaled, and BOOLEAN is 0 or 1. */
    public enum Kind {
        BOOLEAN(PhysicalType.INT),
        INT(PhysicalType.INT),
        BIGINT(PhysicalType.LONG),
        DECIMAL(PhysicalType.LONG),
        DOUBLE(PhysicalType.DOUBLE),
        VARCHAR(PhysicalType.BYTES),
        BINARY(PhysicalType.BYTES),
        TIMESTAMP(PhysicalType.LONG),
        INTERVAL(PhysicalType.LONG);

        private final PhysicalType physicalType;

        Kind(PhysicalType physicalType) {
            this.physicalType = physicalType;
        }
    }

    private static DataType of(Kind kind) {
        return new DataType(kind, 0, 0, false);
    }

    public PhysicalType physicalType() {
        return kind.physicalType;
    }

    public DataType withNullable(boolean isNullable) {
        return new DataType(kind, precision, scale, isNullable);
    }

    @Override
    public String toString() {
        return switch (kind) {
            case TIMESTAMP -> "TIMESTAMP(" + precision + ")";
            case DECIMAL -> "DECIMAL(" + precision + ", " + scale + ")";
            default -> kind.name();
        };
    }
}
