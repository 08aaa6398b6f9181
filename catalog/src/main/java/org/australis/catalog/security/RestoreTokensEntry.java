package org.australis.catalog.security;

import java.util.List;
import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.RestoreHoldEntry;

/**
 * The admin tokens that the voters have issued during a hold. No backup has them, so none can have been revoked before the restore.
 *
 * @param holdTime the {@link RestoreHoldEntry#time} of that hold
 */
record RestoreTokensEntry(long holdTime, List<String> hashes) {
    static final CatalogKind<RestoreTokensEntry> KIND = new CatalogKind<>("restore_tokens", RestoreTokensEntry.class);
    static final String NAME = "cluster";

    /** Returns the hashes of the tokens of the present hold, or none if there is no hold. */
    static List<String> listHashes(CatalogSnapshot snapshot) {
        RestoreHoldEntry hold = snapshot.find(RestoreHoldEntry.KIND, RestoreHoldEntry.NAME);
        RestoreTokensEntry entry = snapshot.find(KIND, NAME);
        return hold != null && entry != null && entry.holdTime == hold.time() ? entry.hashes : List.of();
    }
}
