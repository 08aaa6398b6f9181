package org.australis.connectors.ingest;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.ClusterStatus.StreamStatus;

/** The streams that another machine was sending when the cluster was restored, so that this one cannot know what is lost. */
final class RestoredStreams {
    /** The state file with a line {@code RESTORE_TIME STREAM} for each. The first run's boundary would otherwise hide it. */
    private static final String SUFFIX = "restores.v1";

    private final StateFiles stateFiles;
    private Set<String> lines = Set.of();

    RestoredStreams(StateFiles stateFiles) {
        this.stateFiles = stateFiles;
    }

    /** Returns the time before which a locked stream may lack unknown spans, or BEGINNING. {@code sentBoundary} is this machine's. */
    long findLossEnd(StreamStatus status, long sentBoundary) {
        if (status.restoreTime() <= status.findLastBoundary()) {
            return Timestamps.BEGINNING;
        }
        String line = status.restoreTime() + " " + URLEncoder.encode(status.name(), StandardCharsets.UTF_8);
        if (!lines.contains(line)) {
            lines = stateFiles.readLines(SUFFIX);
        }
        if (!lines.contains(line)) {
            if (sentBoundary != Timestamps.BEGINNING && sentBoundary >= status.rowsEnd()) {
                return Timestamps.BEGINNING;
            }
            stateFiles.appendLines(SUFFIX, List.of(line));
        }
        return status.restoreTime();
    }
}
