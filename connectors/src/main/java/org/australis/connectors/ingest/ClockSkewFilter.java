package org.australis.connectors.ingest;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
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
final class ClockSkewFilter implements ChunkFilter {
    /** The state file with a digest of each record that the clock has rejected. */
    private static final String REJECTION_LIST = "rejections.v1";

    private static final String REPEATED_CAUSE =
            "an earlier run has rejected the record as late or as ahead of the clock";

    private final ClockSkew skew;
    private final String timeColumn;
    /** The node's wall clock minus the local monotonic clock. */
    private final LongSupplier nodeClockOffset;

    private final @Nullable StateFiles stateFiles;
    private Set<String> earlierDigests = Set.of();
    private @Nullable ReadPosition position;

    /** With null {@code stateFiles}, rejections are neither stored nor repeated. */
    ClockSkewFilter(TableDefinition table, LongSupplier nodeClockOffset, @Nullable StateFiles stateFiles) {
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

    void storeReadPosition(long boundary) {
        if (position != null) {
            position.storePosition(boundary);
        }
    }

    @Override
    public RowChunk filterChunk(RowChunk chunk) {
        long clockTime =
                Math.max(Timestamps.fromInstant(Instant.now()), nodeClockOffset.getAsLong() + System.nanoTime());
        long limit = skew.computeLimit(clockTime);
        OptionalLong marker = chunk.getMarker();
        List<Rejection> newRejections = new ArrayList<>();
        IntFunction<@Nullable String> findCause = row -> {
            long time =
                    marker.isPresent() ? marker.getAsLong() : chunk.getRows().times()[row];
            if (marker.isPresent() ? time > limit : time >= limit) {
                newRejections.add(chunk.createRejection(row, timeColumn, skew.describeExcess(time, clockTime)));
                return newRejections.getLast().cause();
            }
            return !earlierDigests.isEmpty()
                            && earlierDigests.contains(
                                    computeDigest(chunk.createRejection(row, timeColumn, REPEATED_CAUSE)))
                    ? REPEATED_CAUSE
                    : null;
        };
        String markerCause = marker.isPresent() ? findCause.apply(0) : null;
        RowChunk result = markerCause != null
                ? RowChunk.createRejected(chunk.createRejection(0, null, markerCause))
                : chunk.rejectRows(timeColumn, findCause);
        storeClockRejections(newRejections);
        if (position == null) {
            return result;
        }
        position.recordChunk(chunk);
        return position.rejectLateRows(result, this::storeClockRejections);
    }

    @Override
    public void storeClockRejections(List<Rejection> rejections) {
        if (stateFiles != null && !rejections.isEmpty()) {
            stateFiles.appendLines(
                    REJECTION_LIST,
                    rejections.stream()
                            .map(this::computeDigest)
                            .filter(digest -> !earlierDigests.contains(digest))
                            .toList());
        }
    }

    /** It covers {@code max_clock_skew}, so that a record is admitted once that option has been raised for it. */
    private String computeDigest(Rejection rejection) {
        String filename = rejection.file().substring(rejection.file().lastIndexOf('/') + 1);
        String key = skew.maxNanos() + " " + filename + " " + rejection.line() + " " + rejection.text();
        return StateFiles.computeDigest(key);
    }
}
