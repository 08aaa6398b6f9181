package org.australis.node.select;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.CatalogState;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.placement.ScanMembers;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchCodec;
import org.australis.core.io.Futures;
import org.australis.core.time.Span;
import org.australis.dataflow.LastUpdate;
import org.australis.dataflow.input.committed.CommittedInput;
import org.australis.dataflow.input.committed.CommittedReader;
import org.australis.ingest.streams.StreamMethods;
import org.australis.protocol.admin.AdminMethods;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.transport.Endpoint;
import org.australis.transport.rpc.HedgedCall;

/** A node's access to the committed input and the stable records of the cluster. Only the event loop may call it. */
public final class StoredData {
    private final Endpoint endpoint;
    private final ReplicatedCatalog catalog;
    private final Function<String, CompletableFuture<List<ClusterStatus.FragmentStatus>>> statusFetcher;
    private final CommittedInput committedInput;

    /** {@code isConfirmed} is whether the leader has confirmed that {@code snapshot} has all earlier changes. */
    public record CatalogRead(CatalogSnapshot snapshot, boolean isConfirmed) {}

    public StoredData(
            Endpoint endpoint,
            ReplicatedCatalog catalog,
            Function<String, CompletableFuture<List<ClusterStatus.FragmentStatus>>> statusFetcher) {
        this.endpoint = endpoint;
        this.catalog = catalog;
        this.statusFetcher = statusFetcher;
        committedInput = new CommittedInput(endpoint, id -> {
            PartitionEntry partition = catalog.getReceivedState().find(PartitionEntry.KIND, id.toString());
            return partition == null
                    ? List.of()
                    : ScanMembers.listByPreference(
                            endpoint.config(), partition, endpoint.name().hashCode());
        });
    }

    public CompletableFuture<CatalogRead> readCatalog() {
        long requestNanos = endpoint.monotonicNanos();
        return catalog.trySynchronize()
                .thenApply(snapshot -> new CatalogRead(snapshot, catalog.isSynchronizedSince(requestNanos)));
    }

    /** Fails with UNAVAILABLE if no leader answers. */
    public CompletableFuture<CatalogState> readConfirmedCatalog() {
        return catalog.readCommittedState(ReplicatedCatalog.LOOKUP_TIMEOUT_NANOS);
    }

    /** Fails with UNAVAILABLE if no member answers. */
    public CompletableFuture<StreamMethods.Progress> fetchProgress(PartitionEntry partition) {
        long timeoutNanos = endpoint.timeouts().sessionTimeoutNanos();
        return Futures.prefixError(
                HedgedCall.start(
                        endpoint.scheduler(),
                        partition.members(),
                        endpoint.timeouts().failureTimeoutNanos(),
                        timeoutNanos,
                        node -> endpoint.rpc().call(node, StreamMethods.GET_PROGRESS, partition.id(), timeoutNanos)),
                "the rows of table " + partition.id().table() + " in region "
                        + partition.id().region() + " are unreachable");
    }

    /** Completes with whether any node of {@code region} answers. */
    public CompletableFuture<Boolean> probeRegion(String region) {
        long timeoutNanos = endpoint.timeouts().sessionTimeoutNanos();
        List<String> nodes = endpoint.config().listNodeNames(region).stream()
                .sorted(Comparator.comparing(node -> !endpoint.messenger().isResponsive(node)))
                .toList();
        return nodes.isEmpty()
                ? CompletableFuture.completedFuture(false)
                : HedgedCall.start(
                                endpoint.scheduler(),
                                nodes,
                                endpoint.timeouts().failureTimeoutNanos(),
                                timeoutNanos,
                                node -> endpoint.rpc()
                                        .call(node, AdminMethods.PING, new AdminMethods.Ping(), timeoutNanos))
                        .handle((_, error) -> error == null);
    }

    /** Returns the status of each replica of a version's record that answers. */
    public CompletableFuture<List<ClusterStatus.FragmentStatus>> fetchRecordStatuses(QueryEntry version) {
        return Futures.collectAll(version.listOutputNodes().stream()
                        .map(node -> statusFetcher.apply(node).exceptionally(_ -> List.of()))
                        .toList())
                .thenApply(statuses -> statuses.stream()
                        .flatMap(List::stream)
                        .filter(status -> status.queryId() == version.id()
                                && status.stage() == version.stages().size() - 1)
                        .toList());
    }

    /** Asks all replicas of a materialized view, and takes the first answer. It is empty if none has one in time. */
    public CompletableFuture<Optional<LastUpdate>> findLastUpdate(QueryEntry view, Batch key) {
        LastUpdate.Request request =
                new LastUpdate.Request(view.id(), view.stages().size() - 1, BatchCodec.encode(key));
        CompletableFuture<Optional<LastUpdate>> firstAnswer = new CompletableFuture<>();
        List<CompletableFuture<Boolean>> calls = view.listOutputNodes().stream()
                .map(node -> endpoint.rpc()
                        .call(
                                node,
                                LastUpdate.FIND_LAST_UPDATE,
                                request,
                                endpoint.timeouts().sessionTimeoutNanos())
                        .handle((update, error) -> error == null && firstAnswer.complete(Optional.of(update))))
                .toList();
        Futures.addCallbacks(
                Futures.collectAll(calls),
                _ -> firstAnswer.complete(Optional.empty()),
                firstAnswer::completeExceptionally);
        return firstAnswer;
    }

    public CommittedReader openTable(List<CommittedInput.Source> sources, int readerCount) {
        return committedInput.openReader(sources, readerCount);
    }

    /** The leases begin with their first renewal. */
    public RecordLeases createLeases(List<ClusterStatus.FragmentStatus> replicas) {
        return new RecordLeases(endpoint, replicas);
    }

    /** {@code versions} is oldest first. {@code readerCount} readers share one window. */
    public RecordReader openRecord(List<QueryEntry> versions, Span span, int readerCount) {
        return new RecordReader(endpoint, versions, span, readerCount);
    }
}
