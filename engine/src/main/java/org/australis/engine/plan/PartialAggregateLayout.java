package org.australis.engine.plan;

import java.util.List;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;

/** The columns in which a PARTIAL aggregation passes its state to the FINAL one. */
public final class PartialAggregateLayout {
    private PartialAggregateLayout() {}

    public static List<Field> listStateFields(List<AggregateCall> calls) {
        return calls.stream()
                .map(call -> new Field(call.result().name(), DataType.BINARY))
                .toList();
    }
}
