package org.australis.catalog.metadata;

import java.util.Objects;
import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * A dropped query whose record is not yet durable on every replica. The replicas stop at different frontiers, so the query
 * keeps its input and its earlier stages until each has reached the furthest one.
 *
 * @param end the furthest stable frontier that a replica of the record has reported, or the time of a fence
 * @param isEndFinal whether no stable output beyond {@code end} has been or can be delivered
 * @param needsFence whether the replicas cannot tell how much was delivered, so that only a fence makes the end final
 * @param maxEnd the {@link QueryFailures#findRecordEnd} at the drop; null in catalog formats before 5
 */
public record DrainEntry(
        long queryId,
        long end,
        boolean isEndFinal,
        boolean needsFence,
        @Nullable Long maxEnd) {
    public static final CatalogKind<DrainEntry> KIND = new CatalogKind<>("drain", DrainEntry.class);

    public static @Nullable DrainEntry find(CatalogSnapshot snapshot, QueryEntry version) {
        return snapshot.find(KIND, Long.toString(version.id()));
    }

    public String toName() {
        return Long.toString(queryId);
    }

    public long resolveMaxEnd() {
        return Objects.requireNonNullElse(maxEnd, Timestamps.END);
    }

    /** Returns whether the query had failed at {@code maxEnd}, so that the drain computes nothing for the input after it. */
    public boolean endsAtFailure() {
        return resolveMaxEnd() != Timestamps.END;
    }

    public DrainEntry withFinalEnd(long finalEnd) {
        return new DrainEntry(queryId, finalEnd, true, false, maxEnd);
    }

    public DrainEntry withOpenEnd(long openEnd, boolean newNeedsFence) {
        return new DrainEntry(queryId, openEnd, false, newNeedsFence, maxEnd);
    }
}
