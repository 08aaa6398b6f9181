package org.australis.node.admin;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryIdentityEntry;
import org.australis.catalog.metadata.ReleasedNameEntry;
import org.australis.catalog.metadata.RoutineEntry;
import org.australis.catalog.metadata.SchemaEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.metadata.TableIdentityEntry;
import org.australis.catalog.metadata.ViewEntry;
import org.australis.core.AustralisException;
import org.australis.core.io.Clock;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Durations;
import org.australis.ingest.StreamAdministration;
import org.australis.ingest.StreamVersionGuard;
import org.australis.protocol.admin.AdminMethods.KnownVersions;
import org.australis.sql.statement.Statement;
import org.australis.transport.Authenticator;
import org.australis.transport.Endpoint;
import org.australis.transport.rpc.CallerCheck;
import org.jspecify.annotations.Nullable;

/**
 * Binds the statements of one script to the tables, views and queries that their names had when it arrived. A script can be
 * delayed until long after its client has given up, and must not then change what a later script has created.
 */
final class ScriptGuard {
    /** Less than the time for which the caller of a silent node waits. */
    private static final long START_TIMEOUT_NANOS = 25 * Timestamps.SECOND;

    private static final long INITIAL_CHECK_TIMEOUT_NANOS = Timestamps.SECOND;

    record Target(CatalogKind<?> kind, String name) {}

    private final Authenticator authenticator;
    private final String tokenHash;
    private final @Nullable KnownVersions knownVersions;
    private final @Nullable StreamVersionGuard streamGuard;
    private final CallerCheck callerCheck;
    private final Scheduler scheduler;
    private final Clock clock;
    private final long arrivalNanos;
    private final Map<Target, List<Object>> identitiesByTarget = new HashMap<>();

    ScriptGuard(Endpoint endpoint, String tokenHash, @Nullable KnownVersions knownVersions, CallerCheck callerCheck) {
        this.knownVersions = knownVersions;
        streamGuard = knownVersions == null ? null : new StreamVersionGuard();
        this.callerCheck = callerCheck;
        this.tokenHash = tokenHash;
        authenticator = endpoint.authenticator();
        scheduler = endpoint.scheduler();
        clock = endpoint.environment().clock();
        arrivalNanos = clock.monotonicNanos();
    }

    String getTokenHash() {
        return tokenHash;
    }

    CallerCheck getCallerCheck() {
        return callerCheck;
    }

    StreamAdministration guardStreams(StreamAdministration streams) {
        return streams.withCallerCheck(callerCheck, streamGuard);
    }

    /** Fails with CONFLICT if the script can have been delayed before its arrival, and a stream that it alters may have changed meanwhile. */
    CompletableFuture<?> requireKnownStreams(List<Statement> statements, StreamStatements streamStatements) {
        if (knownVersions == null || streamGuard == null) {
            return CompletableFuture.completedFuture(true);
        }
        return streamStatements
                .recordVersions(statements)
                .thenRun(() -> streamGuard.requireKnownVersions(knownVersions.streamVersion()));
    }

    static boolean changesExistingEntry(Statement statement) {
        return switch (statement) {
            case Statement.CreateQuery query -> query.orReplace();
            case Statement.CreateRoutine routine -> routine.onExisting() == Statement.OnExisting.REPLACE;
            case Statement.CreateTable _ -> false;
            case Statement.CreateView view -> view.onExisting() == Statement.OnExisting.REPLACE;
            default -> findTarget(statement) != null;
        };
    }

