package org.australis.connectors.input;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.StringWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.core.value.Values;
import org.australis.core.wire.Json;
import org.australis.sql.syntax.SqlText;

/**
 * JSON Lines with the column values of rows that {@code ingest} has already converted. The first key of each line tells
 * a reader not to convert them again.
 */
public final class ConvertedRows {
    /** Earlier releases wrote files with this suffix, and without the key. */
    public static final String ABANDONED_SUFFIX = ".abandoned.jsonl";

    private static final String VERSION_KEY = "$australis_row";
    private static final int VERSION = 1;
    private static final String VERSION_PREFIX = "{\"" + VERSION_KEY + "\":" + VERSION + ",";
    /** Tools that filter JSON may add whitespace. */
    private static final Pattern FIRST_KEY = Pattern.compile("\\s*\\{\\s*\"" + Pattern.quote(VERSION_KEY) + "\"");

    private ConvertedRows() {}

    public static String formatRow(Schema schema, Batch rows, int row) throws IOException {
        StringWriter text = new StringWriter();
        try (JsonGenerator generator = Json.MAPPER.createGenerator(text)) {
            generator.writeStartObject();
            generator.writeNumberField(VERSION_KEY, VERSION);
            for (int column = 0; column < schema.size(); column++) {
                generator.writeFieldName(schema.getField(column).name());
                Values.writeJson(generator, rows.getColumn(column), row, schema.getType(column));
            }
            generator.writeEndObject();
        }
        return text.toString();
    }

    public static String removeVersion(String line) {
        return line.startsWith(VERSION_PREFIX) ? "{" + line.substring(VERSION_PREFIX.length()) : line;
    }

    static boolean isConverted(Input input, String firstRecord) {
        return FIRST_KEY.matcher(firstRecord).lookingAt() || input.filename().endsWith(ABANDONED_SUFFIX);
    }

    /** Returns a layout that takes each value as it is. Only the columns that {@code firstRecord} lacks keep their assignments. */
    static InputLayout createLayout(TableDefinition table, InputLayout layout, String firstRecord) {
        FieldNames keys = new FieldNames(new JsonLinesFormat(List.of()).listKeys(firstRecord));
        SequencedMap<String, SqlText> assignments = new LinkedHashMap<>(layout.assignments());
        assignments.keySet().removeIf(column -> keys.findIndex(column) >= 0);
        List<String> fieldNames = Stream.concat(
                        keys.listNames().stream(),
                        table.schema().fields().stream().map(Field::name))
                .toList();
        return new InputLayout(
                null,
                fieldNames,
                new NullMarker(null),
                layout.commentPrefix(),
                assignments,
                layout.marker(),
                layout.markerTime());
    }
}
