package org.australis.engine.plan;

import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;

/**
 * An aggregate of one input column.
 *
 * @param argument the column index, or -1 for COUNT(*)
 * @param argumentType the type of the original argument, also in the FINAL phase; BIGINT for COUNT(*)
 */
public record AggregateCall(Kind kind, int argument, DataType argumentType, boolean distinct, Field result) {
    /** The aggregate functions. */
    public enum Kind {
        COUNT,
        SUM,
        AVG,
        MIN,
        MAX
    }
}
