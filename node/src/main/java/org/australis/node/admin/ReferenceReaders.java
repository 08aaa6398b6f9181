package org.australis.node.admin;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.Catalog;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.VersionSpan;
import org.australis.catalog.placement.NodeProbe;
import org.australis.catalog.placement.PlacementOptions;
import org.australis.catalog.placement.QueryPlacer;
import org.australis.catalog.placement.ScanStreams;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.QueryPlan;
import org.australis.transport.Endpoint;

/** Continues the queries that read a reference table with versions that read its new rows. They share one fence. */
final class ReferenceReaders {
    private final Endpoint endpoint;
    private final Catalog catalog;
    private final CatalogDraft draft;
    private final String table;

    /** {@code draft} has the new rows of {@code table}. */
    ReferenceReaders(Endpoint endpoint, Catalog catalog, CatalogDraft draft, String table) {
        this.endpoint = endpoint;
        this.catalog = catalog;
        this.draft = draft;
        this.table = table;
    }

    /** Returns a message for each replaced query. Placement comes first, since a fence delays stable output. */
    CompletableFuture<List<String>> replaceReaders() {
        List<QueryEntry> readers = draft.getSnapshot().list(QueryEntry.KIND).stream()
                .filter(query ->
                        !query.dropped() && !query.isRepair() && query.span().to() == Timestamps.END)
                .filter(query -> ReferenceBinding.readsTable(query.plan(), table))
                .toList();
        if (readers.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        return new NodeProbe(endpoint)
                .findUnreachableNodes(endpoint.config().nodes().stream()
                        .map(ClusterConfig.Node::name)
                        .toList())
                .thenCompose(unreachableNodes ->
                        endpoint.scheduler().offload(() -> planSuccessors(readers, unreachableNodes)))
                .thenCompose(successors -> QueryFence.editAtFence(
                        endpoint, catalog, draft, readers, fence -> putSuccessors(readers, successors, fence)));
    }

    /** A successor has the stored plan, since a view may have changed, and the same nodes where those are usable. */
    private Map<String, QueryEntry> planSuccessors(List<QueryEntry> readers, Set<String> unreachableNodes) {
        CatalogSnapshot snapshot = draft.getSnapshot();
        CatalogDraft withoutReaders = draft.createPreview();
        readers.forEach(reader -> withoutReaders.deleteEntry(QueryEntry.KIND, reader.name()));
        QueryPlacer placer = new QueryPlacer(endpoint.config(), withoutReaders.getSnapshot(), unreachableNodes);
        Map<String, QueryEntry> successors = new HashMap<>();
        for (QueryEntry reader : readers) {
            if (reader.listProducers(snapshot).stream()
                    .anyMatch(producer -> QueryReplacer.hasFailed(snapshot, producer))) {
                throw createRefusal(reader, "it has failed; resume, replace or drop it first");
            }
            QueryPlan plan = ReferenceBinding.bindCurrentRows(reader.plan(), snapshot);
            QueryPlacer.Assignment assignment = placer.placeQuery(
                    plan,
                    PlacementOptions.resolveOptions(snapshot, reader),
                    plan.scans().stream()
                            .map(scan -> ScanStreams.resolve(scan, snapshot))
                            .toList(),
                    reader.stages());
            successors.put(
                    reader.name(),
                    new QueryEntry(
                            draft.allocateQueryId(),
                            reader.name(),
                            reader.sql(),
                            plan,
                            reader.keyColumns(),
                            QueryReplacer.resolveEarliestStart(draft, plan),
                            reader.maxDelayNanos(),
                            reader.retentionNanos(),
                            false,
                            assignment.scans(),
                            assignment.stages()));
        }
        return successors;
    }

    /** A query whose streams are all closed has ended, and keeps its rows. */
    private List<String> putSuccessors(List<QueryEntry> readers, Map<String, QueryEntry> successors, QueryFence fence) {
        CatalogSnapshot snapshot = draft.getSnapshot();
        List<QueryEntry> openReaders = readers.stream()
                .filter(reader -> !QueryReplacer.hasOnlyClosedStreams(snapshot, reader, fence))
                .toList();
        long commonBoundary = openReaders.stream()
                .mapToLong(reader -> fence.computeBoundary(snapshot, reader))
                .reduce(Timestamps.BEGINNING, Math::max);
        List<String> messages = new ArrayList<>();
        for (QueryEntry reader : openReaders) {
            QueryEntry successor = Objects.requireNonNull(successors.get(reader.name()));
            requireReplaceable(reader, successor);
            ReferenceMemory.checkQuery(successor.plan(), draft.getSnapshot());
            // A query that waits for its first stream has no output, and cannot reach a later boundary.
            long minBoundary = QueryFence.hasEmptyScan(snapshot, reader) ? Timestamps.BEGINNING : commonBoundary;
            long boundary = QueryReplacer.putVersionsAtFence(
                    draft,
                    reader,
                    successor.withSpan(new VersionSpan("", Timestamps.BEGINNING, minBoundary, Timestamps.END, false)),
                    fence);
            messages.add("query " + reader.name() + " reads them from " + Timestamps.format(boundary));
        }
        return messages;
    }

    private void requireReplaceable(QueryEntry reader, QueryEntry successor) {
        if (!draft.isPlanCurrent(reader)) {
            throw createRefusal(reader, "its plan is from an earlier release; wait for its upgrade, or replace it");
        }
        if (QueryReplacer.losesState(reader, successor)) {
            throw createRefusal(
                    reader,
                    "its SESSION, CLUSTER, THROTTLE, LAG or ROWS needs input that has expired;"
                            + " first replace it with a recent start, to accept that these operators ignore earlier rows");
        }
    }

    private AustralisException createRefusal(QueryEntry reader, String cause) {
        return new AustralisException(
                AustralisException.Code.CONFLICT,
                "the rows of '" + table + "' are unchanged, because query " + reader.name() + " cannot take new ones: "
                        + cause);
    }
}
