package org.australis.cli;

import java.io.IOException;
import java.io.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.australis.client.json.EventJsonWriter;
import org.australis.client.lifecycle.AlertChange;
import org.australis.client.lifecycle.AlertRow;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.batch.Batch;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.jspecify.annotations.Nullable;

/** Prints a header, then one record per row and per undo. Stable output alone needs only the query's own columns. */
final class CsvEventPrinter implements SubscribeCommand.EventPrinter {
    private static final List<String> EVENT_COLUMNS = List.of("_event", "_from", "_to", "_id", "_time");

    private final CsvWriter writer;
    private final Supplier<QueryDescription> query;
    private final boolean stableOnly;
    private boolean headerWritten;

    CsvEventPrinter(Writer output, Supplier<QueryDescription> query, boolean stableOnly) throws IOException {
        writer = new CsvWriter(output);
        this.query = query;
        this.stableOnly = stableOnly;
    }

    @Override
    public void printEvent(QueryEvent event) throws IOException {
        Schema schema = query.get().schema();
        writeHeaderOnce(schema);
        switch (event) {
            case QueryEvent.Stable stable -> writeRows("stable", stable.from(), stable.to(), stable.rows());
            case QueryEvent.Tentative tentative ->
                writeRows("tentative", tentative.from(), tentative.to(), tentative.rows());
            case QueryEvent.Undo undo ->
                writeRecord(
                        formatEventFields("undo", undo.from(), undo.to(), null, null),
                        Collections.<@Nullable String>nCopies(schema.size(), null));
            case QueryEvent.Status _ -> {}
        }
        writer.flush();
    }

    /** Prints one record per change. Its type is in {@code _event}, and it has no span. */
    void printChanges(List<AlertChange> changes) throws IOException {
        Schema schema = query.get().schema();
        writeHeaderOnce(schema);
        for (AlertChange change : changes) {
            AlertRow row = change.row();
            writeRecord(
                    formatEventFields(
                            StatusPrinter.formatEnum(change.type()),
                            Timestamps.BEGINNING,
                            Timestamps.END,
                            row.formatId(),
                            Timestamps.format(row.getTime())),
                    CsvWriter.formatRow(schema, row.batch(), row.index()));
        }
        writer.flush();
    }

    private void writeHeaderOnce(Schema schema) throws IOException {
        if (!headerWritten) {
            headerWritten = true;
            writeRecord(EVENT_COLUMNS, schema.fields().stream().map(Field::name).toList());
        }
    }

    private void writeRows(String type, long from, long to, Batch rows) throws IOException {
        QueryDescription description = query.get();
        List<String> ids = EventJsonWriter.computeRowIds(description, rows);
        for (int row = 0; row < rows.rowCount(); row++) {
            writeRecord(
                    formatEventFields(type, from, to, ids.get(row), Timestamps.format(rows.times()[row])),
                    CsvWriter.formatRow(description.schema(), rows, row));
        }
    }

    private void writeRecord(List<? extends @Nullable String> eventFields, List<? extends @Nullable String> values)
            throws IOException {
        List<@Nullable String> fields = new ArrayList<>();
        if (!stableOnly) {
            fields.addAll(eventFields);
        }
        fields.addAll(values);
        writer.writeRecord(fields);
    }

    private static List<@Nullable String> formatEventFields(
            String type, long from, long to, @Nullable String id, @Nullable String time) {
        return Arrays.<@Nullable String>asList(
                type,
                from == Timestamps.BEGINNING ? null : Timestamps.format(from),
                to == Timestamps.END ? null : Timestamps.format(to),
                id,
                time);
    }
}
