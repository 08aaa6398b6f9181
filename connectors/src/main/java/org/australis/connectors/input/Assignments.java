package org.australis.connectors.input;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.core.value.Values;
import org.australis.engine.Projection;
import org.australis.engine.plan.Expression;
import org.australis.sql.QueryPlanner;
import org.jspecify.annotations.Nullable;

/** The compiled {@code set} option. Its expressions read the fields, as text, and {@code filename}. Thread-safe. */
final class Assignments {
    private static final String FILENAME = "filename";

    private final Schema schema;
    private final int[] fieldIndexes;
    private final List<Integer> columnIndexes = new ArrayList<>();
    private final Projection projection;
    private final String filename;

    Assignments(TableDefinition table, InputLayout layout, FieldNames names, String filename) {
        this.filename = filename;
        List<String> usedNames = names.listUsedFields(table, layout);
        List<Field> fields = new ArrayList<>();
        usedNames.forEach(name -> fields.add(createField(name)));
        if (names.findIndex(FILENAME) < 0) {
            fields.add(createField(FILENAME));
        }
        schema = new Schema(fields);
        fieldIndexes =
                fields.stream().mapToInt(field -> names.findIndex(field.name())).toArray();
        List<Expression> expressions = new ArrayList<>();
        layout.assignments().forEach((column, text) -> {
            int columnIndex = table.schema().indexOf(column);
            columnIndexes.add(columnIndex);
            expressions.add(QueryPlanner.compileExpression(
                    text, schema, table.schema().getType(columnIndex).withNullable(true)));
        });
        projection = Projection.compile(expressions);
    }

    /** Returns the table's column that each expression computes. */
    List<Integer> getColumnIndexes() {
        return columnIndexes;
    }

    /** Evaluates the expressions on the fields of each record. */
    Projection.Result evaluateRecords(List<@Nullable String[]> records) {
        BatchBuilder builder = new BatchBuilder(schema, records.size());
        for (@Nullable String[] fields : records) {
            for (int index = 0; index < fieldIndexes.length; index++) {
                Values.appendConverted(
                        builder.getColumn(index), fieldIndexes[index] < 0 ? filename : fields[fieldIndexes[index]]);
            }
            builder.endRow(0);
        }
        return projection.evaluate(builder.build());
    }

    private static Field createField(String name) {
        return new Field(FieldNames.normalizeName(name), DataType.VARCHAR.withNullable(true));
    }
}
