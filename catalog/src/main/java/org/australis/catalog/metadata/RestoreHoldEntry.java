package org.australis.catalog.metadata;

import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;

/**
 * Exists from a {@link RestoreEntry} until an operator has repeated the lost changes and releases the cluster. Meanwhile
 * the cluster refuses input, and every token but {@code admin.token}.
 *
 * @param time that of the {@link RestoreEntry}
 */
public record RestoreHoldEntry(long time) {
    public static final CatalogKind<RestoreHoldEntry> KIND = new CatalogKind<>("restore_hold", RestoreHoldEntry.class);
    public static final String NAME = "cluster";

    /** Returns the message for a client that the hold in {@code snapshot} refuses, or empty if there is no hold. */
    public static String describeHold(CatalogSnapshot snapshot) {
        return snapshot.find(KIND, NAME) == null
                ? ""
                : "the cluster has been restored from a backup, and accepts no input and only admin.token until an operator has repeated the lost changes and has run 'australis nodes release'";
    }
}
