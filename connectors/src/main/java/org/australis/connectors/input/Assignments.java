package org.australis.connectors.input;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.PhysicalType;
import org.australis.core.schema.Schema;
import org.australis.core.value.Values;
import org.australis.engine.Projection;
import org.jspecify.annotations.Nullable;

/** The compiled {@code set} option. Its expressions read the fields, as text, and {@code filename}. Thread-safe. */
final class Assignments {
    private final int[] fieldIndexes;
    private final List<Integer> columnIndexes = new ArrayList<>();
    private final Projection projection;
    private final String filename;

    Assignments(ConversionRules rules, FieldNames names, String filename) {
        this.filename = filename;
        Schema tableSchema = rules.table().schema();
        List<String> argumentNames = new ArrayList<>(names.listExpressionFields(rules.layout()));
        if (names.findIndex(TextExpressions.FILENAME) < 0) {
            argumentNames.addAll(
                    new FieldNames(List.of(TextExpressions.FILENAME)).listExpressionFields(rules.layout()));
        }
        Schema schema = TextExpressions.createSchema(argumentNames);
        fieldIndexes = argumentNames.stream().mapToInt(names::findIndex).toArray();
        List<TextExpressions.Target> targets = new ArrayList<>();
        rules.layout().assignments().forEach((column, text) -> {
            columnIndexes.add(tableSchema.indexOf(column));
            targets.add(new TextExpressions.Target(text, tableSchema.getType(columnIndexes.getLast())));
        });
        projection = rules.expressions().compileProjection(schema, targets);
    }

    /** Returns the table's column that each expression computes. */
    List<Integer> getColumnIndexes() {
        return columnIndexes;
    }

    boolean readsField(int field) {
        return Arrays.stream(fieldIndexes).anyMatch(index -> index == field);
    }

    /** Evaluates the expressions on the fields of each record. */
    Projection.Result evaluateRecords(List<@Nullable String[]> records) {
        return evaluateColumns(records.size(), field -> createColumn(records.size(), row -> records.get(row)[field]));
    }

    /** {@code fieldColumns} returns the text of a field that an expression reads. */
    Projection.Result evaluateColumns(int rowCount, IntFunction<Column> fieldColumns) {
        Column[] columns = Arrays.stream(fieldIndexes)
                .mapToObj(field -> field < 0 ? createColumn(rowCount, _ -> filename) : fieldColumns.apply(field))
                .toArray(Column[]::new);
        return projection.evaluate(new Batch(rowCount, new long[rowCount], columns));
    }

    private static Column createColumn(int rowCount, IntFunction<@Nullable String> texts) {
        ColumnBuilder builder = new ColumnBuilder(PhysicalType.BYTES, rowCount);
        for (int row = 0; row < rowCount; row++) {
            Values.appendConverted(builder, texts.apply(row));
        }
        return builder.build();
    }
}
