package org.australis.connectors.ingest;

import java.time.Instant;
import java.util.Objects;
import org.australis.connectors.input.InputLayout;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * What advances the boundary of unbounded input, besides markers.
 *
 * @param maxDisorderNanos how far a row may be behind the latest row before it, or null for the default
 * @param maxLagNanos how far a row may be behind the UTC clock when it arrives, or null not to use the clock
 * @param senderCount how many markers with one time make a boundary
 */
public record BoundaryOptions(
        @Nullable Long maxDisorderNanos, @Nullable Long maxLagNanos, int senderCount) {
    /** Returns {@code Timestamps.END} if rows do not advance the boundary. */
    long findMaxDisorder(InputLayout layout) {
        long defaultNanos =
                maxLagNanos != null ? maxLagNanos : layout.marker() != null ? Timestamps.END : Timestamps.SECOND;
        return Objects.requireNonNullElse(maxDisorderNanos, defaultNanos);
    }

    public DisorderFilter createFilter(TableDefinition table, InputLayout layout, ChunkFilter chunkFilter) {
        return new DisorderFilter(
                table, findMaxDisorder(layout), maxLagNanos == null ? 0 : maxLagNanos, senderCount, chunkFilter);
    }

    /** Returns the boundary that holds once everything that has arrived by now is read. */
    public long computeClockBoundary() {
        return maxLagNanos == null
                ? Timestamps.BEGINNING
                : Timestamps.subtract(Timestamps.fromInstant(Instant.now()), maxLagNanos);
    }
}
