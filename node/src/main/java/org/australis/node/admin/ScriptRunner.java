package org.australis.node.admin;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.australis.catalog.CatalogState;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.placement.RegionTopology;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.ingest.StreamAdministration;
import org.australis.protocol.admin.AdminMethods.SqlResponse;
import org.australis.protocol.admin.AdminMethods.StatementResult;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.australis.sql.statement.Statement;
import org.australis.transport.Endpoint;

/** Runs the statements of a script in order, up to the first error. Consecutive statements of one kind run as a group. */
final class ScriptRunner {

    private static final long MEASUREMENT_POLL_NANOS = 100 * Timestamps.MILLISECOND;

    /** How long after start-up a placement waits for round trips. Later, a region that never answered counts as far. */
    private static final long MEASUREMENT_TIMEOUT_NANOS = 20 * Timestamps.SECOND;

    private static final long MAX_RESULT_BYTES = 16 << 20;
    /** The plans of consecutive statements are held until they commit together. */
    private static final int MAX_SCHEMA_CHANGE_COUNT = 2_000;

    private final Endpoint endpoint;
    private final ReplicatedCatalog catalog;
    private final RegionTopology topology;
    private final QueryAnalyzer analyzer;
    private final ListingAdmission listingAdmission;
    private final SchemaStatements schemaStatements;
    private final StreamAdministration streams;
    private final long measurementDeadlineNanos;

    ScriptRunner(
            Endpoint endpoint,
            ReplicatedCatalog catalog,
            DraftCommitter committer,
            ChangeConfirmer confirmer,
            StreamAdministration streams,
            Function<String, CompletableFuture<List<FragmentStatus>>> statusFetcher) {
        this.endpoint = endpoint;
        this.catalog = catalog;
        this.listingAdmission = new ListingAdmission(catalog, endpoint.heap(), "the scripts with SHOW");
        this.topology = new RegionTopology(endpoint.config(), catalog);
        this.schemaStatements = new SchemaStatements(endpoint, catalog, committer, confirmer, streams, statusFetcher);
        this.streams = streams;
        this.analyzer = new QueryAnalyzer(statusFetcher);
        this.measurementDeadlineNanos = endpoint.monotonicNanos() + MEASUREMENT_TIMEOUT_NANOS;
    }

    /** Returns whether a statement needs the planner or changes the catalog. */
    static boolean needsCoordinator(Statement statement) {
        return isSchemaChange(statement)
                || statement instanceof Statement.CreateStream
                || statement instanceof Statement.DropStream
                || statement instanceof Statement.ExplainSelect;
    }

