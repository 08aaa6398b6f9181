package org.australis.client.source;

import java.util.LinkedHashMap;
import java.util.function.Consumer;
import org.australis.protocol.source.Hole;

/** Reports a hole once, after it has persisted for so long that a segment for it would no longer be live. */
final class HoleMonitor {
    private static final int MAX_TRACKED_COUNT = 1024;
    private static final long REPORTED = Long.MAX_VALUE;

    private final Consumer<Hole> listener;
    private final LinkedHashMap<Hole, Long> reportNanosByHole = new LinkedHashMap<>();

    HoleMonitor(Consumer<Hole> listener) {
        this.listener = listener;
    }

    /** {@code hole} is from the committed receipt of a segment that no unfinished segment of this source precedes. */
    void recordHole(Hole hole, long now) {
        if (now >= reportNanosByHole.computeIfAbsent(hole, _ -> now + PendingSegment.MAX_LIVE_AGE_NANOS)) {
            reportNanosByHole.put(hole, REPORTED);
            listener.accept(hole);
        }
        if (reportNanosByHole.size() > MAX_TRACKED_COUNT) {
            reportNanosByHole.pollFirstEntry();
        }
    }
}
