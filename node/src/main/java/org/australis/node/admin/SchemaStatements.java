package org.australis.node.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.placement.NodeProbe;
import org.australis.core.config.ClusterConfig;
import org.australis.ingest.StreamAdministration;
import org.australis.protocol.admin.AdminMethods.StatementResult;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.australis.sql.statement.StartOption;
import org.australis.sql.statement.Statement;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/** Runs consecutive statements that create or drop tables, views and queries as one transaction. */
final class SchemaStatements {
    /** The results of the statements that succeeded, and the error of the next one, if any. */
    record Outcome(List<StatementResult> results, @Nullable RuntimeException error) {}

    private final Endpoint endpoint;
    private final DraftCommitter committer;
    private final StreamAdministration streams;
    private final QueryReplacer replacer;
    private final PurgeConfirmer purges;

    SchemaStatements(
            Endpoint endpoint,
            ReplicatedCatalog catalog,
            DraftCommitter committer,
            PurgeConfirmer purges,
            StreamAdministration streams,
            Function<String, CompletableFuture<List<FragmentStatus>>> statusFetcher) {
        this.endpoint = endpoint;
        this.committer = committer;
        this.purges = purges;
        this.streams = streams;
        this.replacer = new QueryReplacer(endpoint, catalog, statusFetcher);
    }

    /** Commits the statements up to the first error. */
    CompletableFuture<Outcome> executeStatements(List<Statement> statements, ScriptGuard guard) {
        List<StartOption> starts = statements.stream()
                .filter(Statement.CreateQuery.class::isInstance)
                .map(statement -> ((Statement.CreateQuery) statement).options().start())
                .toList();
        CompletableFuture<Set<String>> probe = starts.isEmpty()
                ? CompletableFuture.completedFuture(Set.of())
                : new NodeProbe(endpoint)
                        .findFailedNodes(endpoint.config().nodes().stream()
                                .map(ClusterConfig.Node::name)
                                .toList());
        return guard.commitDraft(committer, statements, draft -> {
            if (statements.getFirst() instanceof Statement.CreateQuery query && query.orReplace()) {
                QueryEntry existing = draft.getSnapshot().find(QueryEntry.KIND, query.name());
                if (existing != null && !existing.dropped()) {
                    return replaceQuery(query, existing, draft, probe)
                            .thenApply(message -> new Outcome(List.of(StatementResults.createMessage(message)), null));
                }
            }
            return purges.confirmPurges(draft, statements)
                    .thenCompose(_ -> InputTimes.fetch(streams, draft.getSnapshot(), starts))
                    .thenCompose(inputTimes -> probe.thenCompose(unreachableNodes -> endpoint.scheduler()
                            .offload(() -> applyStatements(statements, draft, inputTimes, unreachableNodes))));
        });
    }

    private CompletableFuture<String> replaceQuery(
            Statement.CreateQuery statement,
            QueryEntry latest,
            CatalogDraft draft,
            CompletableFuture<Set<String>> probe) {
        return SkippedFailures.fetchVersions(
                        streams,
                        draft.getSnapshot(),
                        latest,
                        statement.options().start())
                .thenCompose(skipped -> probe.thenCompose(
                                unreachableNodes -> replacer.replaceQuery(statement, latest, draft, unreachableNodes))
                        .thenApply(message -> {
                            skipped.putDrains(draft);
                            return message;
                        }));
    }

    private Outcome applyStatements(
            List<Statement> statements, CatalogDraft draft, InputTimes inputTimes, Set<String> unreachableNodes) {
        SchemaEditor editor = new SchemaEditor(
                draft, endpoint.config(), endpoint.environment().clock().wallNanos());
        QueryCreator queryCreator = new QueryCreator(draft, endpoint.config(), unreachableNodes);
        List<StatementResult> results = new ArrayList<>();
        try {
            for (Statement statement : statements) {
                results.add(StatementResults.createMessage(
                        statement instanceof Statement.CreateQuery query
                                ? queryCreator.createQuery(query, inputTimes)
                                : editor.applyStatement(statement)));
            }
        } catch (RuntimeException exception) {
            return new Outcome(results, exception);
        }
        return new Outcome(results, null);
    }
}
