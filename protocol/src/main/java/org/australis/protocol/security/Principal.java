package org.australis.protocol.security;

import java.util.List;
import org.australis.core.AustralisException;

/**
 * An authenticated caller.
 *
 * @param name the name of the token or node
 * @param sites the sites to which it may ingest, or empty for all
 * @param tokenHash empty unless it has presented a token
 */
public record Principal(String name, Role role, List<String> sites, String tokenHash) {
    public static final Principal ANONYMOUS = new Principal("anonymous", Role.ANONYMOUS, List.of(), "");

    public static Principal ofNode(String nodeName) {
        return new Principal(nodeName, Role.NODE, List.of(), "");
    }

    /** Throws FORBIDDEN unless the role has {@code permission}. {@code operation} names the request in the message. */
    public void requirePermission(Permission permission, String operation) {
        if (!role.hasPermission(permission)) {
            throw createForbiddenError(operation);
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
