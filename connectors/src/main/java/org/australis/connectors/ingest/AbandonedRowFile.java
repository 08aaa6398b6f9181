package org.australis.connectors.ingest;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.SYNC;

import com.fasterxml.jackson.core.JsonGenerator;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.core.schema.TableDefinition;
import org.australis.core.value.Values;
import org.australis.core.wire.Json;
import org.australis.runtime.Directories;
import org.jspecify.annotations.Nullable;

/**
 * The rows that cannot enter the record, as JSON Lines in {@code TABLE.abandoned.jsonl}. The file is only appended to.
 * Each line of an earlier run cancels one equal row, so that repeated input adds nothing. Thread-safe.
 */
final class AbandonedRowFile {
    private final Path directory;
    private final Path path;
    private final TableDefinition table;
    private final Consumer<String> messages;
    private @Nullable Long2IntOpenHashMap earlierCountsByHash;
    private volatile long rowCount;

    AbandonedRowFile(Path directory, TableDefinition table, Consumer<String> messages) {
        this.directory = directory;
        this.table = table;
        this.messages = messages;
        path = directory.resolve(URLEncoder.encode(table.name(), StandardCharsets.UTF_8) + ".abandoned.jsonl");
    }

    /** Returns when {@code rows} would survive a power loss. */
    synchronized void appendRows(Batch rows) {
        if (rows.isEmpty()) {
            return;
        }
        try {
            Long2IntOpenHashMap counts = earlierCountsByHash == null ? openFile() : earlierCountsByHash;
            earlierCountsByHash = counts;
            StringBuilder text = new StringBuilder();
            for (int row = 0; row < rows.rowCount(); row++) {
                String line = formatRow(rows, row);
                long hash = hashLine(line);
                if (counts.get(hash) > 0) {
                    counts.addTo(hash, -1);
                } else {
                    text.append(line).append('\n');
                }
            }
            Files.writeString(path, text, CREATE, APPEND, SYNC);
        } catch (IOException exception) {
            throw new UncheckedIOException(
                    "cannot write " + path + " (" + exception + "); pass a writable directory with --spool", exception);
        }
        if (rowCount == 0) {
            messages.accept("rows of an abandoned span cannot enter the record; they are kept in " + path);
        }
        rowCount = rowCount + rows.rowCount();
    }

    /** Returns a clause for a progress line, or an empty string. */
    String describeRows() {
        return rowCount == 0 ? "" : "; " + rowCount + " rows of abandoned spans are in " + path;
    }

    /** Creates the file durably, ends a line that a crash has cut, and counts the lines by their hash. */
    private Long2IntOpenHashMap openFile() throws IOException {
        Directories.createPrivate(directory);
        Files.writeString(path, "", CREATE, APPEND, SYNC);
        try (FileChannel parent = FileChannel.open(directory, READ)) {
            parent.force(true);
        }
        Long2IntOpenHashMap counts = new Long2IntOpenHashMap();
        long byteCount = 0;
        try (BufferedReader reader =
                new BufferedReader(new InputStreamReader(Files.newInputStream(path), StandardCharsets.UTF_8))) {
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                counts.addTo(hashLine(line), 1);
                byteCount += line.getBytes(StandardCharsets.UTF_8).length + 1;
            }
        }
        if (byteCount > Files.size(path)) {
            Files.writeString(path, "\n", APPEND, SYNC);
        }
        return counts;
    }

    private String formatRow(Batch rows, int row) throws IOException {
        StringWriter text = new StringWriter();
        try (JsonGenerator generator = Json.MAPPER.createGenerator(text)) {
            generator.writeStartObject();
            for (int column = 0; column < table.schema().size(); column++) {
                generator.writeFieldName(table.schema().getField(column).name());
                Values.writeJson(
                        generator, rows.getColumn(column), row, table.schema().getType(column));
            }
            generator.writeEndObject();
        }
        return text.toString();
    }

    private static long hashLine(String line) {
        return line.chars().asLongStream().reduce(line.length(), (hash, character) -> RowHash.mix(hash + character));
    }
}
