package org.australis.connectors.ingest;

import java.time.Instant;
import java.util.function.UnaryOperator;
import org.australis.connectors.input.Rejection;
import org.australis.connectors.input.RowChunk;
import org.australis.core.schema.ClockSkew;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;

/**
 * Rejects the rows and markers beyond {@code max_clock_skew} like other bad records, before they advance the boundary.
 * The cluster would refuse their whole segment. They must be ahead of both this machine's clock and a node's, since
 * either may be wrong.
 */
final class ClockSkewFilter implements UnaryOperator<RowChunk> {
    private final ClockSkew skew;
    private final String timeColumn;
    /** The node's wall clock minus the local monotonic clock. */
    private final long nodeClockOffset;

    ClockSkewFilter(TableDefinition table, long nodeClockOffset) {
        skew = ClockSkew.fromTable(table);
        timeColumn = table.schema().getField(table.timeColumn()).name();
        this.nodeClockOffset = nodeClockOffset;
    }

    @Override
    public RowChunk apply(RowChunk chunk) {
        long clockTime = Math.max(Timestamps.fromInstant(Instant.now()), nodeClockOffset + System.nanoTime());
        long limit = skew.computeLimit(clockTime);
        long marker = chunk.getMarker().orElse(Timestamps.BEGINNING);
        if (marker > limit) {
            return RowChunk.createRejected(new Rejection(
                    "marker",
                    Rejection.NO_LINE,
                    null,
                    skew.describeExcess(marker, clockTime),
                    Timestamps.format(marker)));
        }
        return chunk.rejectRowsFrom(limit, timeColumn, time -> skew.describeExcess(time, clockTime));
    }
}
