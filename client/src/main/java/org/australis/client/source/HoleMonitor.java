package org.australis.client.source;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.australis.protocol.source.Hole;
import org.jspecify.annotations.Nullable;

/** Reports a hole once, after it has persisted for so long that a segment for it would no longer be live. */
final class HoleMonitor {
    private static final int MAX_TRACKED_COUNT = 1024;
    private static final long REPORTED = Long.MAX_VALUE;

    private final Consumer<Hole> listener;
    private final LinkedHashMap<Hole, Long> reportNanosByHole = new LinkedHashMap<>();

    HoleMonitor(Consumer<Hole> listener) {
        this.listener = listener;
    }

    /** {@code hole} is from the committed receipt of a segment of {@code streams} that no unfinished segment of this source precedes. */
    void recordReceipt(List<String> streams, @Nullable Hole hole, long now) {
        reportNanosByHole
                .entrySet()
                .removeIf(entry -> entry.getValue() != REPORTED
                        && !entry.getKey().equals(hole)
                        && streams.contains(entry.getKey().stream()));
        if (hole != null) {
            reportNanosByHole.putIfAbsent(hole, now + PendingSegment.MAX_LIVE_AGE_NANOS);
        }
        if (reportNanosByHole.size() > MAX_TRACKED_COUNT) {
            reportNanosByHole.pollFirstEntry();
        }
    }

    void reportDueHoles(long now) {
        for (Map.Entry<Hole, Long> entry : reportNanosByHole.entrySet()) {
            if (now >= entry.getValue()) {
                entry.setValue(REPORTED);
                listener.accept(entry.getKey());
            }
        }
    }
}
