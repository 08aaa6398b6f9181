package org.australis.cli;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.australis.client.AustralisClient;
import org.australis.client.SelectResult;
import org.australis.client.json.SelectJsonWriter;
import org.australis.core.batch.Batch;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.value.Values;
import org.australis.core.wire.Json;
import org.australis.protocol.admin.AdminMethods.StatementResult;
import org.australis.sql.statement.ScriptPart;
import org.jspecify.annotations.Nullable;

/** Prints the results of statements as their rows arrive. */
final class ResultPrinter {
    /** The widths of a table's columns fit this many rows at a time. */
    private static final int PAGE_ROW_COUNT = 1000;

    private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}&&[^\\n]]");

    private final Format format;
    private final PrintWriter output;
    private final PrintWriter messages;
    private final JsonGenerator json;

    /** JSON is one document for a script, as {@code POST /v1/sql} returns it. */
    enum Format {
        TABLE,
        CSV,
        JSONL,
        JSON
    }

    /** The formats for programs write messages to {@code errorOutput}. */
    ResultPrinter(Format format, PrintWriter output, PrintWriter errorOutput) throws IOException {
        this.format = format;
        this.output = output;
        messages = format == Format.TABLE ? output : errorOutput;
        json = Json.MAPPER.createGenerator(output).setRootValueSeparator(null);
    }

    /** Runs a script. {@code selectListener} gets each SELECT when it has started, and may close it to cancel it. */
    void runScript(AustralisClient client, String sql, Consumer<SelectResult> selectListener) throws IOException {
        if (format == Format.JSON) {
            json.writeStartObject();
            json.writeArrayFieldStart("results");
        }
        ScriptPart.runParts(ScriptPart.splitScript(ModelFiles.embedFiles(sql)), part -> {
            try {
                if (part.isSelect()) {
                    try (SelectResult result = client.select(part.formatScript())) {
                        selectListener.accept(result);
                        printSelect(result);
                    }
                } else {
                    for (StatementResult result : client.executeSql(part.formatScript())) {
                        printStatement(result);
                    }
                }
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        });
        if (format == Format.JSON) {
            json.writeEndArray();
            json.writeEndObject();
            json.writeRaw('\n');
            json.flush();
        }
    }

    private void printSelect(SelectResult result) throws IOException {
        if (format == Format.JSON) {
            SelectJsonWriter writer = new SelectJsonWriter(json, result.getSchema());
            while (result.hasNext()) {
                writer.writeRows(result.next());
                requireOpenOutput();
            }
            writer.writeEnd(result.getMessage());
        } else {
            printRows(result.getSchema(), result);
            messages.println(result.getMessage());
        }
    }

    private void printStatement(StatementResult result) throws IOException {
        if (format == Format.JSON) {
            json.writeObject(result);
            return;
        }
        if (!result.message().isEmpty()) {
            messages.println(result.message());
        }
        if (!result.columns().isEmpty()) {
            printRows(result.createSchema(), List.of(result.createBatch()).iterator());
        }
    }

    private void printRows(Schema schema, Iterator<Batch> batches) throws IOException {
        switch (format) {
            case TABLE -> printTable(schema, batches);
            case CSV -> {
                CsvWriter csv = new CsvWriter(output);
                csv.writeHeader(schema);
                while (batches.hasNext()) {
                    csv.writeRows(schema, batches.next());
                    csv.flush();
                    requireOpenOutput();
                }
                csv.flush();
            }
            case JSONL, JSON -> {
                while (batches.hasNext()) {
                    printJsonLines(schema, batches.next());
                }
            }
        }
    }

    private void printTable(Schema schema, Iterator<Batch> batches) throws IOException {
        int[] widths = new int[schema.size()];
        List<List<String>> lines = new ArrayList<>(
                List.of(schema.fields().stream().map(Field::name).toList()));
        while (batches.hasNext()) {
            Batch rows = batches.next();
            for (int row = 0; row < rows.rowCount(); row++) {
                List<String> cells = new ArrayList<>();
                CsvWriter.formatRow(schema, rows, row).forEach(text -> cells.add(formatCell(text)));
                lines.add(cells);
            }
            if (lines.size() >= PAGE_ROW_COUNT) {
                TextTable.printLines(output, lines, widths);
                lines.clear();
                requireOpenOutput();
            }
        }
        TextTable.printLines(output, lines, widths);
    }

    /** Escapes the characters that a terminal would interpret. */
    private static String formatCell(@Nullable String text) {
        return text == null
                ? "NULL"
                : CONTROL_CHARACTER
                        .matcher(text)
                        .replaceAll(match ->
                                "\\\\x%02x".formatted((int) match.group().charAt(0)));
    }

    private void printJsonLines(Schema schema, Batch rows) throws IOException {
        for (int row = 0; row < rows.rowCount(); row++) {
            json.writeStartObject();
            for (int column = 0; column < schema.size(); column++) {
                json.writeFieldName(schema.getField(column).name());
                Values.writeJson(json, rows.getColumn(column), row, schema.getType(column));
            }
            json.writeEndObject();
            json.writeRaw('\n');
        }
        json.flush();
        requireOpenOutput();
    }

    private void requireOpenOutput() throws IOException {
        if (output.checkError()) {
            throw new IOException("cannot write to standard output");
        }
    }
}
