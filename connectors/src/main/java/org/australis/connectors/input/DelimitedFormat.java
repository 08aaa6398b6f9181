package org.australis.connectors.input;

import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.AustralisException;
import org.jspecify.annotations.Nullable;

/** CSV and similar text. An empty field is NULL. Records without any value, and repeats of the header, hold no row. */
final class DelimitedFormat implements RecordFormat {
    private final Delimiter delimiter;
    private final FieldNames names;
    private final int requiredFieldCount;
    private final int firstNamedField;
    private final boolean hasEmptyStrings;

    DelimitedFormat(Delimiter delimiter, List<String> fieldNames) {
        this(delimiter, fieldNames, false);
    }

    private DelimitedFormat(Delimiter delimiter, List<String> fieldNames, boolean hasEmptyStrings) {
        this.hasEmptyStrings = hasEmptyStrings;
        this.delimiter = delimiter;
        names = new FieldNames(fieldNames);
        requiredFieldCount = countFieldsUpToLastValue(fieldNames);
        firstNamedField = IntStream.range(0, fieldNames.size())
                .filter(index -> names.findIndex(fieldNames.get(index)) >= 0)
                .findFirst()
                .orElse(0);
    }

    /** A {@code header} with malformed quoting has no fields. */
    static DelimitedFormat fromHeader(Delimiter delimiter, String header) {
        List<String> fieldNames = delimiter.splitFieldsIfValid(header);
        // A writer that quotes every name also quotes NULL, and so must one that separates fields by whitespace.
        boolean quotesNull = delimiter.toAsciiByte() == ' '
                || fieldNames.stream().allMatch(name -> name.isEmpty() || header.contains('"' + name + '"'));
        return new DelimitedFormat(delimiter, fieldNames, !quotesNull);
    }

    /** Returns whether a quoted empty field is an empty string. Otherwise it is NULL, as an unquoted one is. */
    boolean hasEmptyStrings() {
        return hasEmptyStrings;
    }

    boolean hasSameFields(RecordFormat other) {
        return other instanceof DelimitedFormat delimited
                && delimiter.equals(delimited.delimiter)
                && hasEmptyStrings == delimited.hasEmptyStrings
                && names.listNames().equals(delimited.names.listNames());
    }

    Delimiter getDelimiter() {
        return delimiter;
    }

    @Override
    public FieldNames getFieldNames() {
        return names;
    }

    @Override
    public @Nullable String @Nullable [] parseFields(String text) {
        List<String> fields = delimiter.splitFields(text);
        int valueCount = countFieldsUpToLastValue(fields);
        if (valueCount == 0) {
            return null;
        }
        if (fields.size() < requiredFieldCount || valueCount > names.size()) {
            throw AustralisException.invalid("the row has " + fields.size() + " fields separated by " + delimiter
                    + "; expected " + requiredFieldCount);
        }
        if (isHeader(fields)) {
            return null;
        }
        @Nullable String[] values = new String[names.size()];
        for (int index = 0; index < valueCount; index++) {
            values[index] = fields.get(index).isEmpty() ? null : fields.get(index);
        }
        if (hasEmptyStrings && text.contains("\"\"")) {
            // Doubling each pair of quotes keeps the field boundaries, and gives a quoted empty field content.
            List<String> markedFields = delimiter.splitFieldsIfValid(text.replace("\"\"", "\"\"\"\""));
            for (int index = 0; index < Math.min(values.length, markedFields.size()); index++) {
                if (values[index] == null && !markedFields.get(index).isEmpty()) {
                    values[index] = "";
                }
            }
        }
        return values;
    }

    @Override
    public boolean hasOpenQuote(String line) {
        return delimiter.hasOpenQuote(line);
    }

    /** Returns true for a field of each repeat of the header. {@code field} has one character per byte. */
    boolean mayBeHeader(int index, FieldCursor field) {
        if (index != firstNamedField || field.isEmpty()) {
            return false;
        }
        String name = names.getName(index);
        boolean differsAtOnce = field.charAt(0) <= '9' && !name.isEmpty() && field.charAt(0) != name.charAt(0);
        return !differsAtOnce && name.equalsIgnoreCase(field.toString());
    }

    private boolean isHeader(List<String> fields) {
        return fields.get(firstNamedField).equalsIgnoreCase(names.getName(firstNamedField))
                && IntStream.range(0, requiredFieldCount)
                        .allMatch(index -> names.getName(index).equals(FieldNames.SKIPPED)
                                || fields.get(index).equalsIgnoreCase(names.getName(index)));
    }

    /** Spreadsheets pad rows with empty fields. */
    private static int countFieldsUpToLastValue(List<String> fields) {
        int count = fields.size();
        while (count > 0 && fields.get(count - 1).isEmpty()) {
            count--;
        }
        return count;
    }
}
