package org.australis.node.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.metadata.FailureEntry;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryFailures;
import org.australis.catalog.metadata.QueryIdentityEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.metadata.TableIdentityEntry;
import org.australis.core.AustralisException;
import org.australis.core.schema.AlertTiming;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.fallback.FallbackPlacement;
import org.australis.engine.plan.Monotonicity;
import org.australis.engine.plan.RecordSchema;
import org.australis.ingest.StreamAdministration;
import org.australis.protocol.RpcMethod;
import org.australis.protocol.admin.AdminMethods;
import org.australis.protocol.admin.AdminMethods.NameRequest;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.australis.protocol.admin.AdminMethods.ReferenceRows;
import org.australis.protocol.admin.AdminMethods.SqlRequest;
import org.australis.protocol.admin.AdminMethods.SqlResponse;
import org.australis.protocol.admin.AdminMethods.StreamDescription;
import org.australis.protocol.admin.AdminMethods.TableDescription;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.australis.protocol.security.Principal;
import org.australis.protocol.security.Role;
import org.australis.sql.statement.Statement;
import org.australis.sql.statement.StatementParser;
import org.australis.sql.time.AlertTimingAnalysis;
import org.australis.transport.Endpoint;
import org.australis.transport.MemoryBudget;
import org.australis.transport.rpc.Caller;
import org.australis.transport.rpc.HedgedCall;
import org.australis.transport.rpc.RemoteScript;
import org.australis.transport.rpc.Rpc;

/**
 * Serves SQL, descriptions and reference tables. A script that plans or changes the catalog runs on the coordinator: the
 * first voter that is reachable and has a leader. So the planner is loaded on few nodes, and changes rarely conflict.
 */
public final class AdminService {
    /** Up to this many streams are all described, which saves a source the call for its first segment. */
    private static final int MAX_UNFILTERED_STREAM_COUNT = 500;

    private static final RpcMethod<SqlRequest, SqlResponse> COORDINATE_SQL =
            new RpcMethod<>("coordinate_sql", SqlRequest.class, SqlResponse.class);
    private static final long COORDINATOR_HEDGE_NANOS = Timestamps.SECOND;

    /** The text, the statements and the results of a script of short statements. */
    private static final int SCRIPT_BYTES_PER_CHARACTER = 16;

    private static final int REQUEST_OVERHEAD_BYTES = 16 << 10;

    private final MemoryBudget budget;
    private final Endpoint endpoint;
    private final ReplicatedCatalog catalog;
    private final DraftCommitter committer;
    private final ChangeConfirmer confirmer;
    private final ScriptRunner scriptRunner;
    private final RecentScripts scripts;
    private final Function<String, CompletableFuture<List<FragmentStatus>>> statusFetcher;
    private final FallbackPlacement fallbackPlacement;

    public AdminService(
            Endpoint endpoint,
            ReplicatedCatalog catalog,
            StreamAdministration streams,
            Function<String, CompletableFuture<List<FragmentStatus>>> statusFetcher) {
        this.endpoint = endpoint;
        this.budget = MemoryBudget.createHeapShare("the scripts and reference tables", endpoint.heap(), 8);
        this.catalog = catalog;
        this.statusFetcher = statusFetcher;
        this.scripts = new RecentScripts(endpoint.scheduler());
        this.fallbackPlacement = new FallbackPlacement(endpoint.config());
        this.committer = new DraftCommitter(catalog, endpoint.scheduler());
        this.confirmer = new ChangeConfirmer(endpoint, catalog);
        this.scriptRunner = new ScriptRunner(endpoint, catalog, committer, confirmer, streams, statusFetcher);
    }

    public void start() {
        confirmer.start();
        Rpc rpc = endpoint.rpc();

        rpc.registerWithCaller(
                AdminMethods.GET_SCRIPT_OUTCOME,
                (caller, request) -> scripts.pollOutcome(request.requestId(), caller.check()));
        rpc.registerWithCaller(
                AdminMethods.EXECUTE_SQL, (caller, request) -> admitScript(caller, request, this::executeSql));
        rpc.registerWithCaller(COORDINATE_SQL, (caller, request) -> admitScript(caller, request, this::coordinateSql));
        rpc.registerWithCaller(
                AdminMethods.DESCRIBE_TABLE, (caller, request) -> describeTable(caller.principal(), request));
        rpc.register(AdminMethods.DESCRIBE_QUERY, this::describeQuery);
        rpc.register(AdminMethods.DESCRIBE_VERSIONS, this::describeVersions);
        rpc.register(
                AdminMethods.GET_SESSION_PROGRESS,
                request -> SessionProgressReader.fetchProgress(
                        endpoint, catalog.getSnapshot(), request.name().toLowerCase(Locale.ROOT)));
        rpc.registerWithCaller(AdminMethods.LOAD_REFERENCE_TABLE, this::loadReferenceTable);
    }

