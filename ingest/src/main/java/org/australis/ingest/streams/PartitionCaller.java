package org.australis.ingest.streams;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.catalog.Catalog;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.protocol.RpcMethod;
import org.australis.transport.Endpoint;
import org.australis.transport.rpc.HedgedCall;

/** Calls the members of a partition until one answers, following changes of the replica set. */
public final class PartitionCaller {
    /** Long enough for a set change. */
    public static final long COMMIT_TIMEOUT_NANOS = 10 * Timestamps.SECOND;

    private static final long ROUND_TIMEOUT_NANOS = 2 * Timestamps.SECOND;

    private final Endpoint endpoint;
    private final Catalog catalog;

    public PartitionCaller(Endpoint endpoint, Catalog catalog) {
        this.endpoint = endpoint;
        this.catalog = catalog;
    }

    public static List<PartitionEntry> listPartitions(CatalogSnapshot snapshot, String table) {
        return snapshot.list(PartitionEntry.KIND).stream()
                .filter(entry -> entry.id().table().equals(table))
                .toList();
    }

    public <Q, R> CompletableFuture<R> call(PartitionId id, RpcMethod<Q, R> method, Q request, long timeoutNanos) {
        return call(catalog.getSnapshot().get(PartitionEntry.KIND, id.toString()), method, request, timeoutNanos);
    }

    /** {@code entry} may be from the leader's catalog, which can be ahead of this node's copy. */
    private <Q, R> CompletableFuture<R> call(
            PartitionEntry entry, RpcMethod<Q, R> method, Q request, long timeoutNanos) {
        return call(entry.id(), () -> listMembers(entry), method, request, timeoutNanos);
    }

    private <Q, R> CompletableFuture<R> call(
            PartitionId id, Supplier<List<String>> members, RpcMethod<Q, R> method, Q request, long timeoutNanos) {
        CompletableFuture<R> result = new CompletableFuture<>();
        startRound(id, members, method, request, endpoint.monotonicNanos() + timeoutNanos, result);
        return result;
    }

    private List<String> listMembers(PartitionEntry entry) {
        PartitionEntry localEntry =
                catalog.getSnapshot().find(PartitionEntry.KIND, entry.id().toString());
        return (localEntry != null && localEntry.supersedes(entry) ? localEntry : entry).members();
    }

    /**
     * Returns the time from which every member of {@code partitions} has all rows after it has applied {@code minCatalogVersion},
     * or {@code Timestamps.END} if one does not answer within the timeout.
     */
    public CompletableFuture<Long> fetchRetainedFrom(
            List<PartitionEntry> partitions, long minCatalogVersion, long timeoutNanos) {
        return Futures.collectAll(partitions.stream()
                        .flatMap(entry -> entry.members().stream()
                                .map(member -> call(
                                        entry.id(),
                                        () -> List.of(member),
                                        StreamMethods.GET_RETAINED_FROM,
                                        new StreamMethods.RetentionRequest(entry.id(), minCatalogVersion),
                                        timeoutNanos)))
                        .toList())
                .thenApply(times -> times.stream().reduce(Timestamps.BEGINNING, Math::max))
                .exceptionally(_ -> Timestamps.END);
    }

    /**
     * Returns a lower bound of the committed frontiers of {@code streams}, or {@code Timestamps.END} if all are closed. Fails if no
     * member of one of their partitions answers.
     */
    public CompletableFuture<Long> fetchSlowestFrontier(
            CatalogSnapshot snapshot, String table, List<TableEntry.Stream> streams, long timeoutNanos) {
        Map<String, List<TableEntry.Stream>> streamsByRegion =
                streams.stream().collect(Collectors.groupingBy(TableEntry.Stream::region));
        return Futures.collectAll(listPartitions(snapshot, table).stream()
                        .filter(entry -> streamsByRegion.containsKey(entry.id().region()))
                        .map(entry -> call(entry, StreamMethods.GET_PROGRESS, entry.id(), timeoutNanos)
                                .thenApply(progress -> progress.findSlowestFrontier(
                                        streamsByRegion.getOrDefault(entry.id().region(), List.of()))))
                        .toList())
                .thenApply(frontiers -> frontiers.stream().reduce(Timestamps.END, Math::min));
    }

    /**
     * Calls {@code method}, which is {@link StreamMethods#PROBE_FENCE} or {@link StreamMethods#FENCE}, with the next membership
     * version of each partition's table. Probe first: while one partition does not answer, the others' fences block stable output.
     *
     * @return the results by table
     */
    public CompletableFuture<Map<String, TableFence>> requestFences(
            RpcMethod<StreamMethods.FenceRequest, StreamMethods.FenceResult> method,
            CatalogSnapshot snapshot,
            List<PartitionEntry> partitions,
            long timeoutNanos) {
        return Futures.collectAll(partitions.stream()
                        .map(entry -> {
                            String table = entry.id().table();
                            long version = snapshot.get(TableEntry.KIND, table).membershipVersion() + 1;
                            return call(
                                            entry,
                                            method,
                                            new StreamMethods.FenceRequest(entry.id(), version),
                                            timeoutNanos)
                                    .thenApply(result -> Map.entry(table, result));
                        })
                        .toList())
                .thenApply(results -> results.stream()
                        .collect(Collectors.groupingBy(
                                Map.Entry::getKey,
                                Collectors.mapping(
                                        Map.Entry::getValue,
                                        Collectors.collectingAndThen(Collectors.toList(), TableFence::new)))));
    }

