package org.australis.ingest.streams;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;
import org.australis.ingest.NewStream;
import org.australis.ingest.log.StreamSets;
import org.australis.ingest.store.StreamColumns;

/** Checks and resolves the definitions of new streams. */
final class StreamDefinitions {
    private static final int MAX_NAME_LENGTH = 256;
    /** Every node holds each stream's definition, and a member also its state. See journal/request-memory.md. */
    private static final int MAX_CLUSTER_STREAM_COUNT = 65_536;

    private StreamDefinitions() {}

    /** Throws LIMIT_EXCEEDED unless the cluster may have {@code addedCount} more streams. */
    static void checkStreamCount(CatalogSnapshot snapshot, int addedCount) {
        int streamCount = snapshot.list(TableEntry.KIND).stream()
                .mapToInt(table -> table.streams().size())
                .sum();
        if (streamCount + addedCount > MAX_CLUSTER_STREAM_COUNT) {
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "a cluster has at most " + MAX_CLUSTER_STREAM_COUNT + " streams; it has " + streamCount
                            + ", and the script adds " + addedCount);
        }
    }

    /** Throws unless {@code streams} can be added to {@code table}. */
    static void checkNewStreams(ClusterConfig config, TableEntry table, List<NewStream> streams) {
        List<String> regions = config.listRegions();
        List<TableEntry.Stream> allStreams = new ArrayList<>(table.streams());
        for (NewStream stream : streams) {
            checkStream(table.definition(), regions, stream);
            allStreams.add(new TableEntry.Stream(stream.name(), stream.site(), stream.region(), 0, 0));
        }
        StreamColumns columns = new StreamColumns(table.definition(), allStreams);
        Set<String> names = new HashSet<>();
        Map<String, String> regionsBySite = new HashMap<>();
        Map<Object, String> sitesByKey = new HashMap<>();
        Map<String, Integer> countsByRegion = new HashMap<>();
        for (int index = 0; index < allStreams.size(); index++) {
            TableEntry.Stream stream = allStreams.get(index);
            // Concurrent statements of an earlier release can have left conflicts among the existing streams.
            boolean isNew = index >= table.streams().size();
            int newestIndex = table.definition().streamColumn() < 0
                    ? index
                    : columns.findStreamIndex(columns.getStreamValues(), index);
            if (!names.add(stream.name())
                    || (newestIndex != index && newestIndex >= table.streams().size())) {
                throw createDuplicateError(table.definition().name(), stream.name());
            }
            String firstSite = sitesByKey.computeIfAbsent(columns.getSiteKey(index), _ -> stream.site());
            if (isNew && !regionsBySite.containsKey(stream.site()) && !firstSite.equals(stream.site())) {
                throw AustralisException.invalid("stream '" + stream.name() + "' has the site '" + stream.site()
                        + "', which is the same value as the site '" + firstSite + "'; use that spelling");
            }

            String siteRegion = regionsBySite.computeIfAbsent(stream.site(), _ -> stream.region());
            if (isNew && !stream.site().isEmpty() && !siteRegion.equals(stream.region())) {
                throw AustralisException.invalid("stream '" + stream.name() + "' is in region " + stream.region()
                        + ", but its site '" + stream.site() + "' is in region " + siteRegion);
            }
            if (countsByRegion.merge(stream.region(), 1, Integer::sum) > StreamSets.MAX_STREAM_COUNT) {
                throw new AustralisException(
                        AustralisException.Code.LIMIT_EXCEEDED,
                        "a table may have at most " + StreamSets.MAX_STREAM_COUNT + " streams in region "
                                + stream.region());
            }
        }
    }

    /**
     * Resolves the start of a stream.
     *
     * @param minStart the earliest boundary that no consumer can have passed
     * @param latestTime the table's latest event time
     */
    static TableEntry.Stream resolveStream(NewStream stream, long minStart, long latestTime, long membershipVersion) {
        long start = stream.start() == null ? latestTime : stream.start();
        if (stream.start() != null && start != Timestamps.BEGINNING && start < minStart) {
            throw AustralisException.invalid(
                    "stream '" + stream.name() + "' cannot start at " + Timestamps.format(start)
                            + ": queries may have stable output up to " + Timestamps.format(minStart));
        }
        return new TableEntry.Stream(
                stream.name(), stream.site(), stream.region(), Math.max(start, minStart), membershipVersion);
    }

    /**
     * Returns the streams of {@code table} with the logged {@code streams}, which have rows and which a forced recovery
     * may have removed from the catalog. A name stays in the region that the catalog lists.
     */
    static List<TableEntry.Stream> mergeStreams(TableEntry table, List<TableEntry.Stream> streams) {
        Map<String, TableEntry.Stream> streamsByName = new LinkedHashMap<>();
        table.streams().forEach(stream -> streamsByName.put(stream.name(), stream));
        streams.forEach(stream -> streamsByName.merge(
                stream.name(), stream, (listed, logged) -> listed.region().equals(logged.region()) ? logged : listed));
        return List.copyOf(streamsByName.values());
    }

    /** Returns a transaction that replaces a table's entry if it is unchanged since {@code snapshot}. */
    static Transaction createTableUpdate(
            CatalogSnapshot snapshot, TableEntry table, long membershipVersion, List<TableEntry.Stream> streams) {
        String name = table.definition().name();
        Transaction transaction = Transaction.create();
        transaction.requireUnchanged(snapshot, TableEntry.KIND, name);
        transaction.put(TableEntry.KIND, name, new TableEntry(table.definition(), membershipVersion, streams));
        return transaction;
    }

    private static AustralisException createDuplicateError(String table, String stream) {
        return new AustralisException(
                AustralisException.Code.CONFLICT, "stream '" + stream + "' already exists in table '" + table + "'");
    }

    private static void checkStream(TableDefinition table, List<String> regions, NewStream stream) {
        if (stream.name().isEmpty()
                || Math.max(stream.name().length(), stream.site().length()) > MAX_NAME_LENGTH) {
            throw AustralisException.invalid("stream " + Values.quoteText(stream.name())
                    + " must have a name, and its name and site at most " + MAX_NAME_LENGTH + " characters");
        }
        if (!regions.contains(stream.region())) {
            throw AustralisException.invalid("stream '" + stream.name() + "' is in the unknown region '"
                    + stream.region() + "'; expected one of " + regions);
        }
        if (stream.site().isEmpty()
                && table.siteColumn() >= 0
                && !table.schema().getType(table.siteColumn()).nullable()) {
            throw AustralisException.invalid("stream '" + stream.name() + "' needs a site, because column '"
                    + table.schema().getField(table.siteColumn()).name() + "' is NOT NULL");
        }
    }
}
