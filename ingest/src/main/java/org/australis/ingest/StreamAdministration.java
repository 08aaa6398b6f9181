package org.australis.ingest;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.australis.catalog.Catalog;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.placement.RegionTopology;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.ingest.replication.Probes;
import org.australis.ingest.streams.PartitionCaller;
import org.australis.ingest.streams.StreamCreator;
import org.australis.ingest.streams.StreamMethods;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.protocol.source.Term;
import org.australis.transport.Endpoint;
import org.australis.transport.rpc.CallerCheck;
import org.jspecify.annotations.Nullable;

/** The stream statements. Any node can run them. The futures fail with an {@code AustralisException}. */
public final class StreamAdministration {
    private static final long DESCRIBE_TIMEOUT_NANOS = 2 * Timestamps.SECOND;
    private static final long STATE_TIMEOUT_NANOS = 2 * PartitionCaller.COMMIT_TIMEOUT_NANOS;

    private final Endpoint endpoint;
    private final Catalog catalog;
    private final RegionTopology topology;
    private final PartitionCaller caller;
    private final CallerCheck callerCheck;
    private final Optional<StreamVersionGuard> versionGuard;

    /** {@code confirmedStreams} has the statuses that include all that was committed before the request. The others are lower bounds. */
    public record TableStatus(
            List<ClusterStatus.StreamStatus> streams, List<ClusterStatus.StreamStatus> confirmedStreams) {}

    public StreamAdministration(Endpoint endpoint, Catalog catalog, RegionTopology topology) {
        this(endpoint, catalog, topology, CallerCheck.LOCAL, null);
    }

    private StreamAdministration(
            Endpoint endpoint,
            Catalog catalog,
            RegionTopology topology,
            CallerCheck callerCheck,
            @Nullable StreamVersionGuard versionGuard) {
        this.versionGuard = Optional.ofNullable(versionGuard);
        this.callerCheck = callerCheck;
        this.endpoint = endpoint;
        this.catalog = catalog;
        this.topology = topology;
        caller = new PartitionCaller(endpoint, catalog);
    }

    /** Returns an instance that changes only a state which it has read before {@code check} passed, and that {@code guard} admits. */
    public StreamAdministration withCallerCheck(CallerCheck check, @Nullable StreamVersionGuard guard) {
        return new StreamAdministration(endpoint, catalog, topology, check, guard);
    }

    /** Gives the guard the versions of the streams that a statement will change to {@code state}, which is null for ABANDON HOLES. */
    public CompletableFuture<List<Void>> recordVersions(
            Map<String, List<String>> namesByTable, @Nullable StreamState state) {
        return callPrimaries(
                namesByTable,
                state,
                request -> caller.call(request.id(), StreamMethods.GET_STATE_VERSION, request, STATE_TIMEOUT_NANOS)
                        .thenAccept(version -> versionGuard
                                .orElseThrow()
                                .recordVersions(request.id().table(), version.versionsByStream(), state)));
    }

