package org.australis.connectors.ingest;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How input is sent.
 *
 * @param layoutOptions overrides of the table's options that describe the input
 * @param inputId identifies a followed file, a pipe or a topic and its group on this machine, or is null
 * @param speed event time per wall-clock time, or infinity to send as fast as the cluster acknowledges
 * @param finalBoundary the boundary that the streams reach at the end at least; {@code Timestamps.END} closes them
 * @param skipsCommittedSpans whether rows of committed spans are counted and skipped, and not compared
 * @param spoolRoot the directory of the spools and of the abandoned rows
 * @param usesSpool whether unbounded input is spooled
 * @param spoolBoundaryDirectory where a copy of the {@link StateFiles} moves with the spool, or null
 * @param boundaryDirectories where all runs of this machine share the {@link StateFiles}, in the order of preference
 */
public record IngestOptions(
        Map<String, String> layoutOptions,
        StreamSelection streams,
        Mode mode,
        @Nullable String inputId,
        BoundaryOptions boundaries,
        double speed,
        long finalBoundary,
        boolean skipsCommittedSpans,
        Path spoolRoot,
        boolean usesSpool,
        @Nullable Path spoolBoundaryDirectory,
        List<Path> boundaryDirectories) {
    /** Begins the {@code inputId} of an anonymous pipe. Runs with the same such id read consecutive parts of one input. */
    public static final String ANONYMOUS_PIPE_PREFIX = "pipe:";

    /** The kind of input. */
    public enum Mode {
        /** It is read whole and sorted. */
        FILES,
        /** Rows are sent before it ends. After a crash or an error, it is continued or repeated. */
        REPEATABLE,
        /** Like REPEATABLE, and the run itself can read it again. */
        FOLLOWED_FILE,
        /** Rows are sent before it ends, and the spool has their only copy. */
        UNREPEATABLE,
        /** Rows are sent before it ends, and the feed resumes after its acknowledged rows. */
        TOPIC
    }

    boolean writesSpool() {
        return usesSpool && isUnbounded();
    }

    /** Returns whether the spool has the only copy of the rows that were read. */
    boolean spoolsOnlyCopy() {
        return usesSpool && (mode == Mode.REPEATABLE || mode == Mode.UNREPEATABLE);
    }

    @Nullable
    String findAnonymousPipeId() {
        return inputId != null && inputId.startsWith(ANONYMOUS_PIPE_PREFIX) ? inputId : null;
    }

    boolean followsFileWithClock() {
        return mode == Mode.FOLLOWED_FILE && boundaries.maxLag() != null;
    }

    boolean isPipeOrFollowedFile() {
        return mode == Mode.REPEATABLE || mode == Mode.FOLLOWED_FILE;
    }

    boolean isUnbounded() {
        return mode != Mode.FILES;
    }
}
