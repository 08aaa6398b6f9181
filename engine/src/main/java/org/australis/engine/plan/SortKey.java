package org.australis.engine.plan;

/** One ORDER BY term. */
public record SortKey(int column, boolean descending, boolean nullsFirst) {}