    /** Creates all of the streams or none, and returns them with their resolved starts. */
    public CompletableFuture<List<TableEntry.Stream>> createStreams(String table, List<NewStream> streams) {
        if (streams.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        List<String> pausedNames =
                streams.stream().filter(NewStream::paused).map(NewStream::name).toList();
        return StreamCreator.createStreams(endpoint, catalog, topology, table, streams, callerCheck)
                .thenCompose(created -> callPrimaries(
                                Map.of(
                                        table,
                                        streams.stream().map(NewStream::name).toList()),
                                null,
                                request -> caller.call(
                                        request.id(), StreamMethods.CHANGE_STATE, request, STATE_TIMEOUT_NANOS))
                        .thenCompose(
                                _ -> changeStates(Map.of(table, pausedNames), StreamState.PAUSED, _ -> false, _ -> {}))
                        .handle((_, error) -> {
                            if (error != null) {
                                throw new AustralisException(
                                        AustralisException.Code.UNAVAILABLE,
                                        "the streams are created, but not ready or not paused yet: "
                                                + Futures.unwrapError(error).getMessage());
                            }
                            return created;
                        }));
    }

    /** Pauses, resumes or closes streams, and returns those that are closed afterwards. Pausing and closing abandon the holes of a stream. */
    public CompletableFuture<List<String>> changeStreamStates(
            String table, List<String> streamNames, StreamState state) {
        return changeExistingStreams(Map.of(table, streamNames), state, closedCount -> closedCount > 0);
    }

    /** As {@link #changeStreamStates}, but a site can be resumed unless all of its streams are closed. */
    public CompletableFuture<List<String>> changeSiteState(Map<String, List<String>> namesByTable, StreamState state) {
        int streamCount = namesByTable.values().stream().mapToInt(List::size).sum();
        return changeExistingStreams(namesByTable, state, closedCount -> closedCount == streamCount);
    }

    /** Abandons the holes that the streams have now, and changes no state. Returns the abandoned spans of each partition. */
    public CompletableFuture<List<StreamMethods.Holes>> abandonHoles(Map<String, List<String>> namesByTable) {
        return callPrimaries(
                namesByTable,
                null,
                request -> caller.call(request.id(), StreamMethods.LIST_HOLES, request, STATE_TIMEOUT_NANOS)
                        .thenCompose(holes -> callerCheck
                                .requireWaiting()
                                .thenRun(() -> versionGuard.ifPresent(guard -> guard.requireKnownHoles(holes)))
                                .thenCompose(_ -> caller.call(
                                        request.id(), StreamMethods.ABANDON_HOLES, holes, STATE_TIMEOUT_NANOS))));
    }

    /** A held cluster accepts no input, so a pause or a close of an active stream would give up the rows that the restore has lost. */
    private static void requireNoLostRows(StreamMethods.StateVersion version, StreamState state) {
        version.versionsByStream().forEach((name, stream) -> {
            if (version.isHeld() && state != StreamState.ACTIVE && stream.state() == StreamState.ACTIVE) {
                throw new AustralisException(
                        AustralisException.Code.CONFLICT,
                        "the restore may have lost rows of stream '" + name
                                + "'; run 'australis nodes release', send those rows again, and then repeat the statement");
            }
        });
    }

    /** If this node knows of a hold, no partition changes unless all may. Each change checks again, since the hold may begin meanwhile. */
    private CompletableFuture<List<String>> changeExistingStreams(
            Map<String, List<String>> namesByTable, StreamState state, IntPredicate refusesResume) {
        Consumer<StreamMethods.StateVersion> check = version -> requireNoLostRows(version, state);
        return callPrimaries(
                        catalog.describeRestoreHold().isEmpty() ? Map.of() : namesByTable,
                        state,
                        request -> caller.call(
                                        request.id(), StreamMethods.GET_STATE_VERSION, request, STATE_TIMEOUT_NANOS)
                                .thenAccept(check))
                .thenCompose(_ -> changeStates(namesByTable, state, refusesResume, check));
    }

    /** Decides on a refusal before any partition changes. A stream that is closed meanwhile counts as closed afterwards. */
    private CompletableFuture<List<String>> changeStates(
            Map<String, List<String>> namesByTable,
            StreamState state,
            IntPredicate refusesResume,
            Consumer<StreamMethods.StateVersion> check) {
        return callPrimaries(
                        state == StreamState.ACTIVE ? namesByTable : Map.of(),
                        state,
                        request -> caller.call(request.id(), StreamMethods.LIST_CLOSED, request, STATE_TIMEOUT_NANOS))
                .thenCompose(results -> {
                    List<String> closedNames = listClosedNames(results);
                    if (refusesResume.test(closedNames.size())) {
                        throw new AustralisException(
                                AustralisException.Code.CONFLICT, "stream '" + closedNames.getFirst() + "' is closed");
                    }
                    long deadlineNanos = endpoint.monotonicNanos() + STATE_TIMEOUT_NANOS;
                    return callPrimaries(
                                    namesByTable, state, request -> changePartitionState(request, check, deadlineNanos))
                            .thenApply(StreamAdministration::listClosedNames);
                });
    }

    /** A compare-and-set, which is repeated if another request or a new term came first. */
    private CompletableFuture<StreamMethods.ClosedStreams> changePartitionState(
            StreamMethods.StateRequest request, Consumer<StreamMethods.StateVersion> check, long deadlineNanos) {
        return caller.call(request.id(), StreamMethods.GET_STATE_VERSION, request, computeTimeout(deadlineNanos))
                .thenCompose(version -> callerCheck
                        .requireWaiting()
                        .thenCompose(_ -> changeFromVersion(request, version, check, deadlineNanos)));
    }

    private CompletableFuture<StreamMethods.ClosedStreams> changeFromVersion(
            StreamMethods.StateRequest request,
            StreamMethods.StateVersion version,
            Consumer<StreamMethods.StateVersion> check,
            long deadlineNanos) {
        check.accept(version);
        PartitionId id = request.id();
        StreamState state = Objects.requireNonNull(request.state());
        versionGuard.ifPresent(guard -> guard.requireUnchanged(id.table(), version.versionsByStream(), state));
        return caller.call(
                        id,
                        StreamMethods.CHANGE_STATE,
                        new StreamMethods.StateRequest(id, request.streams(), state, version),
                        computeTimeout(deadlineNanos))
                .thenApply(closedStreams -> {
                    versionGuard.ifPresent(guard -> guard.recordChange(id.table(), version.versionsByStream(), state));
                    return closedStreams;
                })
                .exceptionallyCompose(error -> Futures.unwrapError(error).code() == AustralisException.Code.CONFLICT
                        ? changePartitionState(request, check, deadlineNanos)
                        : CompletableFuture.failedFuture(error));
    }

    private long computeTimeout(long deadlineNanos) {
        return Math.max(1, deadlineNanos - endpoint.monotonicNanos());
    }

    private static List<String> listClosedNames(List<StreamMethods.ClosedStreams> results) {
        return results.stream().flatMap(result -> result.names().stream()).toList();
    }

    /** See {@link PartitionCaller#fetchLatestTime}. */
    public CompletableFuture<Long> findLatestTime(String table) {
        return caller.fetchLatestTime(
                PartitionCaller.listPartitions(catalog.getSnapshot(), table), DESCRIBE_TIMEOUT_NANOS);
    }

    /** Returns the status of each stream. The state is "unknown" where no member of the partition answers. */
    public CompletableFuture<TableStatus> fetchTableStatus(String table) {
        return describeStreams(table).thenApply(descriptions -> {
            // The log of another region can hold a refused stream of the same name.
            Map<List<String>, ClusterStatus.StreamStatus> statuses = new HashMap<>();
            descriptions.forEach(description -> description
                    .streams()
                    .forEach(status -> statuses.put(List.of(status.region(), status.name()), status)));
            List<ClusterStatus.StreamStatus> streams =
                    catalog.getSnapshot().get(TableEntry.KIND, table).streams().stream()
                            .map(stream -> statuses.getOrDefault(
                                    List.of(stream.region(), stream.name()),
                                    new ClusterStatus.StreamStatus(
                                            table,
                                            stream.name(),
                                            stream.site(),
                                            stream.region(),
                                            "unknown",
                                            stream.start(),
                                            stream.start(),
                                            List.of(),
                                            List.of(),
                                            0,
                                            false,
                                            0,
                                            endpoint.environment().clock().wallNanos(),
                                            Timestamps.BEGINNING,
                                            Timestamps.BEGINNING,
                                            Timestamps.BEGINNING)))
                            .toList();
            return new TableStatus(
                    streams,
                    descriptions.stream()
                            .filter(StreamMethods.Description::isConfirmed)
                            .flatMap(description -> description.streams().stream())
                            .toList());
        });
    }

    /**
     * Overrides the trust rule for a partition whose surviving members have all restarted while another is lost for
     * good. The most complete copy that answers seeds a new set. Entries that only the lost member had are gone.
     *
     * @return the node whose copy was chosen
     */
    public CompletableFuture<String> forceRecovery(String table, String region) {
        PartitionId id = new PartitionId(table, region);
        return CompletableFuture.completedFuture(catalog.getSnapshot())
                .thenApply(snapshot -> snapshot.get(PartitionEntry.KIND, id.toString()))
                .thenCompose(this::probeForRecovery)
                .thenCompose(statuses -> {
                    if (statuses.values().stream().anyMatch(Probes.Status::hasPrimary)) {
                        throw new AustralisException(
                                AustralisException.Code.CONFLICT,
                                "ingest partition " + id + " has a primary and needs no recovery");
                    }
                    String node = statuses.entrySet().stream()
                            .filter(status -> status.getValue().lastPosition().index() > 0)
                            .max(Map.Entry.comparingByValue(Comparator.comparing(Probes.Status::lastPosition)
                                    .thenComparing(StreamAdministration::hasWorkingDisk)))
                            .orElseThrow(() -> new AustralisException(
                                    AustralisException.Code.UNAVAILABLE,
                                    "no node that answers has a copy of ingest partition " + id))
                            .getKey();
                    if (!hasWorkingDisk(Objects.requireNonNull(statuses.get(node)))) {
                        throw new AustralisException(
                                AustralisException.Code.UNAVAILABLE,
                                "the most complete copy of ingest partition " + id + " is on node " + node
                                        + ", whose disk is full or stalled; repair that disk, or stop the node to accept the loss");
                    }
                    return callerCheck
                            .requireWaiting()
                            .thenCompose(_ ->
                                    endpoint.rpc().call(node, StreamMethods.FORCE_TRUST, id, DESCRIBE_TIMEOUT_NANOS))
                            .thenApply(_ -> node);
                });
    }

    /** A restored copy answers no probe while it waits to compare its log with the lost member. Without a primary, this ends that wait. */
    private CompletableFuture<Map<String, Probes.Status>> probeForRecovery(PartitionEntry entry) {
        Probes.Request request = new Probes.Request(entry.id(), entry, Term.NONE, false);
        return Probes.probeNodes(endpoint.rpc(), entry.listHolders(), request, DESCRIBE_TIMEOUT_NANOS)
                .thenCompose(statuses -> Futures.collectAll(entry.listHolders().stream()
                                .filter(node -> !statuses.containsKey(node)
                                        && endpoint.messenger().isResponsive(node)
                                        && statuses.values().stream().noneMatch(Probes.Status::hasPrimary))
                                .map(node -> callerCheck
                                        .requireWaiting()
                                        .thenCompose(_ -> endpoint.rpc()
                                                .call(
                                                        node,
                                                        StreamMethods.STOP_LOG_CHECK,
                                                        entry.id(),
                                                        DESCRIBE_TIMEOUT_NANOS)
                                                .exceptionally(_ -> false)))
                                .toList())
                        .thenCompose(results -> {
                            if (results.contains(true)) {
                                return probeForRecovery(entry);
                            }
                            // A check may have ended between the probe and the request to stop it.
                            return results.isEmpty()
                                    ? CompletableFuture.completedFuture(statuses)
                                    : Probes.probeNodes(
                                            endpoint.rpc(), entry.listHolders(), request, DESCRIBE_TIMEOUT_NANOS);
                        }));
    }

    private static boolean hasWorkingDisk(Probes.Status status) {
        return !status.diskStalled() && !status.diskFull();
    }

    private <R> CompletableFuture<List<R>> callPrimaries(
            Map<String, List<String>> namesByTable,
            @Nullable StreamState state,
            Function<StreamMethods.StateRequest, CompletableFuture<R>> sender) {
        return CompletableFuture.completedFuture(catalog.getSnapshot()).thenCompose(snapshot -> {
            List<StreamMethods.StateRequest> requests = new ArrayList<>();
            namesByTable.forEach((table, names) -> groupByRegion(snapshot.get(TableEntry.KIND, table), names)
                    .forEach((region, streams) -> requests.add(
                            new StreamMethods.StateRequest(new PartitionId(table, region), streams, state, null))));
            return Futures.collectAll(requests.stream().map(sender).toList());
        });
    }

    private static Map<String, List<TableEntry.Stream>> groupByRegion(TableEntry table, List<String> streamNames) {
        Map<String, TableEntry.Stream> streamsByName = new HashMap<>();
        table.streams().forEach(stream -> streamsByName.put(stream.name(), stream));
        Map<String, List<TableEntry.Stream>> streamsByRegion = new TreeMap<>();
        for (String name : streamNames) {
            TableEntry.Stream stream = streamsByName.get(name);
            if (stream == null) {
                throw new AustralisException(
                        AustralisException.Code.NOT_FOUND,
                        "table '" + table.definition().name() + "' has no stream '" + name + "'");
            }
            streamsByRegion
                    .computeIfAbsent(stream.region(), _ -> new ArrayList<>())
                    .add(stream);
        }
        return streamsByRegion;
    }

    private CompletableFuture<List<StreamMethods.Description>> describeStreams(String table) {
        return caller.describePartitions(
                PartitionCaller.listPartitions(catalog.getSnapshot(), table), true, DESCRIBE_TIMEOUT_NANOS);
    }
}
