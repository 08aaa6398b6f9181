package org.australis.engine.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate of one input column.
 *
 * @param argument the column index, or -1 for COUNT(*)
 * @param argumentType the type of the original argument, also in the FINAL phase; BIGINT for COUNT(*)
 * @param order for ARG_MIN, ARG_MAX and ARRAY_AGG, the order of the rows, in which ties break by the argument. A row is
 *     ignored if its first term is NULL. For a covariance, a correlation or a regression, its only term is the independent variable.
 * @param cutoff null, or a finite value such that a MAX of doubles ignores those below it, and a MIN those above it.
 *     The consumer must reject a group whose result is then NULL, and the aggregation may omit it.
 * @param fraction that of a percentile, from 0 to 1, and otherwise null
 */
public record AggregateCall(
        Kind kind,
        int argument,
        DataType argumentType,
        boolean distinct,
        Field result,
        List<SortKey> order,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Double cutoff,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Double fraction) {
    public AggregateCall(
            Kind kind, int argument, DataType argumentType, boolean distinct, Field result, List<SortKey> order) {
        this(kind, argument, argumentType, distinct, result, order, null, null);
    }

    public AggregateCall(Kind kind, int argument, DataType argumentType, boolean distinct, Field result) {
        this(kind, argument, argumentType, distinct, result, List.of());
    }

    public AggregateCall withCutoff(@Nullable Double newCutoff) {
        return new AggregateCall(kind, argument, argumentType, distinct, result, order, newCutoff, fraction);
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
        ARRAY_AGG,
        PERCENTILE_CONT,
        PERCENTILE_DISC,
        COVAR_POP,
        COVAR_SAMP,
        CORR,
        REGR_SLOPE,
        REGR_INTERCEPT,
        REGR_R2;

        /** Returns whether the state of a group has each of its values. */
        public boolean retainsAllValues() {
            return this == ARRAY_AGG || this == PERCENTILE_CONT || this == PERCENTILE_DISC;
        }
    }
}
