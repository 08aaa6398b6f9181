package org.australis.engine.plan;

/**
 * A non-null TIMESTAMP column whose distance from the result time is bounded.
 *
 * @param maxOffset the largest possible result time minus column value; 0 for a table's time column
 */
public record TimeColumn(int index, long maxOffset) {}
