package org.australis.connectors.ingest;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.australis.connectors.input.ConvertedRows;
import org.australis.connectors.input.LineFiles;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * Rows that do not enter the record, as JSON Lines in {@code TABLE.abandoned.jsonl} or a similar file. The
 * file is only appended to. Each line of an earlier run or of another origin cancels one equal row, so that repeated input adds nothing.
 * Thread-safe.
 */
final class AbandonedRowFile {
    private final Path path;
    private final TableDefinition table;
    private final Consumer<String> messages;
    private final Set<String> reportedCauses = new HashSet<>();
    private final Map<Object, Long2IntOpenHashMap> countsByOrigin = new HashMap<>();
    private @Nullable Long2IntOpenHashMap storedCountsByHash;

    /** Only the rows before this time can have several origins, so later ones take no memory. */
    private long overlapEnd = Timestamps.BEGINNING;

    private volatile long rowCount;

    AbandonedRowFile(Path directory, TableDefinition table, String suffix, Consumer<String> messages) {
        this.table = table;
        this.messages = messages;
        path = directory.resolve(URLEncoder.encode(table.name(), StandardCharsets.UTF_8) + suffix);
    }

    synchronized void extendOverlap(long time) {
        overlapEnd = Math.max(overlapEnd, time);
    }

    /** Returns when {@code rows} would survive a power loss. Each {@code cause} is reported once. {@code origin} identifies the input or a recovered spool. */
    synchronized void appendRows(Batch rows, String cause, Object origin) {
        if (rows.isEmpty()) {
            return;
        }
        try {
            Long2IntOpenHashMap counts = storedCountsByHash == null ? countLines() : storedCountsByHash;
            storedCountsByHash = counts;
            Long2IntOpenHashMap originCounts = countsByOrigin.computeIfAbsent(origin, _ -> new Long2IntOpenHashMap());
            List<Long> overlappingHashes = new ArrayList<>();
            List<String> lines = new ArrayList<>();
            Batch wholeRows = rows.conformTo(table.schema());
            for (int row = 0; row < rows.rowCount(); row++) {
                String line = ConvertedRows.formatRow(table.schema(), wholeRows, row);
                long hash = hashLine(line);
                if (counts.get(hash) > originCounts.get(hash)) {
                    originCounts.addTo(hash, 1);
                } else {
                    lines.add(line);
                    if (rows.times()[row] < overlapEnd) {
                        overlappingHashes.add(hash);
                    }
                }
            }
            LineFiles.appendLines(path, lines);
            for (long hash : overlappingHashes) {
                counts.addTo(hash, 1);
                originCounts.addTo(hash, 1);
            }
        } catch (IOException exception) {
            // A retry counts the lines again, since a part of them may have been written.
            storedCountsByHash = null;
            countsByOrigin.clear();
            throw new UncheckedIOException(
                    "cannot write " + path + " (" + exception + "); pass a writable directory with --spool", exception);
        }
        if (reportedCauses.add(cause)) {
            messages.accept(cause + "; they are kept in " + path);
        }
        rowCount = rowCount + rows.rowCount();
    }

    /** Returns a clause for a progress line, or an empty string. {@code spanKind} is a plural. */
    String describeRows(String spanKind) {
        return rowCount == 0 ? "" : "; " + rowCount + " rows of " + spanKind + " are in " + path;
    }

    private Long2IntOpenHashMap countLines() throws IOException {
        Long2IntOpenHashMap counts = new Long2IntOpenHashMap();
        LineFiles.visitLines(path, line -> counts.addTo(hashLine(line), 1));
        return counts;
    }

    /** The lines of earlier releases have no version. */
    private static long hashLine(String line) {
        String text = ConvertedRows.removeVersion(line);
        return text.chars().asLongStream().reduce(text.length(), (hash, character) -> RowHash.mix(hash + character));
    }
}
