package org.australis.connectors.input;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.australis.core.AustralisException;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.TableDefinition;
import org.australis.core.value.Values;
import org.australis.sql.logical.Types;
import org.jspecify.annotations.Nullable;

/** Which field or {@code set} expression supplies each column of a table. Thread-safe. */
final class ColumnSources {
    final ConversionRules rules;
    final int fieldCount;
    final DataType[] types;
    final @Nullable Assignments assignments;

    /** For each column, the index of its expression or else of its field. The other is -1, and both may be. */
    final int[] expressionIndexes;

    final int[] fieldIndexes;

    /** For each field that is read and has a mask, the index of the Boolean field that says where it is NULL. */
    final Map<Integer, Integer> maskIndexesByField = new HashMap<>();

    ColumnSources(Input input, ConversionRules rules, FieldNames names, boolean appliesMasks) {
        this.rules = rules;
        fieldCount = names.size();
        validateNames(input, rules.table(), rules.layout(), names);
        try {
            assignments =
                    rules.layout().assignments().isEmpty() ? null : new Assignments(rules, names, input.filename());
        } catch (AustralisException exception) {
            throw AustralisException.invalid(
                    input.name() + ": " + exception.getMessage() + "; the fields are " + names);
        }
        List<Field> columns = rules.table().schema().fields();
        List<Integer> assignedColumns = assignments == null ? List.of() : assignments.getColumnIndexes();
        types = columns.stream().map(Field::type).toArray(DataType[]::new);
        expressionIndexes =
                IntStream.range(0, columns.size()).map(assignedColumns::indexOf).toArray();
        fieldIndexes = columns.stream()
                .mapToInt(column -> rules.layout().isAssigned(column.name()) ? -1 : names.findIndex(column.name()))
                .toArray();
        assignedColumns.forEach(
                column -> readRenamedInteger(column, columns.get(column).name(), names));
        for (String name : appliesMasks ? names.listUsedFields(rules.table(), rules.layout()) : List.<String>of()) {
            int maskIndex = names.findMaskIndex(name);
            if (maskIndex >= 0) {
                maskIndexesByField.put(names.findIndex(name), maskIndex);
            }
        }
    }

    /** Returns the type of the column that a field supplies without an expression, or null. */
    @Nullable
    DataType findColumnType(int fieldIndex) {
        return IntStream.range(0, types.length)
                .filter(column -> fieldIndexes[column] == fieldIndex)
                .mapToObj(column -> types[column])
                .findFirst()
                .orElse(null);
    }

    /** An assignment that only renames an id gets the checks of a field, which a CAST lacks. */
    private void readRenamedInteger(int column, String columnName, FieldNames names) {
        String sourceField = rules.layout().findSourceField(columnName);
        int field = sourceField == null ? -1 : names.findIndex(sourceField);
        if (field >= 0 && Types.isInteger(types[column]) && findColumnType(field) == null) {
            fieldIndexes[column] = field;
            expressionIndexes[column] = -1;
        }
    }

    /** Returns whether the field is the value of a VARCHAR or BINARY column. */
    boolean isStringField(int fieldIndex) {
        return IntStream.range(0, types.length)
                .filter(column -> fieldIndexes[column] == fieldIndex)
                .anyMatch(column -> switch (types[column].kind()) {
                    case VARCHAR, BINARY -> true;
                    default -> false;
                });
    }

    private static void validateNames(Input input, TableDefinition table, InputLayout layout, FieldNames names) {
        List<String> missingColumns = names.listMissingColumns(table, layout);
        if (!missingColumns.isEmpty()) {
            throw AustralisException.invalid(
                    input.name() + ": neither the columns option nor the set option names column '"
                            + String.join("', '", missingColumns) + "' of table '" + table.name() + "'");
        }
        for (String name : names.listUsedFields(table, layout)) {
            if (names.isRepeated(name)) {
                throw AustralisException.invalid(input.name() + ": several fields are named " + Values.quoteText(name));
            }
        }
    }
}
