package org.australis.protocol.security;

import java.util.Locale;

/** A fixed set of permissions. */
public enum Role {
    ANONYMOUS,
    READ,
    INGEST,
    ADMIN,
    NODE,
    /** As {@link #READ}, and the rows of tables. */
    READ_TABLES,
    /** As {@link #READ}, and what the token's {@link QueryGrant} allows. */
    QUERY;

    public boolean hasPermission(Permission permission) {
        return switch (permission) {
            case PUBLIC -> true;
            case STATUS -> this != ANONYMOUS;
            case READ -> this == READ || this == QUERY || hasPermission(Permission.READ_TABLES);
            case READ_TABLES -> this == READ_TABLES || hasPermission(Permission.ADMIN);
            case INGEST -> this == INGEST || hasPermission(Permission.ADMIN);
            case ADMIN -> this == ADMIN || this == NODE;
            case ANY_NODE, INTERNAL -> this == NODE;
        };
    }

    public String formatName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
