package org.australis.engine.plan;

import java.util.List;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;

/**
 * An aggregate of one input column.
 *
 * @param argument the column index, or -1 for COUNT(*)
 * @param argumentType the type of the original argument, also in the FINAL phase; BIGINT for COUNT(*)
 * @param order for ARG_MIN, ARG_MAX and ARRAY_AGG, the order of the rows, in which ties break by the argument. A row is
 *     ignored if its first term is NULL.
 */
public record AggregateCall(
        Kind kind, int argument, DataType argumentType, boolean distinct, Field result, List<SortKey> order) {
    public AggregateCall(Kind kind, int argument, DataType argumentType, boolean distinct, Field result) {
        this(kind, argument, argumentType, distinct, result, List.of());
    }

    /** The aggregate functions. */
    public enum Kind {
        COUNT,
        SUM,
        AVG,
        MIN,
        MAX,
        VAR_POP,
        VAR_SAMP,
        STDDEV_POP,
        STDDEV_SAMP,
        ARG_MIN,
        ARG_MAX,
        ARRAY_AGG
    }
}