    private static String resolveTokenHash(Principal caller, String forwardedTokenHash) {
        return caller.role() == Role.NODE ? forwardedTokenHash : caller.tokenHash();
    }

    private CompletableFuture<SqlResponse> admitScript(
            Caller caller,
            SqlRequest request,
            BiFunction<SqlRequest, ScriptGuard, CompletableFuture<SqlResponse>> runner) {
        String tokenHash = resolveTokenHash(caller.principal(), request.tokenHash());
        return scripts.trackScript(
                request.requestId(),
                caller.check(),
                check -> budget.runWithBytes(
                        REQUEST_OVERHEAD_BYTES
                                + (long) SCRIPT_BYTES_PER_CHARACTER
                                        * request.sql().length(),
                        () -> runner.apply(
                                request, new ScriptGuard(endpoint, tokenHash, request.knownVersions(), check))));
    }

    private CompletableFuture<SqlResponse> coordinateSql(SqlRequest request, ScriptGuard guard) {
        return parseScript(request).thenCompose(statements -> scriptRunner.runScript(statements, guard));
    }

    private CompletableFuture<SqlResponse> executeSql(SqlRequest request, ScriptGuard guard) {
        return parseScript(request)
                .thenApply(statements -> requirePermitted(statements, guard.getTokenHash()))
                .thenCompose(statements -> statements.stream().noneMatch(ScriptRunner::needsCoordinator)
                        ? scriptRunner.runScript(statements, guard)
                        : selectCoordinator().thenCompose(coordinator -> {
                            guard.requireRecentArrival();
                            return coordinator.equals(endpoint.name())
                                    ? scriptRunner.runScript(statements, guard)
                                    : RemoteScript.execute(
                                            endpoint,
                                            coordinator,
                                            COORDINATE_SQL,
                                            request.sql(),
                                            guard.getTokenHash(),
                                            request.knownVersions(),
                                            guard.getCallerCheck());
                        }));
    }

    private List<Statement> requirePermitted(List<Statement> statements, String tokenHash) {
        for (Statement statement : statements) {
            if (statement instanceof Statement.Select) {
                throw statement
                        .position()
                        .createError("a SELECT streams its result; call select instead of executeSql");
            }
            if (!tokenHash.isEmpty() && !ScriptRunner.isReadOnly(statement)) {
                endpoint.authenticator().requireValidToken(tokenHash);
                OwnedQueries.requirePermitted(endpoint.authenticator().getPrincipalByHash(tokenHash), statement);
            }
        }
        return statements;
    }

    private CompletableFuture<List<Statement>> parseScript(SqlRequest request) {
        return endpoint.scheduler().offload(() -> StatementParser.parseScript(request.sql()));
    }

    /** Falls back to this node, where the statements that need no leader still work. */
    private CompletableFuture<String> selectCoordinator() {
        // A ping on a dead connection fails after one session timeout, and its retry gets another.
        long timeoutNanos = 2 * endpoint.timeouts().sessionTimeoutNanos();
        return HedgedCall.start(
                        endpoint.scheduler(),
                        endpoint.config().catalogVoters(),
                        COORDINATOR_HEDGE_NANOS,
                        timeoutNanos,
                        voter -> endpoint.rpc()
                                .call(voter, AdminMethods.PING, new AdminMethods.Ping(), timeoutNanos)
                                .thenApply(response -> {
                                    if (!response.catalogAvailable()) {
                                        throw new AustralisException(
                                                AustralisException.Code.UNAVAILABLE,
                                                "voter " + voter + " knows no catalog leader");
                                    }
                                    return voter;
                                }))
                .exceptionally(error -> endpoint.name());
    }

    private CompletableFuture<SqlResponse> loadReferenceTable(Caller caller, ReferenceRows request) {
        // The request, its JSON form in the draft, and the compressed entry.
        return budget.runWithBytes(
                REQUEST_OVERHEAD_BYTES + 4L * request.batch().length,
                () -> committer.commitDraft(draft -> {
                    endpoint.authenticator()
                            .requireValidToken(resolveTokenHash(caller.principal(), request.tokenHash()));
                    return ReferenceTableLoader.loadTable(
                                    request, new ReferenceReloader(endpoint, catalog, statusFetcher, draft))
                            .thenCompose(
                                    response -> caller.check().requireWaiting().thenApply(_ -> response));
                }));
    }

