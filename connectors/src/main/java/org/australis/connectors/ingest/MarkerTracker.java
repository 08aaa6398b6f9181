package org.australis.connectors.ingest;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.australis.connectors.input.RowChunk;
import org.australis.core.time.Timestamps;

/**
 * Finds the markers that every sender has sent. Such a marker holds once each connection that arrived before its own has
 * reached it or ended, since that connection may have an earlier block of the same sender.
 */
final class MarkerTracker {
    /** Bounds the memory while a sender is down. */
    private static final int MAX_MARKER_COUNT = 100_000;

    private record Tally(int markerCount, long lastConnection) {}

    private final int senderCount;
    private final UntimedMarkers untimedMarkers;
    private final NavigableMap<Long, Tally> incompleteMarkers = new TreeMap<>();
    private final NavigableMap<Long, Tally> completeMarkers = new TreeMap<>();
    /** The latest marker of each open connection. */
    private final NavigableMap<Long, Long> markersByConnection = new TreeMap<>();

    MarkerTracker(int senderCount) {
        this.senderCount = senderCount;
        untimedMarkers = new UntimedMarkers(senderCount);
    }

    /** Returns the latest marker that holds from {@code chunk} on. */
    OptionalLong addChunk(RowChunk chunk) {
        boolean hasSeveralConnections = senderCount > 1 && chunk.getConnection() != RowChunk.NO_CONNECTION;
        OptionalLong untimedBoundary = hasSeveralConnections ? untimedMarkers.addChunk(chunk) : OptionalLong.empty();
        // A marker that does not advance its connection is no other sender's.
        long previousMarker = markersByConnection.getOrDefault(chunk.getConnection(), Timestamps.BEGINNING);
        if (chunk.getMarker().isPresent()
                && (!hasSeveralConnections || chunk.getMarker().getAsLong() > previousMarker)) {
            countMarker(chunk.getMarker().getAsLong(), chunk.getConnection());
        }
        if (chunk.endsConnection()) {
            markersByConnection.remove(chunk.getConnection());
        } else if (chunk.getConnection() != RowChunk.NO_CONNECTION) {
            markersByConnection.merge(chunk.getConnection(), chunk.getMarker().orElse(Timestamps.BEGINNING), Math::max);
        }
        OptionalLong marker = OptionalLong.empty();
        while (!completeMarkers.isEmpty() && isReached(completeMarkers.firstEntry())) {
            marker = OptionalLong.of(completeMarkers.pollFirstEntry().getKey());
            incompleteMarkers.headMap(marker.getAsLong(), true).clear();
        }
        return LongStream.concat(marker.stream(), untimedBoundary.stream()).max();
    }

    /** Declares that an earlier run may have read more markers of one connection than of another. */
    void assumeMissedMarkers() {
        untimedMarkers.assumeShift();
    }

    private void countMarker(long time, long connection) {
        Tally tally = incompleteMarkers.merge(
                time,
                new Tally(1, connection),
                (earlier, _) -> new Tally(earlier.markerCount() + 1, Math.max(earlier.lastConnection(), connection)));
        if (tally.markerCount() == senderCount) {
            incompleteMarkers.remove(time);
            completeMarkers.put(time, tally);
        }
        for (NavigableMap<Long, Tally> markers : List.of(incompleteMarkers, completeMarkers)) {
            if (markers.size() > MAX_MARKER_COUNT) {
                markers.pollFirstEntry();
            }
        }
    }

    private boolean isReached(Map.Entry<Long, Tally> marker) {
        return markersByConnection.headMap(marker.getValue().lastConnection()).values().stream()
                .allMatch(time -> time >= marker.getKey());
    }
}
