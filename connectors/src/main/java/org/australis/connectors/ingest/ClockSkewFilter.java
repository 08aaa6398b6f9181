package org.australis.connectors.ingest;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.australis.connectors.input.Rejection;
import org.australis.connectors.input.RowChunk;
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
    private Set<String> earlierDigests = Set.of();
    private @Nullable ReadPosition position;

    /** With null {@code stateFiles}, rejections are neither stored nor repeated. */
    ClockSkewFilter(
            Supplier<TableDefinition> definition, LongSupplier nodeClockOffset, @Nullable StateFiles stateFiles) {
        this.definition = definition;
        TableDefinition table = definition.get();
        skew = ClockSkew.fromTable(table);
        timeColumn = table.schema().getField(table.timeColumn()).name();
        this.nodeClockOffset = nodeClockOffset;
        this.stateFiles = stateFiles;
    }

    /** Call it once the earlier runs of the input have ended. {@code fileId} is that of a file that is followed with {@code --max-lag}. */
    void loadState(@Nullable String fileId) {
        if (stateFiles != null) {
            earlierDigests = stateFiles.readLines(REJECTION_LIST);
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
    RowChunk filterChunk(RowChunk chunk, IntPredicate isSpanSent) {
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
                String digest = computeDigest(chunk.createRejection(row, timeColumn, cause));
                newLines.addAll(List.of(skew.maxNanos() + " " + digest, AHEAD_PREFIX + digest));
                if (stateFiles != null) {
                    aheadDigests.add(digest);
                }
                return cause;
            }
            if (!earlierDigests.isEmpty() && isRejectedAgain(chunk, row, isSpanSent, newLines)) {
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
        return position.rejectLateRows(result, this::storeClockRejections);
    }

    void storeClockRejections(List<Rejection> rejections) {
        storeLines(rejections.stream().map(ClockSkewFilter::computeDigest).toList());
    }

    /** Call it before anything is sent to the streams that have {@code streamValues} in the stream column. */
    void acquireStreams(List<Object> streamValues) {
        storeLines(unknownStreamRows.acquireStreams(streamValues));
    }

    /** A record that was ahead of the clock is admitted once {@code max_clock_skew} has changed, unless its span is sent. */
    private boolean isRejectedAgain(RowChunk chunk, int row, IntPredicate isSpanSent, List<String> newLines) {
        String digest = computeDigest(chunk.createRejection(row, timeColumn, REPEATED_CAUSE));
        if (earlierDigests.contains(digest)) {
            return true;
        }
        if (!earlierDigests.contains(AHEAD_PREFIX + digest) || earlierDigests.contains(ADMITTED_PREFIX + digest)) {
            return false;
        }
        if (earlierDigests.contains(skew.maxNanos() + " " + digest)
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
                            .filter(line -> !earlierDigests.contains(line))
                            .toList());
        }
    }

    private static String computeDigest(Rejection rejection) {
        String filename = rejection.file().substring(rejection.file().lastIndexOf('/') + 1);
        return StateFiles.computeDigest(filename + " " + rejection.line() + " " + rejection.text());
    }
}
