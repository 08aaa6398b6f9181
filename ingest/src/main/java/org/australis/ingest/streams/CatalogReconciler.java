package org.australis.ingest.streams;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.australis.catalog.Catalog;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.ingest.log.LogEntry;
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
 * On the primary, makes the log and the table's catalog entry agree. It logs the streams that the catalog lists, and
 * finishes what a failed statement has left: streams that only the log has, and an unresolved fence.
 */
public final class CatalogReconciler {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogReconciler.class);
    /** Longer than a statement waits for its fences. */
    private static final long STATEMENT_TIMEOUT_NANOS = PartitionCaller.COMMIT_TIMEOUT_NANOS + 5 * Timestamps.SECOND;

    /** What a comparison of the log with the catalog depends on. */
    private record Versions(Term term, long tableVersion, int streamCount, int fenceCount) {}

    private final Endpoint endpoint;
    private final Catalog catalog;
    private final Member member;
    private @Nullable Versions comparedVersions;
    private long repairNanos = Long.MAX_VALUE;

    public CatalogReconciler(Endpoint endpoint, Catalog catalog, Member member) {
        this.endpoint = endpoint;
        this.catalog = catalog;
        this.member = member;
    }

    public void poll(Primary primary) {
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
            repairNanos = endpoint.monotonicNanos() + STATEMENT_TIMEOUT_NANOS;
        } else if (endpoint.monotonicNanos() >= repairNanos) {
            repairCatalog(snapshot, snapshot.get(TableEntry.KIND, tableName));
        }
    }

    private void logListedStreams(Primary primary, TableEntry table) {
        PartitionState logged = member.getStore().getLogged();
        List<TableEntry.Stream> missingStreams = new ArrayList<>();
        BitSet duplicateStreams = new BitSet();
        for (TableEntry.Stream stream : table.streams()) {
            int index = logged.findStreamIndex(stream.name());
            boolean isLocal = stream.region().equals(member.getEntry().id().region());
            if (isLocal && index < 0) {
                missingStreams.add(stream);
            } else if (!isLocal && index >= 0) {
                // Two statements created this name at once in different regions, and this one lost.
                duplicateStreams.set(index);
            }
        }
        if (!missingStreams.isEmpty()) {
            primary.append(new LogEntry.StreamCreation(missingStreams));
        }
        StreamCoordinator.closeStreams(primary, logged, duplicateStreams);
    }

    private void repairCatalog(CatalogSnapshot snapshot, TableEntry table) {
        PartitionState committed = member.getStore().getCommitted();
        List<TableEntry.Stream> streams = StreamDefinitions.mergeStreams(
                table,
                committed.getStreams().stream()
                        .map(StreamProgress::getDefinition)
                        .toList());
        long version = committed.getFences().stream()
                .mapToLong(PartitionState.Fence::membershipVersion)
                .reduce(table.membershipVersion(), Math::max);
        if (streams.size() == table.streams().size() && version == table.membershipVersion()) {
            repairNanos = Long.MAX_VALUE;
            return;
        }
        repairNanos = endpoint.monotonicNanos() + 2 * Timestamps.SECOND;
        Futures.addCallbacks(
                catalog.submit(StreamDefinitions.createTableUpdate(snapshot, table, version, streams)),
                _ -> {},
                error -> LOG.debug(
                        "Cannot update table {}: {}", table.definition().name(), error.getMessage()));
    }
}
