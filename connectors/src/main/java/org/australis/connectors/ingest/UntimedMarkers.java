package org.australis.connectors.ingest;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.australis.connectors.input.RowChunk;
import org.australis.core.time.Timestamps;

/** Matches the markers without a time of several connections. One of each sets the boundary just after the latest row of their blocks. */
final class UntimedMarkers {
    /** Bounds the memory while a sender is down. */
    private static final int MAX_BLOCK_COUNT = 100_000;

    private static final class Connection {
        final Deque<Long> blockEnds = new ArrayDeque<>();
        long rowsEnd = Timestamps.BEGINNING;
        boolean hasEnded;
    }

    private final int senderCount;

    /** Those that are open or have an unmatched marker, in the order of their arrival. */
    private final Map<Long, Connection> connections = new TreeMap<>();

    UntimedMarkers(int senderCount) {
        this.senderCount = senderCount;
    }

    /** Returns the boundary that holds from {@code chunk} on, which belongs to a connection. */
    OptionalLong addChunk(RowChunk chunk) {
        Connection connection = connections.computeIfAbsent(chunk.getConnection(), _ -> new Connection());
        connection.rowsEnd = Arrays.stream(
                        chunk.getRows().times(), 0, chunk.getRows().rowCount())
                .map(time -> time + 1)
                .reduce(connection.rowsEnd, Math::max);
        connection.hasEnded = chunk.endsConnection();
        if (chunk.isUntimedMarker() && connection.blockEnds.size() < MAX_BLOCK_COUNT) {
            connection.blockEnds.add(connection.rowsEnd);
        }
        long boundary = Timestamps.BEGINNING;
        while (true) {
            connections.values().removeIf(other -> other.hasEnded && other.blockEnds.isEmpty());
            List<Connection> senders =
                    connections.values().stream().limit(senderCount).toList();
            if (senders.size() < senderCount || senders.stream().anyMatch(sender -> sender.blockEnds.isEmpty())) {
                return boundary == Timestamps.BEGINNING ? OptionalLong.empty() : OptionalLong.of(boundary);
            }
            for (Connection sender : senders) {
                boundary = Math.max(boundary, sender.blockEnds.removeFirst());
            }
        }
    }
}
