package org.australis.client;

import java.nio.file.Path;
import java.util.function.Consumer;
import org.australis.client.source.PauseHandler;
import org.australis.client.source.RowAssertion;
import org.australis.protocol.source.Hole;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How a source keeps its unacknowledged segments, and how it handles holes and pauses.
 *
 * @param maxUnacknowledgedBytes sending blocks while this many bytes are unacknowledged
 * @param spoolDirectory where segments are synced before they are sent, so that the next source of this table that
 *     opens it sends them again; or null for temporary files that end with the process
 * @param holeListener gets, on the event loop, each span that the cluster lacks before an acknowledged segment and that
 *     the source no longer has, as after a restore of all nodes
 * @param pauseHandler null to have segments of paused streams refused
 * @param rowAssertion which segments a stream accepts before its restore time
 * @param failsWithoutSpace whether a segment for which the cluster lacks disk space fails with UNAVAILABLE, instead of waiting
 */
public record SourceOptions(
        long maxUnacknowledgedBytes,
        @Nullable Path spoolDirectory,
        Consumer<Hole> holeListener,
        @Nullable PauseHandler pauseHandler,
        RowAssertion rowAssertion,
        boolean failsWithoutSpace) {
    public static final long DEFAULT_MAX_SPOOL_BYTES = 16L << 30;

    private static final Logger LOG = LoggerFactory.getLogger(Source.class);

    public SourceOptions(
            long maxUnacknowledgedBytes,
            @Nullable Path spoolDirectory,
            Consumer<Hole> holeListener,
            @Nullable PauseHandler pauseHandler,
            RowAssertion rowAssertion) {
        this(maxUnacknowledgedBytes, spoolDirectory, holeListener, pauseHandler, rowAssertion, false);
    }

    /** Creates options that log each hole and have no pause handler. */
    public SourceOptions(long maxUnacknowledgedBytes, @Nullable Path spoolDirectory) {
        this(
                maxUnacknowledgedBytes,
                spoolDirectory,
                hole -> LOG.warn("The cluster lacks {}. Queries wait until it is sent again or abandoned", hole),
                null,
                RowAssertion.AFTER_ACKNOWLEDGEMENT);
    }

    public SourceOptions withHoleListener(Consumer<Hole> listener) {
        return new SourceOptions(
                maxUnacknowledgedBytes, spoolDirectory, listener, pauseHandler, rowAssertion, failsWithoutSpace);
    }

    public SourceOptions withPauseHandler(PauseHandler handler) {
        return new SourceOptions(
                maxUnacknowledgedBytes, spoolDirectory, holeListener, handler, rowAssertion, failsWithoutSpace);
    }

    /** Asserts that each segment has all rows of its span, also of one that a restored cluster has lost. See docs/restore.md. */
    public SourceOptions withAllRows() {
        return withRowAssertion(RowAssertion.ALWAYS);
    }

    public SourceOptions withRowAssertion(RowAssertion assertion) {
        return new SourceOptions(
                maxUnacknowledgedBytes, spoolDirectory, holeListener, pauseHandler, assertion, failsWithoutSpace);
    }

    /** For a source that forwards the segments of other programs, which keep them. */
    public SourceOptions withFailureWithoutSpace() {
        return new SourceOptions(
                maxUnacknowledgedBytes, spoolDirectory, holeListener, pauseHandler, rowAssertion, true);
    }

    /** Returns the options of a source that survives its own crash. */
    public static SourceOptions createDurable(Path spoolDirectory) {
        return new SourceOptions(DEFAULT_MAX_SPOOL_BYTES, spoolDirectory);
    }
}
