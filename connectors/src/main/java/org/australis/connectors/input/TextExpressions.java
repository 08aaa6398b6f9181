package org.australis.connectors.input;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.engine.Projection;
import org.australis.sql.QueryPlanner;
import org.australis.sql.syntax.SqlText;

/** Compiles SQL expressions over text fields, once for all inputs that have the same fields. Thread-safe. */
final class TextExpressions {
    static final String FILENAME = "filename";

    private final Map<Key, Projection> projections = new ConcurrentHashMap<>();

    /** An expression, and the type that its value is cast to. */
    record Target(SqlText text, DataType type) {}

    private record Key(Schema schema, List<Target> targets) {}

    static Schema createSchema(List<String> fieldNames) {
        return new Schema(fieldNames.stream()
                .map(name -> new Field(FieldNames.normalizeName(name), DataType.VARCHAR.withNullable(true)))
                .toList());
    }

    Projection compileProjection(Schema schema, List<Target> targets) {
        return projections.computeIfAbsent(
                new Key(schema, targets),
                _ -> Projection.compile(targets.stream()
                        .map(target -> QueryPlanner.compileExpression(
                                target.text(), schema, target.type().withNullable(true)))
                        .toList()));
    }
}
