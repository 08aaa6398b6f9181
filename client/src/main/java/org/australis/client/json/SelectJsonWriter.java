package org.australis.client.json;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import org.australis.core.batch.Batch;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.value.Values;

/** Writes the result of one SELECT as a JSON object. Its last field is the message, which only a complete result has. */
public final class SelectJsonWriter {
    private final JsonGenerator generator;
    private final Schema schema;

    /** Writes what precedes the rows. */
    public SelectJsonWriter(JsonGenerator generator, Schema schema) throws IOException {
        this.generator = generator;
        this.schema = schema;
        generator.writeStartObject();
        generator.writeObjectField(
                "columns", schema.fields().stream().map(Field::name).toList());
        generator.writeObjectField(
                "types",
                schema.fields().stream().map(field -> field.type().toString()).toList());
        generator.writeArrayFieldStart("rows");
    }

    public void writeRows(Batch rows) throws IOException {
        for (int row = 0; row < rows.rowCount(); row++) {
            generator.writeStartArray();
            for (int column = 0; column < schema.size(); column++) {
                Values.writeJson(generator, rows.getColumn(column), row, schema.getType(column));
            }
            generator.writeEndArray();
        }
    }

    public void writeEnd(String message) throws IOException {
        generator.writeEndArray();
        generator.writeStringField("message", message);
        generator.writeEndObject();
    }
}