    CompletableFuture<SqlResponse> runScript(List<Statement> statements, ScriptGuard guard) {
        if (statements.stream().filter(ScriptRunner::isSchemaChange).count() > MAX_SCHEMA_CHANGE_COUNT) {
            return CompletableFuture.failedFuture(new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "a script has at most " + MAX_SCHEMA_CHANGE_COUNT + " statements on tables, views and queries"));
        }
        return statements.stream().anyMatch(Statement.Show.class::isInstance)
                ? listingAdmission.runRequest(() -> runStatements(statements, guard))
                : runStatements(statements, guard);
    }

    private CompletableFuture<SqlResponse> runStatements(List<Statement> statements, ScriptGuard guard) {
        CompletableFuture<?> baseline = statements.stream().anyMatch(ScriptGuard::changesExistingEntry)
                ? readAuthorizedState(guard).thenAccept(snapshot -> {
                    guard.requireRecentArrival();
                    guard.requireKnownTargets(statements, snapshot);
                    guard.recordTargets(statements, snapshot);
                })
                : CompletableFuture.completedFuture(true);
        return baseline.thenCompose(_ -> guard.requireKnownStreams(statements, createStreamStatements(guard)))
                .thenCompose(_ -> {
                    CompletableFuture<SqlResponse> response = new CompletableFuture<>();
                    List<StatementResult> results = new ArrayList<>();
                    runFrom(statements, guard, results, 0, response);
                    return response.exceptionallyCompose(error ->
                            CompletableFuture.failedFuture(describeAppliedPrefix(error, statements, results.size())));
                });
    }

    /** Adds to {@code error} that the first {@code appliedCount} statements have taken effect, unless they only read. */
    private static Throwable describeAppliedPrefix(Throwable error, List<Statement> statements, int appliedCount) {
        if (!(error instanceof AustralisException cause)
                || statements.subList(0, appliedCount).stream().allMatch(ScriptRunner::isReadOnly)) {
            return error;
        }
        return new AustralisException(
                cause.code(),
                cause.getMessage() + "; the " + (appliedCount == 1 ? "statement" : appliedCount + " statements")
                        + " before " + statements.get(appliedCount).position() + " took effect",
                error);
    }

    private void runFrom(
            List<Statement> statements,
            ScriptGuard guard,
            List<StatementResult> results,
            long resultBytes,
            CompletableFuture<SqlResponse> response) {
        if (statements.isEmpty()) {
            response.complete(new SqlResponse(results));
            return;
        }
        if (resultBytes > MAX_RESULT_BYTES) {
            response.completeExceptionally(statements
                    .getFirst()
                    .position()
                    .createError(
                            AustralisException.Code.LIMIT_EXCEEDED,
                            "the results of the earlier statements, which have run, exceed " + MAX_RESULT_BYTES
                                    + " bytes"));
            return;
        }
        List<Statement> group = takeGroup(statements);
        Futures.addCallbacks(
                awaitMeasurements(group).thenCompose(ready -> runGroup(group, guard, results)),
                groupResults -> {
                    results.addAll(groupResults);
                    endpoint.scheduler()
                            .execute(() -> runFrom(
                                    statements.subList(groupResults.size(), statements.size()),
                                    guard,
                                    results,
                                    resultBytes + StatementResults.estimateBytes(groupResults),
                                    response));
                },
                error -> response.completeExceptionally(
                        error.code() == AustralisException.Code.INTERNAL && error.getCause() != null
                                ? error.getCause()
                                : error));
    }

    /** Returns the results of a prefix of {@code group}. If the next statement fails, adds them to {@code scriptResults} and fails. */
    private CompletableFuture<List<StatementResult>> runGroup(
            List<Statement> group, ScriptGuard guard, List<StatementResult> scriptResults) {
        StreamStatements streamStatements = createStreamStatements(guard);
        return switch (group.getFirst()) {
            case Statement.CreateStream _ ->
                readAuthorizedState(guard)
                        .thenCompose(snapshot ->
                                streamStatements.createStreams(castAll(group, Statement.CreateStream.class), snapshot));
            case Statement.AlterStream _ -> streamStatements.alterStreams(castAll(group, Statement.AlterStream.class));
            case Statement.DropStream drop ->
                readAuthorizedState(guard)
                        .thenCompose(snapshot ->
                                drop.ifExists() && !StreamStatements.hasStreams(snapshot, List.of(drop.toClose()))
                                        ? CompletableFuture.completedFuture(StatementResults.createMessage(
                                                "table '" + drop.table() + "' has no stream '" + drop.name() + "'"))
                                        : streamStatements
                                                .alterStreams(List.of(drop.toClose()))
                                                .thenCompose(_ -> schemaStatements.markStreamDropped(drop, guard)))
                        .thenApply(List::of);
            case Statement.AlterSite site -> streamStatements.alterSite(site);
            case Statement.ForceRecovery recovery ->
                readAuthorizedState(guard).thenCompose(snapshot -> streamStatements.forceRecovery(recovery, snapshot));
            case Statement.Show show ->
                readCatalog(snapshot -> StatementResults.createListing(show.target(), snapshot));
            case Statement.ShowCreate show -> readCatalog(snapshot -> StoredDefinitions.describeObject(show, snapshot));
            case Statement.AnalyzeQuery analysis ->
                catalog.trySynchronize()
                        .thenCompose(snapshot -> analyzer.analyzeQuery(
                                analysis.position().locateErrors(() -> snapshot.get(QueryEntry.KIND, analysis.name()))))
                        .thenApply(List::of);
            case Statement.ExplainQuery explain ->
                readCatalog(snapshot -> StatementResults.createPlan(QueryExplainer.describeQuery(
                        explain.position().locateErrors(() -> snapshot.get(QueryEntry.KIND, explain.name())),
                        snapshot)));
            case Statement.ExplainSelect explain ->
                readCatalog(snapshot -> StatementResults.createPlan(
                        new QueryCreator(new CatalogDraft(snapshot), endpoint.config(), Set.of())
                                .explainSelect(explain)));
            default ->
                schemaStatements.executeStatements(group, guard).thenApply(outcome -> {
                    RuntimeException error = outcome.error();
                    if (error != null) {
                        scriptResults.addAll(outcome.results());
                        throw error;
                    }
                    return outcome.results();
                });
        };
    }

    private StreamStatements createStreamStatements(ScriptGuard guard) {
        return new StreamStatements(endpoint.config(), catalog, guard.guardStreams(streams));
    }

    private CompletableFuture<CatalogState> readAuthorizedState(ScriptGuard guard) {
        return catalog.readCommittedState(ReplicatedCatalog.CHANGE_TIMEOUT_NANOS)
                .thenApply(snapshot -> {
                    guard.requireValidToken();
                    return snapshot;
                });
    }

    private CompletableFuture<List<StatementResult>> readCatalog(Function<CatalogState, StatementResult> reader) {
        return catalog.trySynchronize()
                .thenCompose(snapshot -> endpoint.scheduler().offload(() -> List.of(reader.apply(snapshot))));
    }

    private CompletableFuture<Boolean> awaitMeasurements(List<Statement> group) {
        boolean placing = group.stream()
                .anyMatch(statement -> statement instanceof Statement.CreateStream
                        || statement instanceof Statement.CreateQuery
                        || statement instanceof Statement.ExplainSelect);
        if (!placing || endpoint.monotonicNanos() >= measurementDeadlineNanos || topology.isMeasured()) {
            return CompletableFuture.completedFuture(true);
        }
        CompletableFuture<Boolean> delay = new CompletableFuture<>();
        endpoint.scheduler().schedule(MEASUREMENT_POLL_NANOS, () -> delay.complete(true));
        return delay.thenCompose(elapsed -> awaitMeasurements(group));
    }

    private static boolean isSameGroup(Statement first, Statement next) {
        if (first instanceof Statement.CreateStream stream && next instanceof Statement.CreateStream nextStream) {
            return stream.table().equals(nextStream.table());
        }
        if (first instanceof Statement.AlterStream alter && next instanceof Statement.AlterStream nextAlter) {
            return alter.table().equals(nextAlter.table()) && alter.action() == nextAlter.action();
        }
        return isSchemaChange(first)
                && isSchemaChange(next)
                && !SchemaStatements.needsOwnTransaction(first)
                && !SchemaStatements.needsOwnTransaction(next);
    }

    /** A group ends before it uses the name of a query that it confirmer, since other nodes can confirm a purge only after its transaction. */
    private static List<Statement> takeGroup(List<Statement> statements) {
        Set<String> purgedNames = new HashSet<>();
        int size = 0;
        for (Statement statement : statements) {
            if ((size > 0 && !isSameGroup(statements.getFirst(), statement))
                    || (statement instanceof Statement.CreateQuery create && purgedNames.contains(create.name()))) {
                break;
            }
            if (statement instanceof Statement.DropQuery drop && drop.purge()) {
                purgedNames.add(drop.name());
            }
            size++;
        }
        return statements.subList(0, size);
    }

    static boolean isReadOnly(Statement statement) {
        return statement instanceof Statement.Show
                || statement instanceof Statement.ShowCreate
                || statement instanceof Statement.AnalyzeQuery
                || statement instanceof Statement.ExplainQuery
                || statement instanceof Statement.ExplainSelect;
    }

    private static boolean isSchemaChange(Statement statement) {
        return statement instanceof Statement.CreateTable
                || statement instanceof Statement.CreateView
                || statement instanceof Statement.CreateQuery
                || statement instanceof Statement.AlterTable
                || statement instanceof Statement.DropTable
                || statement instanceof Statement.CreateRoutine
                || statement instanceof Statement.DropRoutine
                || statement instanceof Statement.DropView
                || statement instanceof Statement.ResumeQuery
                || statement instanceof Statement.DropQuery;
    }

    private static <T> List<T> castAll(List<Statement> statements, Class<T> type) {
        return statements.stream().map(type::cast).toList();
    }
}
