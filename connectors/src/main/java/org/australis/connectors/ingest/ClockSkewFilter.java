package org.australis.connectors.ingest;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.connectors.input.Rejection;
import org.australis.connectors.input.RowChunk;
import org.australis.connectors.input.StreamAssigner;
import org.australis.core.batch.Batch;
import org.australis.core.schema.ClockSkew;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * Rejects the rows and markers beyond {@code max_clock_skew} like other bad records, before they advance the boundary.
 * The cluster would refuse their whole segment. They must be ahead of both this machine's clock and a node's, since
 * either may be wrong. It also rejects the records that an earlier run has rejected by its clock.
 */
final class ClockSkewFilter {
    /** The state file with a digest of each record that the clock has rejected. */
    private static final String REJECTION_LIST = "rejections.v1";

    private static final String REPEATED_CAUSE =
            "an earlier run has rejected the record as late, as ahead of the clock or for its stream";

    /** Precede the digest of a record that was ahead of the clock, and of one that a changed {@code max_clock_skew} has admitted. */
    private static final String AHEAD_PREFIX = "ahead ";

    private static final String ADMITTED_PREFIX = "admitted ";

    /** The digests of the records ahead of the clock. An accepted record follows the first {@link #passedDigestCount}. */
    private final List<String> aheadDigests = new ArrayList<>();

    private int passedDigestCount;
    private final UnknownStreamRows unknownStreamRows = new UnknownStreamRows();
    private final Supplier<TableDefinition> definition;
    private ClockSkew skew;
    private final String timeColumn;
    /** The node's wall clock minus the local monotonic clock. */
    private final LongSupplier nodeClockOffset;

    private final @Nullable StateFiles stateFiles;
    private final DigestSet earlierDigests;
    private @Nullable ReadPosition position;

    /** Returns the value that identifies the stream of a row. */
    interface StreamValueReader {
        @Nullable
        Object readStreamValue(Batch rows, int row);
    }

    /** With null {@code stateFiles}, rejections are neither stored nor repeated. */
    ClockSkewFilter(
            Supplier<TableDefinition> definition, LongSupplier nodeClockOffset, @Nullable StateFiles stateFiles) {
        this.definition = definition;
        TableDefinition table = definition.get();
        skew = ClockSkew.fromTable(table);
        timeColumn = table.schema().getField(table.timeColumn()).name();
        this.nodeClockOffset = nodeClockOffset;
        this.stateFiles = stateFiles;
        earlierDigests = new DigestSet(Optional.ofNullable(stateFiles)
                .flatMap(files -> files.findWritablePath(REJECTION_LIST))
                .map(Path::getParent)
                .orElse(Path.of(System.getProperty("java.io.tmpdir"))));
    }

    /** Call it once the earlier runs of the input have ended. {@code fileId} is that of a file that is followed with {@code --max-lag}. */
    void loadState(@Nullable String fileId) {
        if (stateFiles != null) {
            stateFiles.visitLines(REJECTION_LIST, earlierDigests::addText);
            position = fileId == null ? null : new ReadPosition(stateFiles, fileId, timeColumn);
        }
    }

    /** It also makes the passed rejections final, since their admission would make the sent rows after them late. */
    void storeReadPosition(long boundary) {
        List<String> passedDigests = aheadDigests.subList(0, passedDigestCount);
        storeLines(passedDigests);
        passedDigests.clear();
        passedDigestCount = 0;
        if (position != null) {
            position.storePosition(boundary);
        }
    }

