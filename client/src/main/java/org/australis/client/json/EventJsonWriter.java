package org.australis.client.json;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.australis.client.lifecycle.AlertChange;
import org.australis.client.lifecycle.AlertRow;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.core.schema.AlertTiming;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;
import org.australis.core.wire.Json;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.jspecify.annotations.Nullable;

/** Writes the events of one subscription as JSON objects. */
public final class EventJsonWriter {
    private final JsonGenerator generator;
    private final Supplier<QueryDescription> query;

    /** {@code query} is called only for an event with a span, since a status may precede the query's description. */
    public EventJsonWriter(JsonGenerator generator, Supplier<QueryDescription> query) {
        this.generator = generator;
        this.query = query;
        generator.setRootValueSeparator(null);
    }

    /** Returns the {@code id} of each row: a hash of its key columns, which is the same before and after a correction. */
    public static List<String> computeRowIds(QueryDescription query, Batch rows) {
        return Arrays.stream(RowHash.hashKeys(rows, query.keyColumns()))
                .mapToObj(HexFormat.of()::toHexDigits)
                .toList();
    }

    /** Writes one object, on one line and without a line terminator. */
    public void writeEvent(QueryEvent event) throws IOException {
        writeEvent(event, null);
    }

    /** Like {@link #writeEvent(QueryEvent)}. A tentative event names {@code versionId} if that is a replacement. */
    public void writeEvent(QueryEvent event, @Nullable Long versionId) throws IOException {
        generator.writeStartObject();
        switch (event) {
            case QueryEvent.Stable stable -> {
                writeSpan("stable", stable.from(), stable.to());
                writeRows(stable.rows());
            }
            case QueryEvent.Tentative tentative -> {
                writeSpan("tentative", tentative.from(), tentative.to());
                writeRows(tentative.rows());
                JsonFields.writeMissing(generator, tentative.missing());
                if (tentative.versions().size() > 1) {
                    writeVersions(tentative);
                }
                if (versionId != null && versionId != query.get().firstId()) {
                    generator.writeNumberField("query_id", versionId);
                }
            }
            case QueryEvent.Undo undo -> writeSpan("undo", undo.from(), undo.to());
            case QueryEvent.Status status -> {
                generator.writeStringField("type", "status");
                JsonFields.writeEnum(generator, "state", status.state());
                JsonFields.writeMissing(generator, status.missing());
                if (status.fallback()) {
                    generator.writeBooleanField("fallback", true);
                }
            }
        }
        generator.writeEndObject();
    }

    /** Writes an {@code alert_timing} object. An unbounded duration is null. */
    public void writeAlertTiming(AlertTiming timing) throws IOException {
        generator.writeStartObject();
        generator.writeStringField("type", "alert_timing");
        writeDuration("withdrawal_delay_nanos", timing.withdrawalDelayNanos());
        writeDuration("id_retention_nanos", timing.idRetentionNanos());
        generator.writeEndObject();
    }

    /** Returns a change as one JSON object, without a line terminator. */
    public static String formatChange(QueryDescription query, AlertChange change) {
        return formatChange(query, change, Map.of());
    }

    /** Like {@link #formatChange(QueryDescription, AlertChange)}, with further text fields at the end. */
    public static String formatChange(QueryDescription query, AlertChange change, Map<String, String> extraFields) {
        StringWriter text = new StringWriter();
        try (JsonGenerator generator = Json.MAPPER.createGenerator(text)) {
            AlertRow row = change.row();
            generator.writeStartObject();
            JsonFields.writeEnum(generator, "type", change.type());
            generator.writeStringField("query", query.name());
            generator.writeStringField("id", row.formatId());
            if (!query.keyTolerances().isEmpty()) {
                generator.writeStringField(
                        "row_id", computeRowIds(query, row.toBatch()).getFirst());
            }
            JsonFields.writeTimestamp(generator, "time", row.getTime());
            generator.writeBooleanField("stable", change.stable());
            new EventJsonWriter(generator, () -> query).writeValues(query.schema(), row.batch(), row.index());
            JsonFields.writeMissing(generator, change.missing());
            for (Map.Entry<String, String> field : new TreeMap<>(extraFields).entrySet()) {
                generator.writeStringField(field.getKey(), field.getValue());
            }
            generator.writeEndObject();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return text.toString();
    }

    private void writeDuration(String name, long nanos) throws IOException {
        generator.writeObjectField(name, nanos == Timestamps.END ? null : nanos);
    }

    private void writeSpan(String type, long from, long to) throws IOException {
        generator.writeStringField("type", type);
        JsonFields.writeTimestamp(generator, "from", from);
        JsonFields.writeTimestamp(generator, "to", to);
    }

    private void writeVersions(QueryEvent.Tentative event) throws IOException {
        List<List<Integer>> rowIndexesByVersion = event.listRowIndexesByVersion();
        generator.writeArrayFieldStart("versions");
        for (int index = 0; index < event.versions().size(); index++) {
            generator.writeStartObject();
            generator.writeArrayFieldStart("row_indexes");
            for (int rowIndex : rowIndexesByVersion.get(index)) {
                generator.writeNumber(rowIndex);
            }
            generator.writeEndArray();
            JsonFields.writeMissing(generator, event.versions().get(index).missing());
            generator.writeEndObject();
        }
        generator.writeEndArray();
    }

    private void writeRows(Batch rows) throws IOException {
        generator.writeArrayFieldStart("rows");
        if (!rows.isEmpty()) {
            QueryDescription description = query.get();
            long[] ids = RowHash.hashKeys(rows, description.keyColumns());
            for (int row = 0; row < rows.rowCount(); row++) {
                generator.writeStartObject();
                generator.writeStringField("id", HexFormat.of().toHexDigits(ids[row]));
                JsonFields.writeTimestamp(generator, "time", rows.times()[row]);
                writeValues(description.schema(), rows, row);
                generator.writeEndObject();
            }
        }
        generator.writeEndArray();
    }

    private void writeValues(Schema schema, Batch rows, int row) throws IOException {
        generator.writeObjectFieldStart("values");
        for (int column = 0; column < schema.size(); column++) {
            generator.writeFieldName(schema.getField(column).name());
            Values.writeJson(generator, rows.getColumn(column), row, schema.getType(column));
        }
        generator.writeEndObject();
    }
}
