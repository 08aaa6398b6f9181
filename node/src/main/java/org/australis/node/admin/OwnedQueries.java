package org.australis.node.admin;

import java.util.List;
import java.util.Objects;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryOwner;
import org.australis.core.AustralisException;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.security.Permission;
import org.australis.protocol.security.Principal;
import org.australis.protocol.security.QueryGrant;
import org.australis.sql.statement.Statement;
import org.jspecify.annotations.Nullable;

/** The rules for the statements of a token with the role query. See docs/security.md. */
final class OwnedQueries {
    /** The other options claim resources that all queries share, or delay their stable output. */
    private static final List<String> PERMITTED_OPTIONS = List.of("key", "max_delay", "retention", "start");

    private static final int MAX_VERSION_COUNT = 1_000;

    private OwnedQueries() {}

    /** Throws FORBIDDEN unless {@code principal} may send {@code statement}, which is not read-only. It needs no catalog. */
    static void requirePermitted(Principal principal, Statement statement) {
        String operation = "the statement at " + statement.position();
        String name = findQueryName(statement);
        if (principal.grant() == null || name == null) {
            principal.requirePermission(Permission.ADMIN, operation);
            return;
        }
        String prefix = principal.name() + "_";
        if (!name.startsWith(prefix)) {
            throw principal.createForbiddenError(operation + "; the names of its queries begin with " + prefix);
        }
        if (statement instanceof Statement.CreateQuery create
                && !PERMITTED_OPTIONS.containsAll(
                        create.options().declaredOptions().keySet())) {
            throw principal.createForbiddenError(
                    operation + "; its queries take only the options " + PERMITTED_OPTIONS);
        }
    }

    /** Throws FORBIDDEN if the author of {@code draft} has a grant, and one of {@code statements} names a query that it does not own. */
    static void requireOwnTargets(CatalogDraft draft, List<Statement> statements) {
        Principal author = draft.findAuthor();
        if (author == null || author.grant() == null) {
            return;
        }
        for (Statement statement : statements) {
            requirePermitted(author, statement);
            QueryEntry query =
                    draft.getSnapshot().find(QueryEntry.KIND, Objects.requireNonNull(findQueryName(statement)));
            if (query != null && !isOwnedBy(query, author)) {
                throw author.createForbiddenError(
                        "the statement at " + statement.position() + "; it does not own query " + query.name());
            }
        }
    }

    /** Checks a new version of query {@code name} against the author's grant, and returns its owner. An administrator's replacement keeps the owner. */
    static @Nullable QueryOwner admitVersion(CatalogDraft draft, String name, QueryPlan plan) {
        CatalogSnapshot snapshot = draft.getSnapshot();
        QueryEntry existing = snapshot.find(QueryEntry.KIND, name);
        Principal author = draft.findAuthor();
        QueryGrant grant = author == null ? null : author.grant();
        if (author == null || grant == null) {
            return existing == null ? null : existing.settings().owner();
        }
        plan.scans().forEach(scan -> author.requireReadableTable(scan.table()));
        plan.referenceTables().forEach(author::requireReadableTable);
        if (existing == null && countQueries(snapshot, author) >= grant.maxQueryCount()) {
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "token '" + author.name() + "' has reached its limit of " + grant.maxQueryCount()
                            + " queries; drop one with PURGE");
        }
        if (existing != null && existing.listVersions(snapshot).size() >= MAX_VERSION_COUNT) {
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "query " + name + " has reached the limit of " + MAX_VERSION_COUNT
                            + " versions; drop it with PURGE");
        }
        return new QueryOwner(author.name(), grant.maxCores(), grant.maxMemoryBytes());
    }

    private static long countQueries(CatalogSnapshot snapshot, Principal token) {
        return snapshot.list(QueryEntry.KIND).stream()
                .filter(query -> isOwnedBy(query, token))
                .map(QueryEntry::resolveQueryName)
                .distinct()
                .count();
    }

    private static boolean isOwnedBy(QueryEntry query, Principal token) {
        QueryOwner owner = query.settings().owner();
        return owner != null && owner.name().equals(token.name());
    }

    private static @Nullable String findQueryName(Statement statement) {
        return switch (statement) {
            case Statement.CreateQuery create -> create.name();
            case Statement.ResumeQuery resume -> resume.name();
            case Statement.DropQuery drop -> drop.name();
            default -> null;
        };
    }
}
