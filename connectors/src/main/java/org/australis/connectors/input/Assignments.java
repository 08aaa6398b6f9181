package org.australis.connectors.input;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.DataType;
import org.australis.core.schema.PhysicalType;
import org.australis.core.schema.Schema;
import org.australis.core.value.Values;
import org.australis.engine.Projection;
import org.australis.sql.syntax.SqlText;
import org.jspecify.annotations.Nullable;

/** The compiled {@code set} option. Its expressions read the fields, as text, and {@code filename}. Thread-safe. */
final class Assignments {
    /** The element at {@code steps} in a field. {@code expressionIndex} is the first expression that reads it. */
    private record Element(int field, List<Object> steps, int expressionIndex) {}

    private final int[] fieldIndexes;
    private final SequencedMap<String, Element> elementsByName = new LinkedHashMap<>();
    private final List<Integer> columnIndexes = new ArrayList<>();
    private final Projection projection;
    private final NullMarker nullMarker;
    private final String filename;

    Assignments(ConversionRules rules, FieldNames names, String filename) {
        this.filename = filename;
        nullMarker = rules.layout().nullMarker();
        Schema tableSchema = rules.table().schema();
        List<String> argumentNames = new ArrayList<>(names.listExpressionFields(rules.layout()));
        if (names.findIndex(TextExpressions.FILENAME) < 0) {
            argumentNames.addAll(
                    new FieldNames(List.of(TextExpressions.FILENAME)).listExpressionFields(rules.layout()));
        }
        fieldIndexes = argumentNames.stream().mapToInt(names::findIndex).toArray();
        List<TextExpressions.Target> targets = new ArrayList<>();
        rules.layout().assignments().forEach((column, text) -> {
            columnIndexes.add(tableSchema.indexOf(column));
            targets.add(new TextExpressions.Target(
                    bindElements(text, names, targets.size()), tableSchema.getType(columnIndexes.getLast())));
        });
        argumentNames.addAll(elementsByName.keySet());
        projection = rules.expressions().compileProjection(TextExpressions.createSchema(argumentNames), targets);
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
        List<Projection.Failure> failures = new ArrayList<>();
        Column[] columns = Stream.concat(
                        Arrays.stream(fieldIndexes)
                                .mapToObj(field ->
                                        field < 0 ? createColumn(rowCount, _ -> filename) : fieldColumns.apply(field)),
                        elementsByName.values().stream()
                                .map(element -> extractElements(
                                        element, fieldColumns.apply(element.field()), rowCount, failures)))
                .toArray(Column[]::new);
        Projection.Result result = projection.evaluate(new Batch(rowCount, new long[rowCount], columns));
        failures.addAll(result.failures());
        return new Projection.Result(result.batch(), failures);
    }

    /** Replaces each path with a subscript by the quoted name of an argument. */
    private SqlText bindElements(SqlText expression, FieldNames names, int expressionIndex) {
        StringBuilder text = new StringBuilder(expression.text());
        for (FieldPath path : FieldPath.listPaths(expression).reversed()) {
            if (!path.hasSubscript()) {
                continue;
            }
            String name = FieldNames.normalizeName(path.formatName());
            text.replace(path.startOffset(), path.endOffset(), '"' + name.replace("\"", "\"\"") + '"');
            path.listSources().entrySet().stream()
                    .filter(source -> names.findIndex(source.getKey()) >= 0)
                    .findFirst()
                    .filter(source -> !source.getValue().isEmpty())
                    .ifPresent(source -> elementsByName.putIfAbsent(
                            name, new Element(names.findIndex(source.getKey()), source.getValue(), expressionIndex)));
        }
        return new SqlText(text.toString(), expression.start());
    }

    private Column extractElements(Element element, Column arrays, int rowCount, List<Projection.Failure> failures) {
        return createColumn(rowCount, row -> {
            try {
                String json = Values.formatText(arrays, row, DataType.VARCHAR);
                String text = json == null ? null : JsonElements.findElement(json, element.steps());
                return nullMarker.matchesField(text) ? null : text;
            } catch (AustralisException exception) {
                failures.add(
                        new Projection.Failure(row, element.expressionIndex(), String.valueOf(exception.getMessage())));
                return null;
            }
        });
    }

    private static Column createColumn(int rowCount, IntFunction<@Nullable String> texts) {
        ColumnBuilder builder = new ColumnBuilder(PhysicalType.BYTES, rowCount);
        for (int row = 0; row < rowCount; row++) {
            Values.appendConverted(builder, texts.apply(row));
        }
        return builder.build();
    }
}
