package org.australis.server.select;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.ReferenceTableEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Schema;
import org.australis.engine.plan.Expression;
import org.australis.node.select.StoredData;
import org.australis.protocol.security.Permission;
import org.australis.protocol.security.Principal;
import org.australis.runtime.ProcessEnvironment;
import org.australis.sql.bind.ParameterInference;
import org.australis.sql.oneshot.Execution;
import org.australis.sql.oneshot.OneShotQuery;
import org.australis.sql.syntax.SqlText;
import org.australis.sql.syntax.TokenCursor;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plans and runs the one-shot SELECTs of a node. Each runs on a thread of low priority, within a quota and a budget that all share. Those that
 * read stored rows take turns. It is thread-safe.
 */
public final class SelectService implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SelectService.class);
    private static final int MAX_CURSOR_COUNT = 64;

    private final ProcessEnvironment process;
    private final Endpoint endpoint;
    private final StoredData storedData;
    private final SelectResources resources;
    private final Set<SelectCursor> cursors = ConcurrentHashMap.newKeySet();
    /** The largest statement takes tens of MiB while it is bound. */
    private final Semaphore bindPermits = new Semaphore(1, true);

    /** A checked statement that can be run, on the catalog of the time of its check. {@code snapshot} is that catalog without its reference tables. */
    public record PreparedSelect(
            Schema schema, long byteCount, CatalogSnapshot snapshot, Supplier<SelectCursor> starter) {
        public SelectCursor openCursor() {
            return starter.get();
        }
    }

    public SelectService(ProcessEnvironment process, Endpoint endpoint, StoredData storedData) {
        this.process = process;
        this.endpoint = endpoint;
        this.storedData = storedData;
        resources = new SelectResources(endpoint.heap(), MAX_CURSOR_COUNT);
    }

    /** Checks one SELECT or DESCRIBE, and that {@code principal} may read what it names. It blocks. */
    public PreparedSelect prepareSelect(Principal principal, SqlText text, List<Expression.Literal> parameters) {
        StoredData.CatalogRead read = readCatalog(principal);
        // A cursor or portal can outlive many loads of reference tables, so it keeps only those that it reads.
        SelectCatalog catalog = new SelectCatalog(read.snapshot().retainEntries(ReferenceTableEntry.KIND, List.of()));
        TokenCursor tokens = new TokenCursor(text);
        boolean isDescription = tokens.acceptTokens("DESCRIBE");
        OneShotQuery query =
                bindQuery(isDescription ? SystemTables.formatDescription(tokens, catalog) : text, catalog, parameters);
        for (String name : query.listDependencies()) {
            if (read.snapshot().find(TableEntry.KIND, name) != null) {
                principal.requireReadableTable(name);
            }
        }
        StoredData.CatalogRead usedRead = new StoredData.CatalogRead(
                read.snapshot().retainEntries(ReferenceTableEntry.KIND, query.listDependencies()), read.isConfirmed());
        return new PreparedSelect(
                query.getSchema(),
                query.estimateBytes(),
                catalog.snapshot(),
                () -> startQuery(query, catalog, usedRead));
    }

    /** Like {@link ParameterInference#inferTypes}. It blocks. */
    public List<@Nullable DataType> inferParameterTypes(
            Principal principal, SqlText text, List<@Nullable DataType> declaredTypes) {
        SelectCatalog catalog = new SelectCatalog(readCatalog(principal).snapshot());
        bindPermits.acquireUninterruptibly();
        try {
            return ParameterInference.inferTypes(text, catalog, declaredTypes);
        } finally {
            bindPermits.release();
        }
    }

    /** Returns how many SELECTs are running or waiting for their turn. */
    public int countRunningSelects() {
        return cursors.size();
    }

    @Override
    public void close() {
        cursors.forEach(cursor ->
                cursor.cancel(new AustralisException(AustralisException.Code.UNAVAILABLE, "the node is stopping")));
    }

    private StoredData.CatalogRead readCatalog(Principal principal) {
        principal.requirePermission(Permission.READ, "SELECT");
        StoredData.CatalogRead read;
        try {
            read = process.submit(storedData::readCatalog).join();
        } catch (CompletionException exception) {
            throw Futures.unwrapError(exception);
        }
        endpoint.authenticator().requireValidToken(principal.tokenHash());
        return read;
    }

    private OneShotQuery bindQuery(SqlText text, SelectCatalog catalog, List<Expression.Literal> parameters) {
        bindPermits.acquireUninterruptibly();
        try {
            return new OneShotQuery(
                    text, catalog, parameters, endpoint.environment().clock().wallNanos());
        } finally {
            bindPermits.release();
        }
    }

    private synchronized SelectCursor startQuery(
            OneShotQuery query, SelectCatalog catalog, StoredData.CatalogRead read) {
        if (cursors.size() >= MAX_CURSOR_COUNT) {
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE,
                    "this node already runs " + MAX_CURSOR_COUNT + " SELECTs; use another node");
        }
        SelectCursor cursor = new SelectCursor();
        cursors.add(cursor);
        Futures.addCallbacks(
                process.submit(() -> endpoint.scheduler().runOnWorker(true, () -> {
                    runQuery(query, catalog, read, cursor);
                    return true;
                })),
                _ -> cursors.remove(cursor),
                error -> {
                    if (error.code() == AustralisException.Code.INTERNAL) {
                        LOGGER.error("A SELECT has failed", error);
                    }
                    cursors.remove(cursor);
                    cursor.cancel(error);
                });
        return cursor;
    }

    private void runQuery(OneShotQuery query, SelectCatalog catalog, StoredData.CatalogRead read, SelectCursor cursor) {
        try (SelectResources.Grant grant = resources.openGrant(cursor, query.estimateBytes())) {
            grant.emitEnd(emitRows(query, catalog, read, cursor, grant));
        }
    }

    /** Returns the span in which the input was complete. */
    private String emitRows(
            OneShotQuery query,
            SelectCatalog catalog,
            StoredData.CatalogRead read,
            SelectCursor cursor,
            SelectResources.Grant grant) {
        // A portal keeps the cursor after the statement has ended, so its listener must not keep the input.
        AtomicReference<@Nullable Execution> runningExecution = new AtomicReference<>();
        try (ClusterInput input = new ClusterInput(process, storedData, read, catalog, cursor, grant)) {
            input.requireCurrentDefinitions(query.listDependencies());
            input.requestProgress(query.listDependencies());
            grant.acquireSlot();
            Execution execution = new Execution(input, resources.getQuotaBytes(), grant::setOperatorBytes);
            runningExecution.set(execution);
            cursor.addCancellationListener(
                    cause -> Optional.ofNullable(runningExecution.get()).ifPresent(running -> running.cancel(cause)));
            query.execute(
                    execution,
                    rows -> grant.emitRows(
                            rows,
                            () -> input.countRetainedBytes() + execution.countStepBytes(),
                            input::suspendReaders));
            return execution.describeCompleteness();
        } finally {
            runningExecution.set(null);
        }
    }
}
