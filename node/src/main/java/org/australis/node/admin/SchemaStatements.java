package org.australis.node.admin;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.metadata.DroppedStreamsEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.metadata.ViewEntry;
import org.australis.catalog.placement.NodeProbe;
import org.australis.core.config.ClusterConfig;
import org.australis.ingest.StreamAdministration;
import org.australis.protocol.admin.AdminMethods.StatementResult;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.australis.sql.statement.StartOption;
import org.australis.sql.statement.Statement;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/** Runs consecutive statements that create or drop tables, views and queries in as few transactions as their replacements allow. */
final class SchemaStatements {
    /** The results of the leading statements that succeeded, and the error of the next one if it failed. Without an error there is at least one result. */
    record Outcome(List<StatementResult> results, @Nullable RuntimeException error) {}

    private final Endpoint endpoint;
    private final ReplicatedCatalog catalog;
    private final DraftCommitter committer;
    private final StreamAdministration streams;
    private final QueryReplacer replacer;
    private final ChangeConfirmer confirmer;

    SchemaStatements(
            Endpoint endpoint,
            ReplicatedCatalog catalog,
            DraftCommitter committer,
            ChangeConfirmer confirmer,
            StreamAdministration streams,
            Function<String, CompletableFuture<List<FragmentStatus>>> statusFetcher) {
        this.endpoint = endpoint;
        this.catalog = catalog;
        this.committer = committer;
        this.confirmer = confirmer;
        this.streams = streams;
        this.replacer = new QueryReplacer(endpoint, catalog, statusFetcher);
    }

    static boolean isReplacement(Statement statement) {
        return (statement instanceof Statement.CreateQuery query && query.orReplace())
                || (statement instanceof Statement.CreateView view
                        && view.onExisting() == Statement.OnExisting.REPLACE);
    }

    /** Commits a prefix of {@code statements}: those that change nothing, one replacement, or those before the next replacement or error. */
    CompletableFuture<Outcome> executeStatements(List<Statement> statements, ScriptGuard guard) {
        CompletableFuture<Outcome> commit = commitStatements(statements, guard);
        return statements.getFirst() instanceof Statement.AlterTable change && addsColumns(change)
                ? commit.thenCompose(outcome -> outcome.error() == null
                        ? confirmer.confirmColumns(change).thenApply(_ -> outcome)
                        : commit)
                : commit;
    }

    /** Returns whether {@code statement} forms a group of its own, since it or the next one waits for other nodes to store its change. */
    static boolean needsOwnTransaction(Statement statement) {
        return addsColumns(statement) || statement instanceof Statement.DropTable;
    }

    private static boolean addsColumns(Statement statement) {
        return statement instanceof Statement.AlterTable change
                && !change.addedColumns().isEmpty();
    }

    private CompletableFuture<Outcome> commitStatements(List<Statement> statements, ScriptGuard guard) {
        CompletableFuture<Set<String>> probe = statements.stream()
                        .anyMatch(statement -> statement instanceof Statement.CreateQuery || isReplacement(statement))
                ? new NodeProbe(endpoint)
                        .findFailedNodes(endpoint.config().nodes().stream()
                                .map(ClusterConfig.Node::name)
                                .toList())
                : CompletableFuture.completedFuture(Set.of());
        return guard.commitDraft(committer, statements, draft -> {
            if (!hasExistingTarget(statements.getFirst(), draft.getSnapshot())) {
                return changeObjects(statements, draft, probe);
            }
            return endpoint.scheduler()
                    .offload(() -> keepObjects(statements, draft))
                    .thenCompose(messages -> messages.isEmpty()
                            ? changeObjects(statements, draft, probe)
                            : CompletableFuture.completedFuture(createOutcome(messages)));
        });
    }

    private List<String> keepObjects(List<Statement> statements, CatalogDraft draft) {
        Redeployment redeployment = new Redeployment(draft, endpoint.config());
        List<String> messages = new ArrayList<>();
        for (Statement statement : statements) {
            String message = redeployment.tryKeepObject(statement);
            if (message == null) {
                break;
            }
            messages.add(message);
        }
        return messages;
    }

