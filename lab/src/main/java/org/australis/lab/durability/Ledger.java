package org.australis.lab.durability;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.regex.Pattern;

/** A text file with one line per confirmation: {@code v1 STATE SEGMENT_INDEX ROW_COUNT DIGEST;}. Torn lines are skipped. */
final class Ledger {
    private static final Pattern ENTRY = Pattern.compile("v1 (SPOOLED|ACKNOWLEDGED) ([0-9]+) ([0-9]+) (-?[0-9]+);");

    /** Who has confirmed a segment: the source's spool, or the cluster. */
    enum State {
        SPOOLED,
        ACKNOWLEDGED
    }

    /** One confirmation. */
    record Entry(State state, long segmentIndex, SegmentSummary summary) {}

    private final Path path;
    private final BlockingQueue<String> pendingLines = new LinkedBlockingQueue<>();

    Ledger(Path path) {
        this.path = path;
    }

    /** Does not block, and may be called on any thread. */
    void addEntry(State state, long segmentIndex, SegmentSummary summary) {
        pendingLines.add("v1 " + state + " " + segmentIndex + " " + summary.rowCount() + " " + summary.digest() + ";");
    }

    void writeEntries() throws IOException {
        List<String> lines = new ArrayList<>();
        pendingLines.drainTo(lines);
        Files.write(path, lines, CREATE, APPEND, SYNC);
    }

    List<Entry> readEntries() throws IOException {
        return ENTRY.matcher(Files.readString(path, StandardCharsets.ISO_8859_1))
                .results()
                .map(match -> new Entry(
                        State.valueOf(match.group(1)),
                        Long.parseLong(match.group(2)),
                        new SegmentSummary(Long.parseLong(match.group(3)), Long.parseLong(match.group(4)))))
                .toList();
    }
}
