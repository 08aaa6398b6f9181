package org.australis.connectors.ingest;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.australis.connectors.input.RowChunk;
import org.australis.connectors.input.TextPosition;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;

/**
 * How far a {@link LiveInput} has been parsed.
 *
 * @param positions by the number of each open connection, or {@code RowChunk.NO_CONNECTION}
 * @param connectionCount the number of connections that have begun
 */
record ReadState(Map<Long, TextPosition> positions, long connectionCount, DisorderFilter.State times) {
    static final ReadState START = createAt(TextPosition.START);

    static ReadState createAt(TextPosition position) {
        return new ReadState(Map.of(RowChunk.NO_CONNECTION, position), 0, DisorderFilter.State.INITIAL);
    }

    /** Returns this initial state for an input that lacks rows from {@code time} on, up to its first later one. */
    ReadState withLossFrom(long time) {
        List<Span> spans = List.of(new Span(time, Timestamps.END));
        return new ReadState(
                positions,
                connectionCount,
                new DisorderFilter.State(
                        times.earliestTime(), times.latestTime(), times.boundary(), times.precedingRowsEnd(), spans));
    }

    TextPosition getPosition(long connection) {
        return positions.getOrDefault(connection, TextPosition.START);
    }

    boolean hasEnded(long connection) {
        return connection <= connectionCount && !positions.containsKey(connection);
    }

    /** Returns the state after {@code chunk}. */
    ReadState addChunk(RowChunk chunk, DisorderFilter.State newTimes) {
        Map<Long, TextPosition> newPositions = new HashMap<>(positions);
        long connection = chunk.getConnection();
        if (chunk.endsConnection()) {
            newPositions.remove(connection);
        } else {
            newPositions.put(connection, Objects.requireNonNullElse(chunk.getEndPosition(), getPosition(connection)));
        }
        return new ReadState(newPositions, Math.max(connectionCount, connection), newTimes);
    }
}
