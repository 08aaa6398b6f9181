package org.australis.catalog.security;

import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;
import org.australis.protocol.security.Role;

/**
 * Exists from a reboot of all voters until an operator releases the cluster. Their disks may be snapshots that lack a
 * revocation, so tokens without the admin role are refused meanwhile. It has no effect while there is no such token.
 *
 * @param time the wall clock of the leader that has put the entry
 */
public record RebootHoldEntry(long time) {
    public static final CatalogKind<RebootHoldEntry> KIND = new CatalogKind<>("reboot_hold", RebootHoldEntry.class);
    public static final String NAME = "cluster";

    /** Returns the message for a client that the hold in {@code snapshot} refuses, or empty if it refuses none. */
    public static String describeHold(CatalogSnapshot snapshot) {
        return snapshot.find(KIND, NAME) == null || !hasNonAdminToken(snapshot)
                ? ""
                : "all catalog voters have rebooted, possibly from snapshots that lack a revocation, so the cluster accepts only admin tokens until an operator has checked 'australis token list' and has run 'australis nodes release'";
    }

    public static boolean hasNonAdminToken(CatalogSnapshot snapshot) {
        TokensEntry entry = snapshot.find(TokensEntry.KIND, TokensEntry.NAME);
        return entry != null && entry.tokens().stream().anyMatch(token -> token.role() != Role.ADMIN);
    }
}
