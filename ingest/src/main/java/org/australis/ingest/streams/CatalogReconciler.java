package org.australis.ingest.streams;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.australis.catalog.Catalog;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.RestoreEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.ingest.StreamState;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.replication.Member;
import org.australis.ingest.replication.Primary;
import org.australis.ingest.state.PartitionState;
import org.australis.ingest.state.StreamProgress;
import org.australis.protocol.source.Term;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the primary, makes the log and the table's catalog entry agree. It logs the streams that the catalog lists,
 * resolves the fence of a failed statement, and closes the streams that only the log has. Earlier releases logged
 * those for statements that then timed out or were refused.
 */
public final class CatalogReconciler {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogReconciler.class);

    /** What a comparison of the log with the catalog depends on. */
    private record Versions(Term term, long tableVersion, int streamCount, int fenceCount) {}

    private final Endpoint endpoint;
    private final Catalog catalog;
    private final Member member;
    private final FenceTimeout fenceTimeout = new FenceTimeout();
    private @Nullable Versions comparedVersions;
    private long repairNanos = Long.MAX_VALUE;

    /** Committed streams whose absence from the catalog a transaction has confirmed. The local copy may be stale. */
    private final StreamSet unlistedStreams = new StreamSet();

    public CatalogReconciler(Endpoint endpoint, Catalog catalog, Member member) {
        this.endpoint = endpoint;
        this.catalog = catalog;
        this.member = member;
    }

    public void poll(Primary primary) {
        StreamCoordinator.closeStreams(primary, member.getStore().getLogged(), unlistedStreams);
        unlistedStreams.clear();

        CatalogSnapshot snapshot = catalog.getSnapshot();
        String tableName = member.getEntry().id().table();
        PartitionState committed = member.getStore().getCommitted();
        Versions versions = new Versions(
                primary.getTerm(),
                snapshot.getEntryVersion(TableEntry.KIND, tableName),
                committed.getStreams().size(),
                committed.getFences().size());
        if (!versions.equals(comparedVersions)) {
            logListedStreams(primary, snapshot.get(TableEntry.KIND, tableName));
            comparedVersions = versions;
            long resolvedVersion = snapshot.get(TableEntry.KIND, tableName).membershipVersion();
            long openVersion = committed.getFences().stream()
                    .mapToLong(PartitionState.Fence::membershipVersion)
                    .filter(version -> version > resolvedVersion)
                    .reduce(0, Math::max);
            repairNanos = fenceTimeout.computeDeadline(openVersion, endpoint.monotonicNanos());
        } else if (endpoint.monotonicNanos() >= repairNanos) {
            repairCatalog(snapshot, snapshot.get(TableEntry.KIND, tableName));
        }
    }

    private void logListedStreams(Primary primary, TableEntry table) {
        PartitionState logged = member.getStore().getLogged();
        List<TableEntry.Stream> missingStreams = new ArrayList<>();
        StreamSet supersededStreams = new StreamSet();
        for (TableEntry.Stream stream : table.streams()) {
            int index = logged.findStreamIndex(stream.name());
            boolean isLocal = stream.region().equals(member.getEntry().id().region());
            boolean isSuperseded = index >= 0
                    && !logged.getStream(index).getDefinition().equals(stream)
                    && !(isLocal && hasRows(logged.getStream(index)));
            if (isSuperseded) {
                supersededStreams.set(index);
            }
            if (isLocal && (index < 0 || isSuperseded)) {
                missingStreams.add(stream);
            }
        }

        StreamCoordinator.closeStreams(primary, logged, supersededStreams);
        if (!missingStreams.isEmpty()) {
            RestoreEntry restore = RestoreEntry.findAfterCreation(
                    catalog.getSnapshot(), table.definition().name());
            if (restore != null && logged.getStreams().isEmpty()) {
                // The restore may have lost an earlier partition of this table and region.
                primary.append(LogEntry.Restore.createAt(restore.time(), table.definition()));
            }
            primary.append(new LogEntry.StreamCreation(missingStreams));
        }
    }

    private static boolean hasRows(StreamProgress stream) {
        return stream.getRowsEnd() != Timestamps.BEGINNING;
    }

    /** Returns the committed, unclosed streams that have no logged rows and that {@code table} does not list. */
    private StreamSet findUnlistedStreams(TableEntry table) {
        Set<TableEntry.Stream> listedStreams = Set.copyOf(table.streams());
        StreamSet indexes = new StreamSet();
        for (int index = 0;
                index < member.getStore().getCommitted().getStreams().size();
                index++) {
            StreamProgress stream = member.getStore().getLogged().getStream(index);
            indexes.set(
                    index,
                    stream.getState() != StreamState.CLOSED
                            && !hasRows(stream)
                            && !listedStreams.contains(stream.getDefinition()));
        }
        return indexes;
    }

    private void repairCatalog(CatalogSnapshot snapshot, TableEntry table) {
        StreamSet candidates = findUnlistedStreams(table);
        PartitionState committed = member.getStore().getCommitted();
        List<TableEntry.Stream> streams = StreamDefinitions.mergeStreams(
                table,
                committed.getStreams().stream()
                        .filter(CatalogReconciler::hasRows)
                        .map(StreamProgress::getDefinition)
                        .toList());
        // With the next version, no later stream has the definition of one that is closed here.
        long version = committed.getFences().stream()
                .mapToLong(PartitionState.Fence::membershipVersion)
                .reduce(
                        table.membershipVersion() + (candidates.isEmpty() && streams.equals(table.streams()) ? 0 : 1),
                        Math::max);
        if (version == table.membershipVersion()) {
            repairNanos = Long.MAX_VALUE;
            return;
        }
        repairNanos = endpoint.monotonicNanos() + 2 * Timestamps.SECOND;
        Futures.addCallbacks(
                catalog.submit(StreamDefinitions.createTableUpdate(snapshot, table, version, streams)),
                isApplied -> {
                    if (isApplied) {
                        unlistedStreams.or(candidates);
                    }
                },
                error -> LOG.debug(
                        "Cannot update table {}: {}", table.definition().name(), error.getMessage()));
    }
}
