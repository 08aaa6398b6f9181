package org.australis.core.schema;

/** The array type that stores a column. The ordinals are part of the wire format. */
public enum PhysicalType {
    INT,
    LONG,
    DOUBLE,
    BYTES
}
