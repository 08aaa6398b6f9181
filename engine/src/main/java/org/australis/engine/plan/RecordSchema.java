package org.australis.engine.plan;

import java.util.List;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;

/** The columns of a record that several versions of a query have written. A version can append columns to those of its predecessor. */
public final class RecordSchema {
    private RecordSchema() {}

    /** Returns the columns of the first of {@code plans}, which admit the values of all later ones, and then the appended ones as nullable. */
    public static Schema mergeSchemas(List<QueryPlan> plans) {
        Schema first = plans.getFirst().schema();
        return first.append(plans.getLast().schema().fields().stream()
                .skip(first.size())
                .map(field -> new Field(field.name(), field.type().withNullable(true)))
                .toList());
    }
}
