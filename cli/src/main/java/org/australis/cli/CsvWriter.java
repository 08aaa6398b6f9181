package org.australis.cli;

import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvGenerator;
import java.io.ByteArrayOutputStream;
import java.io.Flushable;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.value.Values;
import org.jspecify.annotations.Nullable;

/** Writes RFC 4180 records. NULL is an empty field, and an empty string is a quoted one. Text with surrounding whitespace is quoted. */
final class CsvWriter implements Flushable {
    /** Text that a spreadsheet would evaluate. Signed numbers and coordinates, such as -00:12:34, are not matched. */
    private static final Pattern FORMULA = Pattern.compile(
            "\\s*(?:[=@]|[+-](?:.*(?:[(|!=*/^&<>]|(?<![\\d.][eE])[+-])|\\s*(?!Infinity$)[\\p{L}$_]))", Pattern.DOTALL);

    private final CsvGenerator generator;

    CsvWriter(Writer output) throws IOException {
        generator = new CsvFactory()
                .enable(CsvGenerator.Feature.STRICT_CHECK_FOR_QUOTING)
                .createGenerator(output);
    }

    /** Returns the fields of one row of a batch. */
    static List<@Nullable String> formatRow(Schema schema, Batch rows, int row) {
        List<@Nullable String> fields = new ArrayList<>();
        for (int column = 0; column < schema.size(); column++) {
            fields.add(Values.formatText(rows.getColumn(column), row, schema.getType(column)));
        }
        return fields;
    }

    /** Returns the records of {@code batches} in UTF-8. */
    static byte[] encodeRows(Schema schema, List<Batch> batches) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        CsvWriter csv = new CsvWriter(new OutputStreamWriter(bytes, StandardCharsets.UTF_8));
        for (Batch rows : batches) {
            csv.writeRows(schema, rows);
        }
        csv.flush();
        return bytes.toByteArray();
    }

    void writeHeader(Schema schema) throws IOException {
        writeRecord(schema.fields().stream().map(Field::name).toList());
    }

    void writeRows(Schema schema, Batch rows) throws IOException {
        for (int row = 0; row < rows.rowCount(); row++) {
            generator.writeStartArray();
            for (int column = 0; column < schema.size(); column++) {
                writeValue(schema.getType(column), rows.getColumn(column), row);
            }
            generator.writeEndArray();
        }
    }

    /** Writes a record. A field that would be a formula gets a leading apostrophe, so that it stays text. */
    void writeRecord(List<? extends @Nullable String> fields) throws IOException {
        generator.writeStartArray();
        for (String field : fields) {
            writeField(field);
        }
        generator.writeEndArray();
    }

    /** Has the effect of {@link #writeField} with the value's text. Only text can need quotes or be a formula. */
    private void writeValue(DataType type, Column column, int row) throws IOException {
        if (column.isNull(row)) {
            writeField(null);
            return;
        }
        switch (type.kind()) {
            case INT -> generator.writeNumber(((Column.Ints) column).values()[row]);
            case BIGINT -> generator.writeNumber(((Column.Longs) column).values()[row]);
            case BOOLEAN, DECIMAL, DOUBLE, REAL, TIMESTAMP ->
                generator.writeRawValue(Values.formatText(column, row, type));
            default -> writeField(Values.formatText(column, row, type));
        }
    }

    private void writeField(@Nullable String field) throws IOException {
        if (field == null || field.isEmpty()) {
            generator.writeRawValue(field == null ? "" : "\"\"");
        } else {
            boolean isFormula = !Character.isLetterOrDigit(field.charAt(0))
                    && FORMULA.matcher(field).lookingAt();
            writeText(isFormula ? "'" + field : field);
        }
    }

    private void writeText(String text) throws IOException {
        if (text.trim().length() == text.length()) {
            generator.writeString(text);
        } else {
            generator.writeRawValue('"' + text.replace("\"", "\"\"") + '"');
        }
    }

    @Override
    public void flush() throws IOException {
        generator.flush();
    }
}
