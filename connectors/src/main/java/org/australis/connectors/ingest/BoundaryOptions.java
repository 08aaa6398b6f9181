package org.australis.connectors.ingest;

import java.time.Duration;
import java.time.Instant;
import org.australis.connectors.input.InputLayout;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * What advances the boundary of unbounded input, besides markers.
 *
 * @param maxDisorder how far a row may be behind the latest row before it, or null for the default
 * @param maxLag how far a row may be behind the UTC clock when it arrives, or null not to use the clock
 * @param senderCount how many markers with one time make a boundary
 */
public record BoundaryOptions(
        @Nullable Duration maxDisorder, @Nullable Duration maxLag, int senderCount) {
    public DisorderFilter createFilter(TableDefinition table, InputLayout layout, ChunkFilter chunkFilter) {
        Duration limit = maxDisorder != null ? maxDisorder : maxLag;
        long defaultNanos = layout.marker() != null ? Timestamps.END : Timestamps.SECOND;
        return new DisorderFilter(table, limit != null ? limit.toNanos() : defaultNanos, senderCount, chunkFilter);
    }

    /** Returns the boundary that holds once everything that has arrived by now is read. */
    public long computeClockBoundary() {
        return maxLag == null
                ? Timestamps.BEGINNING
                : Timestamps.subtract(Timestamps.fromInstant(Instant.now()), maxLag.toNanos());
    }
}
