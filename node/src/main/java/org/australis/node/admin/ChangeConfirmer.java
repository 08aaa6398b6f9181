package org.australis.node.admin;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.NodeEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.ReleasedNameEntry;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.protocol.RpcMethod;
import org.australis.protocol.admin.AdminMethods;
import org.australis.protocol.admin.NodeMethods;
import org.australis.sql.statement.Statement;
import org.australis.transport.Endpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks the changes of the catalog that some nodes must have stored, unless they are removed.
 *
 * <ul>
 *   <li>The name of a purged query is unusable until then. A reader that resumes by name and time could otherwise get stable rows of both
 *       queries. See journal/name-reuse.md.
 *   <li>So is that of a dropped table, whose members could otherwise acknowledge the rows of its successor.
 *   <li>ADD COLUMN succeeds only then. A sender that starts later could otherwise get the old columns from a node that is cut off, and
 *       send NULL for a field that it has.
 * </ul>
 */
final class ChangeConfirmer {
    private static final Logger LOG = LoggerFactory.getLogger(ChangeConfirmer.class);

    /** Succeeds once the node has stored every catalog change that was committed before the call. */
    private static final RpcMethod<AdminMethods.Ping, Long> SYNCHRONIZE =
            new RpcMethod<>("synchronize_catalog_copy", AdminMethods.Ping.class, Long.class);

    private static final long TIMEOUT_NANOS = 5 * Timestamps.SECOND;

    private final Endpoint endpoint;
    private final ReplicatedCatalog catalog;
    private boolean isScheduled;

    ChangeConfirmer(Endpoint endpoint, ReplicatedCatalog catalog) {
        this.endpoint = endpoint;
        this.catalog = catalog;
    }

    /** The voters confirm changes in the background, so that a later outage does not block a name. */
    void start() {
        endpoint.rpc()
                .register(
                        SYNCHRONIZE,
                        _ -> catalog.synchronizeDurably(TIMEOUT_NANOS).thenApply(CatalogSnapshot::getVersion));
        if (endpoint.config().catalogVoters().contains(endpoint.name())) {
            catalog.addListener(_ -> scheduleRound());
            scheduleRound();
        }
    }

    /** Returns every node that may serve the record of {@code versions} from a stale copy of the catalog. */
    static List<String> listRecordNodes(ClusterConfig config, List<QueryEntry> versions) {
        List<String> allNodes =
                config.nodes().stream().map(ClusterConfig.Node::name).toList();
        boolean hasExpiredVersion = !versions.getFirst().span().predecessor().isEmpty();
        return hasExpiredVersion
                ? allNodes
                : versions.stream()
                        .flatMap(version -> Stream.concat(
                                version.listOutputNodes().stream(),
                                Objects.requireNonNullElse(
                                        version.stages().getLast().formerNodes(), allNodes)
                                        .stream()))
                        .distinct()
                        .toList();
    }

    /** Updates the entries of the tables and queries that {@code statements} create. {@link #requireConfirmedRelease} then decides. */
    CompletableFuture<?> confirmPurges(CatalogDraft draft, List<Statement> statements) {
        Set<String> keys = statements.stream()
                .filter(statement ->
                        statement instanceof Statement.CreateQuery || statement instanceof Statement.CreateTable)
                .map(statement -> Objects.requireNonNull(ScriptGuard.findTarget(statement)))
                .map(target -> target.kind().toKey(target.name()))
                .collect(Collectors.toSet());
        return fetchChanges(listPendingEntries(draft.getSnapshot()).stream()
                        .filter(entry -> keys.contains(entry.key()))
                        .toList())
                .thenAccept(entries ->
                        entries.forEach(entry -> draft.putCompanionEntry(ReleasedNameEntry.KIND, entry.key(), entry)));
    }