    /** Throws UNAVAILABLE if the present catalog may contain changes that were made after the client gave up. */
    void requireRecentArrival() {
        if (clock.monotonicNanos() - arrivalNanos > START_TIMEOUT_NANOS) {
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE,
                    "the script did not start within " + Durations.formatDuration(START_TIMEOUT_NANOS)
                            + "; nothing was changed");
        }
    }

    /** Throws UNAUTHORIZED if the script's token has been revoked. Call it after reading the leader's version of the catalog. */
    void requireValidToken() {
        authenticator.requireValidToken(tokenHash);
    }

    /** Throws CONFLICT if the script can have been delayed before its arrival, and a target may not be the object that its client meant. */
    void requireKnownTargets(List<Statement> statements, CatalogSnapshot snapshot) {
        if (knownVersions == null) {
            return;
        }
        long catalogVersion = knownVersions.catalogVersion();
        for (Statement statement : statements) {
            Target target = findTarget(statement);
            if (target == null
                    || !changesExistingEntry(statement)
                    || Math.min(
                                    findChangeVersion(statement, target, snapshot, catalogVersion),
                                    snapshot.getEntryVersion(SchemaEntry.KIND, SchemaEntry.NAME))
                            <= catalogVersion) {
                continue;
            }
            String subject = target.kind().prefix() + " '" + target.name() + "'";
            if (catalogVersion != KnownVersions.UNKNOWN_CATALOG_VERSION) {
                throw statement
                        .position()
                        .createError(
                                AustralisException.Code.CONFLICT,
                                subject + " has changed since catalog_version " + catalogVersion
                                        + "; no statement was run");
            }
            if (mayMeanEarlierObject(statement, target, snapshot)) {
                throw statement
                        .position()
                        .createError(
                                AustralisException.Code.CONFLICT,
                                subject
                                        + " may be newer than this request; add the parameter catalog_version with the version from GET /v1/catalog; no statement was run");
            }
        }
    }

    /** A replacement creates an object that is absent, so its purge counts as a change for a client that has named its version. */
    private static long findChangeVersion(
            Statement statement, Target target, CatalogSnapshot snapshot, long catalogVersion) {
        long version = snapshot.getEntryVersion(target.kind(), target.name());
        if (target.kind().equals(QueryEntry.KIND)) {
            // A replacement that changes nothing writes only this entry.
            version = Math.max(version, snapshot.getEntryVersion(QueryIdentityEntry.KIND, target.name()));
        }
        String key = target.kind().toKey(target.name());
        if (version != 0
                || !SchemaStatements.isReplacement(statement)
                || catalogVersion == KnownVersions.UNKNOWN_CATALOG_VERSION) {
            return version;
        }
        return ReleasedNameEntry.isOverLimit(snapshot)
                ? snapshot.getVersion()
                : snapshot.getEntryVersion(ReleasedNameEntry.KIND, key);
    }

    /**
     * A statement that replaces or drops a query must also not have been sent before a replacement of it, and one that deletes data
     * not before the first creation of its target.
     */
    private static boolean mayMeanEarlierObject(Statement statement, Target target, CatalogSnapshot snapshot) {
        return ReleasedNameEntry.mayBeReused(snapshot, target.kind().toKey(target.name()))
                || (statement instanceof Statement.DropTable table && table.ifExists())
                || (statement instanceof Statement.DropQuery query && query.purge() && query.ifExists())
                || ((statement instanceof Statement.DropQuery || statement instanceof Statement.CreateQuery)
                        && !snapshot.get(QueryEntry.KIND, target.name())
                                .span()
                                .predecessor()
                                .isEmpty());
    }

    void recordTargets(List<Statement> statements, CatalogSnapshot snapshot) {
        for (Statement statement : statements) {
            Target target = findTarget(statement);
            if (target != null) {
                identitiesByTarget.put(target, findIdentity(snapshot, target));
            }
        }
    }

    /**
     * As {@link DraftCommitter#commitDraft}, but fails with CONFLICT if another script has changed a target of {@code statements},
     * and with UNAVAILABLE if the client gave up before the draft read the catalog.
     */
    <T> CompletableFuture<T> commitDraft(
            DraftCommitter committer, List<Statement> statements, Function<CatalogDraft, CompletableFuture<T>> editor) {
        return commitDraft(committer, statements, editor, INITIAL_CHECK_TIMEOUT_NANOS);
    }

    /** A draft whose client is silent for {@code checkTimeoutNanos} leaves the committer's queue, and starts again when the client answers. */
    private <T> CompletableFuture<T> commitDraft(
            DraftCommitter committer,
            List<Statement> statements,
            Function<CatalogDraft, CompletableFuture<T>> editor,
            long checkTimeoutNanos) {
        return committer
                .<Supplier<CompletableFuture<T>>>commitDraft(draft -> {
                    requireValidToken();
                    if (!tokenHash.isEmpty()) {
                        draft.setAuthor(authenticator.getPrincipalByHash(tokenHash));
                        OwnedQueries.requireOwnTargets(draft, statements);
                    }
                    statements.forEach(statement -> requireSameTarget(statement, draft.getSnapshot()));
                    CompletableFuture<Void> check = callerCheck.requireWaiting();
                    return Futures.setTimeout(
                                    check.thenApply(_ -> true), scheduler, checkTimeoutNanos, "the client is silent")
                            .exceptionally(_ -> false)
                            .thenCompose(hasPassed -> {
                                if (!hasPassed) {
                                    return CompletableFuture.completedFuture(() -> check.thenCompose(
                                            _ -> commitDraft(committer, statements, editor, 2 * checkTimeoutNanos)));
                                }
                                CatalogSnapshot baseSnapshot = draft.getSnapshot();
                                return editor.apply(draft).thenApply(value -> () -> {
                                    // A statement can also change other objects, as the readers of a view.
                                    identitiesByTarget.replaceAll(
                                            (target, identity) -> identity.equals(findIdentity(baseSnapshot, target))
                                                    ? findIdentity(draft.getSnapshot(), target)
                                                    : identity);
                                    recordTargets(statements, draft.getSnapshot());
                                    return CompletableFuture.completedFuture(value);
                                });
                            });
                })
                .thenCompose(Supplier::get);
    }

    private void requireSameTarget(Statement statement, CatalogSnapshot snapshot) {
        Target target = findTarget(statement);
        if (target == null || !changesExistingEntry(statement)) {
            return;
        }
        List<Object> identity = findIdentity(snapshot, target);
        if (!identity.isEmpty() && !identity.equals(identitiesByTarget.get(target))) {
            throw statement
                    .position()
                    .createError(
                            AustralisException.Code.CONFLICT,
                            target.kind().prefix() + " '" + target.name()
                                    + "' has changed since this script arrived; the statement was not run");
        }
    }

    /** Returns an empty list if there is no such entry. */
    private static List<Object> findIdentity(CatalogSnapshot snapshot, Target target) {
        Object entry = snapshot.find(target.kind(), target.name());
        if (entry == null) {
            return List.of();
        }
        return switch (entry) {
            case QueryEntry query -> List.of(query.id());
            case TableEntry table ->
                List.of(table.definition(), TableIdentityEntry.findCreationTime(snapshot, target.name()));
            default -> List.of(entry);
        };
    }

    static @Nullable Target findTarget(Statement statement) {
        return switch (statement) {
            case Statement.CreateQuery create -> new Target(QueryEntry.KIND, create.name());
            case Statement.ResumeQuery resume -> new Target(QueryEntry.KIND, resume.name());
            case Statement.DropQuery drop -> new Target(QueryEntry.KIND, drop.name());
            case Statement.CreateTable create ->
                new Target(TableEntry.KIND, create.definition().name());
            case Statement.AlterTable alter -> new Target(TableEntry.KIND, alter.table());
            case Statement.DropStream drop -> new Target(TableEntry.KIND, drop.table());
            case Statement.DropTable drop -> new Target(TableEntry.KIND, drop.name());
            case Statement.CreateView create -> new Target(ViewEntry.KIND, create.name());
            case Statement.CreateRoutine create ->
                new Target(RoutineEntry.KIND, create.definition().name());
            case Statement.DropRoutine drop -> new Target(RoutineEntry.KIND, drop.name());
            case Statement.DropView drop -> new Target(ViewEntry.KIND, drop.name());
            default -> null;
        };
    }
}
