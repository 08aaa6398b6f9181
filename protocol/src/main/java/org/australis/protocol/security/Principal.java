package org.australis.protocol.security;

import java.util.List;
import org.australis.core.AustralisException;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated caller.
 *
 * @param name the name of the token or node
 * @param sites the sites to which it may ingest, or empty for all
 * @param tokenHash empty unless it has presented a token
 * @param grant null unless the role is {@link Role#QUERY}
 */
public record Principal(
        String name,
        Role role,
        List<String> sites,
        String tokenHash,
        @Nullable QueryGrant grant) {
    public static final Principal ANONYMOUS = new Principal("anonymous", Role.ANONYMOUS, List.of(), "");

    public Principal(String name, Role role, List<String> sites, String tokenHash) {
        this(name, role, sites, tokenHash, null);
    }

    public static Principal ofNode(String nodeName) {
        return new Principal(nodeName, Role.NODE, List.of(), "");
    }

    /** Throws FORBIDDEN unless the role has {@code permission}. {@code operation} names the request in the message. */
    public void requirePermission(Permission permission, String operation) {
        if (!role.hasPermission(permission)) {
            throw createForbiddenError(operation);
        }
    }

    /** Throws FORBIDDEN unless the role or the grant permits reading the rows of {@code table}. */
    public void requireReadableTable(String table) {
        if (grant == null) {
            requirePermission(Permission.READ_TABLES, "reading table " + table + "; that needs the role read_tables");
        } else if (!grant.tables().contains(table)) {
            throw createForbiddenError("reading table " + table + "; its tables are " + grant.tables());
        }
    }

    public AustralisException createForbiddenError(String operation) {
        String scope = sites.isEmpty() ? "" : " for sites " + sites;
        return new AustralisException(
                AustralisException.Code.FORBIDDEN,
                "token '" + name + "' has role " + role.formatName() + scope + ", which does not permit " + operation);
    }

    @Override
    public String toString() {
        return name + " (" + role.formatName() + ")";
    }
}
