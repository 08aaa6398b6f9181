package org.australis.connectors.ingest;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.australis.connectors.input.Rejection;
import org.australis.connectors.input.RowChunk;
import org.australis.core.time.Timestamps;

/**
 * Stores how far a followed file had been read when rows were sent up to a boundary. A later run so knows that a row
 * after that line and before that boundary repeats no sent row, but is late.
 */
final class ReadPosition {
    /** {@code digest} covers the text of the line, so the position does not apply to a file with other content. */
    private record Position(long lineNumber, String digest, long boundary) {}

    private final StateFiles files;
    private final String suffix;
    private final String timeColumn;
    private final List<Position> earlierPositions;
    private RowChunk lastChunk = RowChunk.EMPTY;

    /** The stored position that this run has passed. */
    private Position passedPosition = new Position(0, "", Timestamps.BEGINNING);

    private long storedBoundary;

    ReadPosition(StateFiles files, String inputId, String timeColumn) {
        this.files = files;
        this.timeColumn = timeColumn;
        suffix = "position-" + StateFiles.computeDigest(inputId) + ".v1.json";
        earlierPositions = files.readObjects(suffix, Position.class);
        storedBoundary =
                earlierPositions.stream().mapToLong(Position::boundary).max().orElse(Timestamps.BEGINNING);
    }

    /** Call it with each chunk as it was read. */
    void recordChunk(RowChunk chunk) {
        for (int row = 0; row < chunk.getRows().rowCount(); row++) {
            lastChunk = chunk;
            for (Position position : earlierPositions) {
                if (position.boundary() > passedPosition.boundary()
                        && position.lineNumber() == chunk.getLineNumber(row)
                        && position.digest().equals(computeDigest(chunk, row))) {
                    passedPosition = position;
                }
            }
        }
    }

    /** {@code rejectionStore} gets the new rejections, since a later position no longer implies them. */
    RowChunk rejectLateRows(RowChunk chunk, Consumer<List<Rejection>> rejectionStore) {
        List<Rejection> rejections = new ArrayList<>();
        RowChunk result = chunk.rejectRows(timeColumn, row -> {
            long time = chunk.getRows().times()[row];
            if (time >= passedPosition.boundary() || chunk.getLineNumber(row) <= passedPosition.lineNumber()) {
                return null;
            }
            String cause = DisorderFilter.describeBoundaryViolation(time, passedPosition.boundary(), "an earlier run");
            rejections.add(chunk.createRejection(row, timeColumn, cause));
            return cause;
        });
        rejectionStore.accept(rejections);
        return result;
    }

    /** Call it before a segment is cut on the way to {@code boundary}. */
    void storePosition(long boundary) {
        int row = lastChunk.getRows().rowCount() - 1;
        if (row >= 0 && boundary > storedBoundary) {
            files.writeObject(
                    suffix, new Position(lastChunk.getLineNumber(row), computeDigest(lastChunk, row), boundary));
            storedBoundary = boundary;
        }
    }

    private static String computeDigest(RowChunk chunk, int row) {
        return StateFiles.computeDigest(chunk.getText(row));
    }
}