    private CompletableFuture<TableDescription> describeTable(Principal caller, AdminMethods.TableRequest request) {
        String name = request.name().toLowerCase(Locale.ROOT);
        long requestNanos = endpoint.monotonicNanos();
        return CatalogLookup.readSnapshotWith(catalog, TableEntry.KIND, name).thenApply(snapshot -> {
            TableEntry table = snapshot.get(TableEntry.KIND, name);
            Map<String, List<String>> membersByRegion = new TreeMap<>();
            snapshot.list(PartitionEntry.KIND).stream()
                    .filter(partition -> partition.id().table().equals(name))
                    .forEach(partition ->
                            membersByRegion.put(partition.id().region(), partition.listReceivers(snapshot)));
            Set<String> names = request.streams() == null || table.streams().size() <= MAX_UNFILTERED_STREAM_COUNT
                    ? null
                    : Set.copyOf(request.streams());
            return new TableDescription(
                    table.definition(),
                    table.streams().stream()
                            .filter(stream -> names == null || names.contains(stream.name()))
                            .map(stream -> new StreamDescription(
                                    stream.name(), stream.site(), stream.region(), stream.start()))
                            .toList(),
                    membersByRegion,
                    endpoint.environment().clock().wallNanos(),
                    !catalog.isSynchronizedSince(requestNanos),
                    TableIdentityEntry.findCreationTime(snapshot, name),
                    caller.sites());
        });
    }

    private CompletableFuture<QueryDescription> describeQuery(NameRequest request) {
        return readVersions(request)
                .thenApply(versions -> describeVersion(
                        versions.entries().getLast(),
                        versions,
                        versions.entries().getFirst().computeRecordStart()));
    }

    private CompletableFuture<AdminMethods.QueryVersions> describeVersions(AdminMethods.VersionsRequest request) {
        long requestNanos = endpoint.monotonicNanos();
        return readVersions(new NameRequest(request.name()))
                .thenApply(versions -> new AdminMethods.QueryVersions(
                        versions.entries().stream()
                                .map(version -> describeVersion(version, versions, version.computeRecordStart()))
                                .toList(),
                        listRecomputationIds(versions.entries()),
                        versions.failedSpans(),
                        listFallbackHosts(versions.entries().getLast(), request.region()),
                        !catalog.isSynchronizedSince(requestNanos)));
    }

    /** A subscriber that reaches no node of its own region can use those of this node's. */
    private List<String> listFallbackHosts(QueryEntry query, String subscriberRegion) {
        return Stream.of(subscriberRegion, endpoint.region())
                .distinct()
                .flatMap(region -> fallbackPlacement.listHosts(catalog.getSnapshot(), query, region).stream())
                .toList();
    }

    private static List<Long> listRecomputationIds(List<QueryEntry> versions) {
        return IntStream.range(1, versions.size())
                .filter(index -> versions.get(index)
                        .plan()
                        .equals(versions.get(index - 1).plan()))
                .mapToObj(index -> versions.get(index).id())
                .toList();
    }

    /** Subscribers have no session with the replicas of a continuation, or with one that is down, so they get the failure from the catalog. */
    private static List<AdminMethods.FailedSpan> listFailedSpans(CatalogSnapshot snapshot, QueryEntry query) {
        List<AdminMethods.FailedSpan> spans = new ArrayList<>();
        for (QueryEntry producer : query.listProducers(snapshot)) {
            QueryFailures failures = QueryFailures.read(snapshot, producer);
            FailureEntry failure = failures.findQueryFailure();
            if (failure != null) {
                spans.add(new AdminMethods.FailedSpan(
                        Math.max(producer.computeRecordStart(), failures.findFailedFrontier()),
                        producer.span().to(),
                        failure.reason(),
                        producer.isRepair()));
            }
        }
        return spans;
    }

    private record StoredVersions(
            List<QueryEntry> entries,
            QueryIdentityEntry identity,
            List<AdminMethods.FailedSpan> failedSpans,
            AlertTiming alertTiming) {}

    private CompletableFuture<StoredVersions> readVersions(NameRequest request) {
        String name = request.name().toLowerCase(Locale.ROOT);
        return CatalogLookup.readSnapshotWith(catalog, QueryEntry.KIND, name).thenApply(snapshot -> {
            QueryEntry query = snapshot.get(QueryEntry.KIND, name);
            if (query.span().to() != Timestamps.END) {
                throw AustralisException.invalid("'" + name + "' is a replaced version; use the name before the '@'");
            }
            List<QueryEntry> versions = query.listVersions(snapshot);
            QueryIdentityEntry identity = QueryIdentityEntry.resolveIdentity(snapshot, query);
            AlertTiming alertTiming = AlertTimingAnalysis.deriveTiming(
                    versions.stream().map(QueryEntry::plan).toList(),
                    query.keyColumns(),
                    identity.keyTolerances(),
                    table -> snapshot.get(TableEntry.KIND, table).definition());
            return new StoredVersions(versions, identity, listFailedSpans(snapshot, query), alertTiming);
        });
    }

    private static QueryDescription describeVersion(QueryEntry query, StoredVersions versions, long start) {
        return new QueryDescription(
                query.id(),
                versions.entries().getLast().name(),
                RecordSchema.mergeSchemas(
                        versions.entries().stream().map(QueryEntry::plan).toList()),
                query.keyColumns(),
                start,
                query.maxDelayNanos(),
                Monotonicity.isMonotonic(query.plan()),
                query.stages().size() - 1,
                query.listOutputNodes(),
                versions.identity().firstId(),
                versions.identity().keyTolerances(),
                versions.alertTiming());
    }
}