    /** Throws UNAVAILABLE if a node may still serve an earlier object of this name. */
    static void requireConfirmedRelease(CatalogSnapshot snapshot, CatalogKind<?> kind, String name) {
        ReleasedNameEntry entry = snapshot.find(ReleasedNameEntry.KIND, kind.toKey(name));
        if (entry != null && !entry.unconfirmedNodes().isEmpty()) {
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE,
                    "the purged " + kind.prefix() + " '" + name + "' may still be served by "
                            + String.join(", ", entry.unconfirmedNodes())
                            + "; use another name, or repeat the statement when each of these nodes is reachable or removed");
        }
    }

    static void requestColumnConfirmation(CatalogDraft draft, String table, ClusterConfig config) {
        String key = formatColumnKey(table);
        draft.putCompanionEntry(
                ReleasedNameEntry.KIND,
                key,
                new ReleasedNameEntry(
                        key,
                        config.nodes().stream().map(ClusterConfig.Node::name).toList()));
    }

    /** Fails with UNAVAILABLE unless every node has stored the columns that the committed {@code statement} names. It then waits for the leases of running agents. */
    CompletableFuture<?> confirmColumns(Statement.AlterTable statement) {
        return catalog.readCommittedState(ReplicatedCatalog.CHANGE_TIMEOUT_NANOS)
                .thenCompose(snapshot -> {
                    ReleasedNameEntry entry = snapshot.find(ReleasedNameEntry.KIND, formatColumnKey(statement.table()));
                    return entry == null
                            ? CompletableFuture.completedFuture(true)
                            : fetchChanges(List.of(entry)).thenApply(changes -> {
                                List<String> nodes =
                                        (changes.isEmpty() ? entry : changes.getFirst()).unconfirmedNodes();
                                if (!nodes.isEmpty()) {
                                    throw statement
                                            .position()
                                            .createError(
                                                    AustralisException.Code.UNAVAILABLE,
                                                    "the columns are added, but a sender may still get the earlier ones from "
                                                            + String.join(", ", nodes)
                                                            + "; repeat the statement with ADD COLUMN IF NOT EXISTS when each of these nodes is reachable or removed");
                                }
                                return true;
                            });
                })
                .thenCompose(_ -> awaitLeaseExpiry());
    }

    private CompletableFuture<Boolean> awaitLeaseExpiry() {
        CompletableFuture<Boolean> expiry = new CompletableFuture<>();
        endpoint.scheduler().schedule(AdminMethods.TableDescription.LEASE_NANOS, () -> expiry.complete(true));
        return expiry;
    }

    private static String formatColumnKey(String table) {
        return "columns/" + table;
    }

    private void scheduleRound() {
        if (!isScheduled && !listPendingEntries(catalog.getSnapshot()).isEmpty()) {
            isScheduled = true;
            endpoint.scheduler().schedule(TIMEOUT_NANOS, this::runRound);
        }
    }

    private void runRound() {
        CatalogSnapshot snapshot = catalog.getSnapshot();
        Futures.addCallbacks(
                fetchChanges(listPendingEntries(snapshot))
                        .thenCompose(entries -> submitChanges(snapshot, entries))
                        .whenComplete((_, _) -> {
                            isScheduled = false;
                            scheduleRound();
                        }),
                _ -> {},
                error -> LOG.debug("Cannot record the confirmation of a purge: {}", error.getMessage()));
    }

    private CompletableFuture<Boolean> submitChanges(CatalogSnapshot snapshot, List<ReleasedNameEntry> entries) {
        Transaction transaction = Transaction.create();
        boolean isOverLimit = ReleasedNameEntry.isOverLimit(snapshot);
        for (ReleasedNameEntry entry : entries) {
            transaction.requireUnchanged(snapshot, ReleasedNameEntry.KIND, entry.key());
            if (isOverLimit && entry.unconfirmedNodes().isEmpty()) {
                transaction.delete(ReleasedNameEntry.KIND, entry.key());
            } else {
                transaction.put(ReleasedNameEntry.KIND, entry.key(), entry);
            }
        }
        return entries.isEmpty() ? CompletableFuture.completedFuture(false) : catalog.submit(transaction);
    }

    /** Returns those of the committed {@code entries} that have fewer unconfirmed nodes now. */
    private CompletableFuture<List<ReleasedNameEntry>> fetchChanges(List<ReleasedNameEntry> entries) {
        Map<String, CompletableFuture<Boolean>> confirmationsByNode = new TreeMap<>();
        entries.forEach(entry ->
                entry.unconfirmedNodes().forEach(node -> confirmationsByNode.computeIfAbsent(node, this::confirmNode)));
        return Futures.collectAll(List.copyOf(confirmationsByNode.values())).thenApply(_ -> {
            confirmationsByNode.values().removeIf(CompletableFuture::resultNow);
            Set<String> silentNodes = confirmationsByNode.keySet();
            return entries.stream()
                    .filter(entry -> !silentNodes.containsAll(entry.unconfirmedNodes()))
                    .map(entry -> new ReleasedNameEntry(
                            entry.key(),
                            entry.unconfirmedNodes().stream()
                                    .filter(silentNodes::contains)
                                    .toList()))
                    .toList();
        });
    }

    private static List<ReleasedNameEntry> listPendingEntries(CatalogSnapshot snapshot) {
        return snapshot.list(ReleasedNameEntry.KIND).stream()
                .filter(entry -> !entry.unconfirmedNodes().isEmpty())
                .toList();
    }

    private CompletableFuture<Boolean> confirmNode(String node) {
        return NodeEntry.findState(catalog.getReceivedState(), node) == NodeMethods.NodeState.REMOVED
                ? CompletableFuture.completedFuture(true)
                : endpoint.rpc()
                        .call(node, SYNCHRONIZE, new AdminMethods.Ping(), TIMEOUT_NANOS)
                        .handle((_, error) -> error == null);
    }
}
