package org.australis.node.admin;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.Catalog;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryFailures;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.ingest.streams.PartitionCaller;
import org.australis.sql.statement.Statement;
import org.australis.transport.Endpoint;

/** Replaces a running query: it plans the new version, fences the old one, and records both in one draft. */
final class QueryReplacer {
    private final Endpoint endpoint;
    private final Catalog catalog;
    private final PartitionCaller caller;

    QueryReplacer(Endpoint endpoint, Catalog catalog) {
        this.endpoint = endpoint;
        this.catalog = catalog;
        this.caller = new PartitionCaller(endpoint, catalog);
    }

    /** Returns the statement's message. Planning comes first, since a fence delays all stable output of its tables. */
    CompletableFuture<String> replaceQuery(
            Statement.CreateQuery statement, QueryEntry oldVersion, CatalogDraft draft, Set<String> unreachableNodes) {
        CatalogSnapshot snapshot = draft.getSnapshot();
        // A failed version whose record has a known end needs no fence, and is continued without a gap.
        long recordEnd = QueryFailures.read(snapshot, oldVersion).findRecordEnd();
        QueryCreator creator = new QueryCreator(draft, endpoint.config(), unreachableNodes);
        return endpoint.scheduler()
                .offload(() -> creator.planReplacement(statement, oldVersion))
                .thenCompose(candidate -> Futures.prefixError(
                        recordEnd != Timestamps.END
                                ? endpoint.scheduler()
                                        .offload(() ->
                                                VersionPlanner.putVersions(draft, oldVersion, candidate, recordEnd))
                                : QueryFence.commitFence(caller, snapshot, oldVersion)
                                        .thenCompose(fence -> endpoint.scheduler()
                                                .offload(() -> resolveFence(draft, oldVersion, candidate, fence)))
                                        .exceptionallyCompose(error -> abandonFence(snapshot, oldVersion, error)),
                        statement.position().toString()))
                .thenApply(boundary -> {
                    // The old version runs again up to the boundary, which makes its record durable.
                    draft.deleteFailures(oldVersion);
                    return "replaced query " + oldVersion.name() + " at " + Timestamps.format(boundary);
                });
    }

    private static long resolveFence(
            CatalogDraft draft, QueryEntry oldVersion, QueryEntry candidate, QueryFence fence) {
        boolean hasEmptyScan = QueryFence.hasEmptyScan(draft.getSnapshot(), oldVersion);
        if (!hasEmptyScan && !fence.limitsQuery(draft.getSnapshot(), oldVersion)) {
            throw createRefusal(oldVersion, "all of its streams are closed, so its record has ended");
        }
        long recordStart = oldVersion.computeRecordStart();
        long boundary = VersionPlanner.putVersions(
                draft,
                oldVersion,
                candidate,
                hasEmptyScan
                        ? recordStart
                        : Math.max(recordStart, fence.computeBoundary(draft.getSnapshot(), oldVersion)));
        if (hasEmptyScan && boundary > recordStart) {
            throw createRefusal(
                    oldVersion,
                    "one of its inputs has no stream, so its record cannot reach " + Timestamps.format(boundary));
        }
        fence.tables()
                .forEach(table ->
                        draft.putEntry(TableEntry.KIND, table.definition().name(), table));
        oldVersion.plan().scans().forEach(scan -> draft.requireUnchanged(TableEntry.KIND, scan.table()));
        return boundary;
    }

    private static AustralisException createRefusal(QueryEntry query, String cause) {
        return new AustralisException(
                AustralisException.Code.CONFLICT,
                "query " + query.name() + " cannot be replaced: " + cause + "; use another name, or DROP QUERY "
                        + query.name() + " PURGE");
    }

    /** Resolves the fence without a new version, and then fails with {@code error}. */
    private CompletableFuture<Long> abandonFence(CatalogSnapshot snapshot, QueryEntry query, Throwable error) {
        Transaction transaction = Transaction.create();
        for (TableEntry table : QueryFence.listResolvedTables(snapshot, query)) {
            transaction.requireUnchanged(
                    snapshot, TableEntry.KIND, table.definition().name());
            transaction.put(TableEntry.KIND, table.definition().name(), table);
        }
        return catalog.submit(transaction).handle((_, _) -> {
            throw Futures.unwrapError(error);
        });
    }
}
