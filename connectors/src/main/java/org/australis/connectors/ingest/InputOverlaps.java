package org.australis.connectors.ingest;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.australis.core.time.Timestamps;

/**
 * Stores up to which time the spans of an input also have rows of its predecessor, such as a rotated file. A repetition of
 * the input alone cannot reproduce these spans.
 */
final class InputOverlaps {
    private static final String SUFFIX = "overlaps.v1";

    private final StateFiles files;

    /** The first accepted row, which identifies an input. */
    record FirstRow(long time, String stream) {
        private String formatKey() {
            return " " + time + " " + URLEncoder.encode(stream, StandardCharsets.UTF_8) + ";";
        }
    }

    InputOverlaps(StateFiles files) {
        this.files = files;
    }

    /** Returns the nanosecond after the predecessor's latest row, or BEGINNING. */
    long readOverlapEnd(FirstRow firstRow) {
        String key = firstRow.formatKey();
        return files.readLines(SUFFIX).stream()
                .filter(line -> line.endsWith(key))
                .mapToLong(line -> Long.parseLong(line.substring(0, line.length() - key.length())))
                .max()
                .orElse(Timestamps.BEGINNING);
    }

    void storeOverlapEnd(FirstRow firstRow, long overlapEnd) {
        files.appendLines(SUFFIX, List.of(overlapEnd + firstRow.formatKey()));
    }
}
