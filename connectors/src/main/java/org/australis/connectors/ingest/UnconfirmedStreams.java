package org.australis.connectors.ingest;

import java.util.List;
import java.util.Set;

/**
 * The values of the stream column whose rows were skipped although no node could confirm that their stream does not exist, as in a
 * split. Such a stream lacks rows when it joins a run. Thread-safe.
 */
final class UnconfirmedStreams {
    private static final String SUFFIX = "unconfirmed-streams.v1";

    private final StateFiles files;
    private final Set<String> lines;

    UnconfirmedStreams(StateFiles files) {
        this.files = files;
        lines = files.readLines(SUFFIX);
    }

    /** It is durable when this returns. */
    synchronized void addValue(Object value) {
        if (!hasValue(value)) {
            files.appendLines(SUFFIX, List.of(formatLine(value)));
            lines.add(formatLine(value));
        }
    }

    synchronized boolean hasValue(Object value) {
        return lines.contains(formatLine(value));
    }

    private static String formatLine(Object value) {
        return RunDirectory.encodeName(value.toString());
    }
}
