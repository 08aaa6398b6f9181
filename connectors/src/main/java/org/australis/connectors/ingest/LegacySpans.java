package org.australis.connectors.ingest;

import java.util.HashMap;
import java.util.Map;
import org.australis.core.time.Timestamps;

/**
 * The time up to which an earlier release has read each stream on this machine. Those releases read a quoted empty field
 * as NULL, so input that repeats these spans must too.
 */
final class LegacySpans {
    private static final String SUFFIX = "legacy-spans.v1";

    private final StateFiles files;
    private final Map<String, Long> endsByEncodedStream = new HashMap<>();

    /** {@code boundaries} are those that the earlier releases have stored. */
    LegacySpans(StateFiles files, Map<String, Long> boundaries) {
        this.files = files;
        addEnds(boundaries);
    }

    /** Adds what other runs have stored. A line that a crash has cut is ignored. */
    void loadEnds() {
        for (String line : files.readLines(SUFFIX)) {
            String[] fields = line.split("[ ;]", -1);
            if (fields.length == 3) {
                endsByEncodedStream.merge(fields[0], Long.parseLong(fields[1]), Math::max);
            }
        }
    }

    /** Stores the ends of a spool of an earlier release, by stream. */
    void storeEnds(Map<String, Long> ends) {
        files.appendLines(
                SUFFIX,
                ends.entrySet().stream()
                        .filter(end -> end.getValue() > getEnd(end.getKey()))
                        .map(end -> RunDirectory.encodeName(end.getKey()) + " " + end.getValue() + ";")
                        .toList());
        addEnds(ends);
    }

    long getEnd(String stream) {
        return endsByEncodedStream.getOrDefault(RunDirectory.encodeName(stream), Timestamps.BEGINNING);
    }

    boolean isEmpty() {
        return endsByEncodedStream.isEmpty();
    }

    private void addEnds(Map<String, Long> ends) {
        ends.forEach((stream, end) -> endsByEncodedStream.merge(RunDirectory.encodeName(stream), end, Math::max));
    }
}
