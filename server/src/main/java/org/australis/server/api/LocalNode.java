package org.australis.server.api;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.security.SiteAuthorizer;
import org.australis.client.AustralisClient;
import org.australis.client.admin.AdminClient;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.schema.TableDefinition;
import org.australis.node.ClusterNode;
import org.australis.protocol.security.Principal;
import org.australis.runtime.ProcessEnvironment;
import org.australis.server.http.HttpExchange;
import org.australis.server.select.SelectService;
import org.australis.transport.Endpoint;
import org.australis.transport.rpc.CallerCheck;

/** What the HTTP API asks of its own node. Each method blocks until the event loop has answered. */
public record LocalNode(
        ProcessEnvironment process,
        Endpoint endpoint,
        ClusterNode clusterNode,
        AustralisClient client,
        SelectService selects) {
    private static final long HEALTH_TIMEOUT_SECONDS = 2;

    TableDefinition getTableDefinition(String table) {
        return getTableEntry(table).definition();
    }

    /** Reads the local catalog first. For a table that only another node knows yet, the entry has no streams. */
    TableEntry getTableEntry(String table) {
        return process.compute(() -> Optional.ofNullable(
                        clusterNode.getCatalog().getSnapshot().find(TableEntry.KIND, table.toLowerCase(Locale.ROOT))))
                .join()
                .orElseGet(() -> new TableEntry(client.describeTable(table).definition(), 0, List.of()));
    }

    /** Throws unless all of {@code streams} belong to the sites of {@code principal}. */
    void authorizeStreams(Principal principal, String table, List<String> streams) {
        if (!principal.sites().isEmpty()) {
            SiteAuthorizer authorizer = new SiteAuthorizer(clusterNode.getCatalog(), principal);
            Optional<AustralisException> refusal = process.compute(
                            () -> Optional.ofNullable(authorizer.findRefusal(table, streams)))
                    .join();
            if (refusal.isPresent()) {
                throw refusal.get();
            }
        }
    }

    /** Throws UNAVAILABLE while a restore makes this node refuse input. */
    void requireNoRestoreHold() {
        String hold =
                process.compute(clusterNode.getCatalog()::describeRestoreHold).join();
        if (!hold.isEmpty()) {
            throw new AustralisException(AustralisException.Code.UNAVAILABLE, hold);
        }
    }

    /** Runs a change for the client of {@code exchange}. It fails if that disconnects, or if the catalog shows a revocation that this node has not received. */
    <T> T runAsPrincipal(HttpExchange exchange, Function<AdminClient, CompletableFuture<T>> change) {
        return runAsPrincipal(exchange.getPrincipal(), exchange::isClientWaiting, change);
    }

    /** {@code clientCheck} completes, on any thread, with whether the client still waits. */
    public <T> T runAsPrincipal(
            Principal principal,
            Supplier<CompletableFuture<Boolean>> clientCheck,
            Function<AdminClient, CompletableFuture<T>> change) {
        CallerCheck check = () -> {
            CompletableFuture<Boolean> result = new CompletableFuture<>();
            var _ = clientCheck
                    .get()
                    .exceptionally(_ -> false)
                    .thenCompose(waiting -> process.compute(() -> result.complete(waiting)));
            return result;
        };
        try {
            return process.submit(() -> change.apply(new AdminClient(endpoint, principal.tokenHash(), check)))
                    .join();
        } catch (CompletionException exception) {
            throw Futures.unwrapError(exception);
        }
    }

    long fetchCatalogVersion() {
        return process.submit(clusterNode::fetchCatalogVersion).join();
    }

    /** Throws UNAVAILABLE unless the event loop runs a task in time. */
    void checkHealth() {
        requireNoProblem(() -> "");
    }

    /** A node that is cut off from the catalog stays ready, since it still serves its region. */
    void checkReadiness() {
        requireNoProblem(clusterNode::describeUnreadiness);
    }

    private void requireNoProblem(Supplier<String> problemSupplier) {
        String problem = process.compute(problemSupplier)
                .completeOnTimeout(
                        "the event loop has not answered within " + HEALTH_TIMEOUT_SECONDS + " s",
                        HEALTH_TIMEOUT_SECONDS,
                        TimeUnit.SECONDS)
                .join();
        if (!problem.isEmpty()) {
            throw new AustralisException(AustralisException.Code.UNAVAILABLE, problem);
        }
    }
}
