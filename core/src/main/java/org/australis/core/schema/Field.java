package org.australis.core.schema;

/** A named, typed column. */
public record Field(String name, DataType type) {}
