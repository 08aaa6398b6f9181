package org.australis.engine.plan;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import org.australis.core.schema.Field;

/** One function of {@link PlanNode.OrderedOver}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "node")
public sealed interface OrderedCall {
    Field result();

    /** ROW_NUMBER, RANK or DENSE_RANK. */
    record Rank(Ranking ranking) implements OrderedCall {
        @Override
        public Field result() {
            return ranking.createField();
        }
    }

    /** LEAD, or LAG if {@code offset} is negative. Without such a row, it is the current row's {@code defaultColumn}. */
    record Offset(int argument, int defaultColumn, int offset, Field result) implements OrderedCall {}

    /** An aggregate over a frame of rows. */
    record Aggregate(AggregateCall call, RowFrame frame) implements OrderedCall {
        @Override
        public Field result() {
            return call.result();
        }
    }
}