    private CompletableFuture<Outcome> changeObjects(
            List<Statement> statements, CatalogDraft draft, CompletableFuture<Set<String>> probe) {
        Statement first = statements.getFirst();
        if (first instanceof Statement.DropTable drop) {
            TableDropper dropper = new TableDropper(drop, draft, createEditor(draft));
            return TableDropper.fetchStreams(streams, draft.getSnapshot(), drop)
                    .thenCompose(statuses -> endpoint.scheduler()
                            .offload(() -> drop.position().locateErrors(() -> dropper.dropTable(statuses))))
                    .thenApply(message -> createOutcome(List.of(message)));
        }
        if (isReplacement(first) && hasExistingTarget(first, draft.getSnapshot())) {
            return first instanceof Statement.CreateQuery query
                    ? replaceQuery(query, draft.getSnapshot().get(QueryEntry.KIND, query.name()), draft, probe)
                            .thenApply(message -> createOutcome(List.of(message)))
                    : probe.thenCompose(unreachableNodes -> new ViewReplacer(
                                            endpoint, catalog, draft, unreachableNodes, statements)
                                    .replaceViews())
                            .thenApply(SchemaStatements::createOutcome);
        }
        List<Statement> prefix = takeUntilReplacement(statements, draft.getSnapshot());
        List<StartOption> starts = prefix.stream()
                .filter(Statement.CreateQuery.class::isInstance)
                .map(statement -> ((Statement.CreateQuery) statement).options().start())
                .toList();
        return confirmer
                .confirmPurges(draft, prefix)
                .thenCompose(_ -> InputTimes.fetch(streams, draft.getSnapshot(), starts))
                .thenCompose(inputTimes -> probe.thenCompose(unreachableNodes -> endpoint.scheduler()
                        .offload(() -> applyStatements(prefix, draft, inputTimes, unreachableNodes))));
    }

    /** Returns the statements before the first replacement whose name is in use, or may be by then. */
    private static List<Statement> takeUntilReplacement(List<Statement> statements, CatalogSnapshot snapshot) {
        Set<ScriptGuard.Target> earlierTargets = new HashSet<>();
        List<Statement> prefix = new ArrayList<>();
        for (Statement statement : statements) {
            ScriptGuard.Target target = ScriptGuard.findTarget(statement);
            boolean isRepeated = target != null && !earlierTargets.add(target);
            if (isReplacement(statement) && (isRepeated || hasExistingTarget(statement, snapshot))) {
                break;
            }
            prefix.add(statement);
        }
        return prefix;
    }

    /** Returns whether {@code statement} has IF NOT EXISTS or OR REPLACE, and its object exists and is not dropped. */
    private static boolean hasExistingTarget(Statement statement, CatalogSnapshot snapshot) {
        return switch (statement) {
            case Statement.CreateTable table ->
                table.onExisting() != Statement.OnExisting.FAIL
                        && snapshot.getEntryVersion(
                                        TableEntry.KIND, table.definition().name())
                                != 0;
            case Statement.CreateView view ->
                view.onExisting() != Statement.OnExisting.FAIL
                        && snapshot.getEntryVersion(ViewEntry.KIND, view.name()) != 0;
            case Statement.CreateQuery query -> {
                QueryEntry existing = snapshot.find(QueryEntry.KIND, query.name());
                yield query.onExisting() != Statement.OnExisting.FAIL && existing != null && !existing.dropped();
            }
            default -> false;
        };
    }

    /** Records that a stream which has been closed is dropped. */
    CompletableFuture<StatementResult> markStreamDropped(Statement.DropStream statement, ScriptGuard guard) {
        return guard.commitDraft(committer, List.of(statement), draft -> {
            Set<String> names = new TreeSet<>(DroppedStreamsEntry.findNames(draft.getSnapshot(), statement.table()));
            if (draft.findTable(statement.table()) != null && names.add(statement.name())) {
                draft.putCompanionEntry(
                        DroppedStreamsEntry.KIND, statement.table(), new DroppedStreamsEntry(List.copyOf(names)));
            }
            return CompletableFuture.completedFuture(
                    StatementResults.createMessage("dropped stream '" + statement.name() + "'; its rows are kept"));
        });
    }

    private SchemaEditor createEditor(CatalogDraft draft) {
        return new SchemaEditor(
                draft, endpoint.config(), endpoint.environment().clock().wallNanos());
    }

    private static Outcome createOutcome(List<String> messages) {
        return new Outcome(
                messages.stream().map(StatementResults::createMessage).toList(), null);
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
        SchemaEditor editor = createEditor(draft);
        QueryCreator queryCreator = new QueryCreator(draft, endpoint.config(), unreachableNodes);
        Redeployment redeployment = new Redeployment(draft, endpoint.config());
        List<StatementResult> results = new ArrayList<>();
        try {
            for (Statement statement : statements) {
                String message = redeployment.tryKeepObject(statement);
                if (message == null) {
                    message = statement instanceof Statement.CreateQuery query
                            ? queryCreator.createQuery(query, inputTimes)
                            : editor.applyStatement(statement);
                }
                results.add(StatementResults.createMessage(message));
            }
        } catch (RuntimeException exception) {
            return new Outcome(results, exception);
        }
        return new Outcome(results, null);
    }
}