    /** {@code isSpanSent} tells whether an earlier run has passed the row with a given index. */
    RowChunk filterChunk(RowChunk chunk, StreamValueReader streams, IntPredicate isSpanSent) {
        long clockTime =
                Math.max(Timestamps.fromInstant(Instant.now()), nodeClockOffset.getAsLong() + System.nanoTime());
        skew = ClockSkew.fromTable(definition.get());
        long limit = skew.computeLimit(clockTime);
        OptionalLong marker = chunk.getMarker();
        List<String> newLines = new ArrayList<>();
        if (stateFiles != null) {
            newLines.addAll(unknownStreamRows.addRejections(chunk.getRejections(), ClockSkewFilter::computeDigest));
        }
        IntFunction<@Nullable String> findCause = row -> {
            long time =
                    marker.isPresent() ? marker.getAsLong() : chunk.getRows().times()[row];
            if (marker.isPresent() ? time > limit : time >= limit) {
                String cause = skew.describeExcess(time, clockTime);
                String digest = computeRowDigest(chunk, row, streams);
                newLines.addAll(List.of(skew.maxNanos() + " " + digest, AHEAD_PREFIX + digest));
                if (stateFiles != null) {
                    aheadDigests.add(digest);
                }
                return cause;
            }
            if (!earlierDigests.isEmpty() && isRejectedAgain(chunk, row, streams, isSpanSent, newLines)) {
                return REPEATED_CAUSE;
            }
            passedDigestCount = aheadDigests.size();
            return null;
        };
        String markerCause = marker.isPresent() ? findCause.apply(0) : null;
        RowChunk result = markerCause != null
                ? RowChunk.createRejected(chunk.createRejection(0, null, markerCause))
                : chunk.rejectRows(timeColumn, findCause);
        storeLines(newLines);
        if (position == null) {
            return result;
        }
        position.recordChunk(chunk);
        return position.rejectLateRows(result, rejections -> storeClockRejections(result, rejections, streams));
    }

    /** {@code rejections} are those of rows of {@code chunk}. */
    void storeClockRejections(RowChunk chunk, List<Rejection> rejections, StreamValueReader streams) {
        if (stateFiles != null && !rejections.isEmpty()) {
            Set<Long> lineNumbers = rejections.stream().map(Rejection::line).collect(Collectors.toSet());
            storeLines(IntStream.range(0, chunk.getRows().rowCount())
                    .filter(row -> lineNumbers.contains(chunk.getLineNumber(row)))
                    .mapToObj(row -> computeRowDigest(chunk, row, streams))
                    .toList());
        }
    }

    /** Call it before anything is sent to the streams that have {@code streamValues} in the stream column. */
    void acquireStreams(List<Object> streamValues) {
        storeLines(unknownStreamRows.acquireStreams(streamValues));
    }

    /** A record that was ahead of the clock is admitted once {@code max_clock_skew} has changed, unless its span is sent. */
    private boolean isRejectedAgain(
            RowChunk chunk, int row, StreamValueReader streams, IntPredicate isSpanSent, List<String> newLines) {
        String digest = computeRowDigest(chunk, row, streams);
        if (earlierDigests.containsText(digest)) {
            return true;
        }
        if (!earlierDigests.containsText(AHEAD_PREFIX + digest)
                || earlierDigests.containsText(ADMITTED_PREFIX + digest)) {
            return false;
        }
        if (earlierDigests.containsText(skew.maxNanos() + " " + digest)
                || (chunk.getMarker().isEmpty() && isSpanSent.test(row))) {
            aheadDigests.add(digest);
            return true;
        }
        newLines.add(ADMITTED_PREFIX + digest);
        return false;
    }

    private void storeLines(List<String> lines) {
        if (stateFiles != null && !lines.isEmpty()) {
            stateFiles.appendLines(
                    REJECTION_LIST,
                    lines.stream()
                            .filter(line -> !earlierDigests.containsText(line))
                            .toList());
        }
    }

    private static String computeRowDigest(RowChunk chunk, int row, StreamValueReader streams) {
        return computeDigest(
                chunk.createRejection(row, null, REPEATED_CAUSE),
                chunk.getMarker().isPresent()
                        ? ""
                        : StreamAssigner.formatStreamLabel(
                                String.valueOf(streams.readStreamValue(chunk.getRows(), row))));
    }

    /** The inputs of two streams may have equal names and lines. */
    private static String computeDigest(Rejection rejection, String streamLabel) {
        String filename = rejection.file().substring(rejection.file().lastIndexOf('/') + 1);
        return StateFiles.computeDigest(streamLabel + " " + filename + " " + rejection.line() + " " + rejection.text());
    }
}
