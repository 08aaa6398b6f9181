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

    /** {@code markerIndex} is the position of its marker among those of all connections. {@code rowsStart} is END without rows. */
    private record Block(long rowsStart, long rowsEnd, long markerIndex) {}

    private static final class Connection {
        final Deque<Block> blocks = new ArrayDeque<>();
        long rowsEnd = Timestamps.BEGINNING;
        long blockStart = Timestamps.END;
        boolean hasEnded;
    }

    private final int senderCount;

    /** Those that are open or have an unmatched marker, in the order of their arrival. */
    private final Map<Long, Connection> connections = new TreeMap<>();

    private long markerCount;

    /** Whether a sender has connected after a marker of another, and so may have missed blocks. */
    private boolean mayBeShifted;

    UntimedMarkers(int senderCount) {
        this.senderCount = senderCount;
    }

    void assumeShift() {
        mayBeShifted = true;
    }

    /** Returns the boundary that holds from {@code chunk} on, which belongs to a connection. */
    OptionalLong addChunk(RowChunk chunk) {
        mayBeShifted |= !connections.containsKey(chunk.getConnection()) && markerCount > 0;
        Connection connection = connections.computeIfAbsent(chunk.getConnection(), _ -> new Connection());
        connection.rowsEnd = Arrays.stream(
                        chunk.getRows().times(), 0, chunk.getRows().rowCount())
                .map(time -> time + 1)
                .reduce(connection.rowsEnd, Math::max);
        connection.blockStart = Arrays.stream(
                        chunk.getRows().times(), 0, chunk.getRows().rowCount())
                .reduce(connection.blockStart, Math::min);
        connection.hasEnded = chunk.endsConnection();
        if (chunk.isUntimedMarker() && connection.blocks.size() < MAX_BLOCK_COUNT) {
            connection.blocks.add(new Block(connection.blockStart, connection.rowsEnd, markerCount++));
            connection.blockStart = Timestamps.END;
        }
        long boundary = Timestamps.BEGINNING;
        while (true) {
            connections.values().removeIf(other -> other.hasEnded && other.blocks.isEmpty());
            List<Connection> senders =
                    connections.values().stream().limit(senderCount).toList();
            if (senders.size() < senderCount || senders.stream().anyMatch(sender -> sender.blocks.isEmpty())) {
                break;
            }
            if (!areFirstBlocksComplete(senders)) {
                boundary = Math.max(
                        boundary,
                        senders.stream()
                                .mapToLong(sender -> sender.blocks.getLast().rowsEnd())
                                .min()
                                .orElseThrow());
                break;
            }
            for (Connection sender : senders) {
                boundary = Math.max(boundary, sender.blocks.removeFirst().rowsEnd());
            }
            // Further blocks that begin before the matched ones end are those that another sender has missed.
            long matchedEnd = boundary;
            for (Connection sender : senders) {
                while (!sender.blocks.isEmpty() && sender.blocks.getFirst().rowsStart() < matchedEnd) {
                    boundary = Math.max(boundary, sender.blocks.removeFirst().rowsEnd());
                }
            }
        }
        return boundary == Timestamps.BEGINNING ? OptionalLong.empty() : OptionalLong.of(boundary);
    }

    /** Unless the senders are in step, their first blocks may be of different times. Each must then have ended a block since the last of these, or one that reaches into it. */
    private boolean areFirstBlocksComplete(List<Connection> senders) {
        if (!mayBeShifted
                && senders.stream()
                                .map(sender -> sender.blocks.size())
                                .distinct()
                                .count()
                        == 1) {
            return true;
        }
        long lastStart = senders.stream()
                .mapToLong(sender -> sender.blocks.getFirst().rowsStart())
                .max()
                .orElseThrow();
        long lastIndex = senders.stream()
                .mapToLong(sender -> sender.blocks.getFirst().markerIndex())
                .max()
                .orElseThrow();
        return senders.stream()
                .allMatch(sender -> sender.hasEnded
                        || sender.blocks.getLast().markerIndex() >= lastIndex
                        || sender.blocks.getLast().rowsEnd() > lastStart);
    }
}
