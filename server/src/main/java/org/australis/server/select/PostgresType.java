package org.australis.server.select;

import java.util.Locale;
import java.util.stream.Stream;
import org.australis.core.schema.DataType;
import org.jspecify.annotations.Nullable;

/** The types of PostgreSQL that a column can have, and those of parameters. */
public enum PostgresType {
    BOOL(16, 1, "boolean"),
    BYTEA(17, -1, "bytea"),
    NAME(19, 64, "name"),
    INT8(20, 8, "bigint"),
    INT2(21, 2, "smallint"),
    INT4(23, 4, "integer"),
    TEXT(25, -1, "text"),
    OID(26, 4, "oid"),
    JSON(114, -1, "json"),
    FLOAT4(700, 4, "real"),
    FLOAT8(701, 8, "double precision"),
    VARCHAR(1043, -1, "character varying"),
    DATE(1082, 4, "date"),
    TIMESTAMP(1114, 8, "timestamp without time zone"),
    TIMESTAMPTZ(1184, 8, "timestamp with time zone"),
    INTERVAL(1186, 16, "interval"),
    NUMERIC(1700, -1, "numeric");

    private final int oid;
    private final int length;
    private final String sqlName;

    PostgresType(int oid, int length, String sqlName) {
        this.oid = oid;
        this.length = length;
        this.sqlName = sqlName;
    }

    public static PostgresType fromDataType(DataType type) {
        return switch (type.kind()) {
            case BOOLEAN -> BOOL;
            case INT -> INT4;
            case BIGINT -> INT8;
            case DECIMAL -> NUMERIC;
            case REAL -> FLOAT4;
            case DOUBLE -> FLOAT8;
            case VARCHAR -> TEXT;
            case BINARY -> BYTEA;
            case TIMESTAMP -> TIMESTAMPTZ;
            case INTERVAL -> INTERVAL;
            case ARRAY -> JSON;
        };
    }

    public static @Nullable PostgresType findByOid(int oid) {
        return Stream.of(values()).filter(type -> type.oid == oid).findFirst().orElse(null);
    }

    public int getOid() {
        return oid;
    }

    /** Returns the size of a value in bytes, or -1 if that varies. */
    public int getLength() {
        return length;
    }

    public String getSqlName() {
        return sqlName;
    }

    public String getInternalName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