    /**
     * Returns the latest event time of {@code partitions}, or {@code Timestamps.BEGINNING} before any input. Those that do not
     * answer are ignored if another has an active stream with a boundary. Otherwise the time is unknown, and the future fails.
     */
    public CompletableFuture<Long> fetchLatestTime(List<PartitionEntry> partitions, long timeoutNanos) {
        List<CompletableFuture<SiteTimes>> calls = partitions.stream()
                .map(entry ->
                        describePartition(entry, false, timeoutNanos).thenApply(StreamMethods.Description::latest))
                .toList();
        return collectAnswers(calls)
                .thenCompose(answers ->
                        answers.size() == calls.size() || SiteTimes.resolveLatest(answers) == Timestamps.BEGINNING
                                ? Futures.collectAll(calls)
                                : hasActiveInput(
                                                IntStream.range(0, calls.size())
                                                        .filter(index -> !calls.get(index)
                                                                .isCompletedExceptionally())
                                                        .mapToObj(partitions::get)
                                                        .toList(),
                                                timeoutNanos)
                                        .thenCompose(isCurrent -> isCurrent
                                                ? CompletableFuture.completedFuture(answers)
                                                : Futures.collectAll(calls)))
                .thenApply(SiteTimes::resolveLatest);
    }

    private CompletableFuture<Boolean> hasActiveInput(List<PartitionEntry> partitions, long timeoutNanos) {
        return collectAnswers(partitions.stream()
                        .map(entry -> call(entry, StreamMethods.GET_BOUNDARIES, entry.id(), timeoutNanos))
                        .toList())
                .thenApply(answers -> answers.stream()
                        .flatMap(answer -> answer.activeBoundaries().values().stream())
                        .anyMatch(boundary -> boundary != Timestamps.BEGINNING));
    }

    /** Returns the results of the {@code calls} that succeed. */
    private static <R> CompletableFuture<List<R>> collectAnswers(List<CompletableFuture<R>> calls) {
        return Futures.collectAll(calls.stream()
                        .map(call -> call.thenApply(Optional::of).exceptionally(_ -> Optional.empty()))
                        .toList())
                .thenApply(results -> results.stream().flatMap(Optional::stream).toList());
    }

    /** Describes each partition that has a member which answers within the timeout. The future does not fail. */
    public CompletableFuture<List<StreamMethods.Description>> describePartitions(
            List<PartitionEntry> partitions, boolean includeStreams, long timeoutNanos) {
        return collectAnswers(partitions.stream()
                .map(entry -> describePartition(entry, includeStreams, timeoutNanos))
                .toList());
    }

    /** If no member answers, the standbys describe the streams, so that a source in their region can start during a split. */
    private CompletableFuture<StreamMethods.Description> describePartition(
            PartitionEntry entry, boolean includeStreams, long timeoutNanos) {
        StreamMethods.DescribeRequest request = new StreamMethods.DescribeRequest(entry.id(), includeStreams);
        CompletableFuture<StreamMethods.Description> description =
                call(entry, StreamMethods.DESCRIBE, request, timeoutNanos);
        if (!includeStreams || entry.standbys().isEmpty()) {
            return description;
        }
        CompletableFuture<StreamMethods.Description> standbyDescription =
                call(entry.id(), entry::standbys, StreamMethods.DESCRIBE, request, timeoutNanos);
        return description.exceptionallyCompose(_ -> standbyDescription);
    }

    private <Q, R> void startRound(
            PartitionId id,
            Supplier<List<String>> members,
            RpcMethod<Q, R> method,
            Q request,
            long deadlineNanos,
            CompletableFuture<R> result) {
        long timeoutNanos = Math.min(ROUND_TIMEOUT_NANOS, deadlineNanos - endpoint.monotonicNanos());
        Futures.addCallbacks(
                HedgedCall.start(
                        endpoint.scheduler(),
                        members.get(),
                        endpoint.timeouts().failureTimeoutNanos(),
                        timeoutNanos,
                        node -> endpoint.rpc().call(node, method, request, ROUND_TIMEOUT_NANOS)),
                result::complete,
                error -> {
                    if (error.code() != AustralisException.Code.UNAVAILABLE) {
                        result.completeExceptionally(error);
                    } else if (endpoint.monotonicNanos() < deadlineNanos) {
                        startRound(id, members, method, request, deadlineNanos, result);
                    } else {
                        result.completeExceptionally(new AustralisException(
                                error.code(), "ingest partition " + id + " is unavailable: " + error.getMessage()));
                    }
                });
    }
}
