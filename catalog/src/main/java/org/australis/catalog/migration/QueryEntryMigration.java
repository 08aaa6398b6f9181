package org.australis.catalog.migration;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.EntryMigration;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.VersionState;
import org.australis.catalog.metadata.VersionState.Draining.Phase;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.Json;
import org.jspecify.annotations.Nullable;

/** Converts a query of the catalog formats before 7, which have a flag {@code dropped}, and the rest of its state in three other kinds. */
public final class QueryEntryMigration implements EntryMigration {
    /** {@code maxEnd} is null in the formats before 5. */
    private record Drain(
            long queryId,
            long end,
            boolean isEndFinal,
            boolean needsFence,
            @Nullable Long maxEnd) {}

    private record RecordEnd(long end, long maxEnd, List<Integer> streamCounts, boolean endsAtFailure) {}

    private static final CatalogKind<Drain> DRAIN = new CatalogKind<>("drain", Drain.class);
    private static final CatalogKind<RecordEnd> RECORD_END = new CatalogKind<>("record_end", RecordEnd.class);
    private static final CatalogKind<QueryEntry.RepairStreams> REPAIR_STREAMS =
            new CatalogKind<>("repair_streams", QueryEntry.RepairStreams.class);
    private static final List<CatalogKind<?>> SOURCE_KINDS = List.of(DRAIN, RECORD_END, REPAIR_STREAMS);

    /** Passes the kind and the name of each obsolete entry of {@code version} to {@code deleter}. */
    public static void deleteSourceEntries(
            CatalogSnapshot snapshot, QueryEntry version, BiConsumer<CatalogKind<?>, String> deleter) {
        String name = Long.toString(version.id());
        SOURCE_KINDS.stream()
                .filter(kind -> snapshot.getEntryVersion(kind, name) != 0)
                .forEach(kind -> deleter.accept(kind, name));
    }

    @Override
    public List<CatalogKind<?>> listSourceKinds() {
        return SOURCE_KINDS;
    }

    @Override
    public boolean convertValue(ObjectNode query, CatalogSnapshot snapshot) {
        if (query.has("state")) {
            return false;
        }
        String id = query.get("id").asText();
        query.set(
                "state",
                Json.MAPPER.valueToTree(
                        readState(snapshot, id, query.remove("dropped").asBoolean())));
        ObjectNode settings = query.putObject("settings");
        List.of("max_delay_nanos", "retention_nanos").forEach(name -> settings.set(name, query.remove(name)));

        // The formats before 6 have the version of a repair only in its name.
        String name = query.get("name").asText();
        int markerIndex = name.indexOf(QueryEntry.REPAIR_MARKER);
        if (markerIndex >= 0) {
            long versionId =
                    Long.parseLong(name, markerIndex + QueryEntry.REPAIR_MARKER.length(), name.lastIndexOf('-'), 10);
            query.set(
                    "repair",
                    Json.MAPPER.valueToTree(new QueryEntry.Repair(versionId, snapshot.find(REPAIR_STREAMS, id))));
        }
        return true;
    }

    private static VersionState readState(CatalogSnapshot snapshot, String id, boolean isDropped) {
        if (!isDropped) {
            return new VersionState.Running();
        }
        Drain drain = snapshot.find(DRAIN, id);
        if (drain != null) {
            return new VersionState.Draining(
                    drain.isEndFinal() ? Phase.FINAL : drain.needsFence() ? Phase.FENCING : Phase.REPORTING,
                    drain.end(),
                    Objects.requireNonNullElse(drain.maxEnd(), Timestamps.END));
        }
        RecordEnd recordEnd = snapshot.find(RECORD_END, id);
        return recordEnd == null
                ? new VersionState.Released()
                : new VersionState.Ended(
                        recordEnd.end(), recordEnd.maxEnd(), recordEnd.streamCounts(), recordEnd.endsAtFailure());
    }
}
