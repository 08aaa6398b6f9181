package org.australis.engine.plan;

import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;

/** SEMI and ANTI joins return the left columns only. */
public enum JoinType {
    INNER,
    LEFT,
    SEMI,
    ANTI;

    Schema deriveSchema(Schema left, Schema right) {
        return switch (this) {
            case INNER -> left.append(right.fields());
            case LEFT ->
                left.append(right.fields().stream()
                        .map(field -> new Field(field.name(), field.type().withNullable(true)))
                        .toList());
            case SEMI, ANTI -> left;
        };
    }
}
