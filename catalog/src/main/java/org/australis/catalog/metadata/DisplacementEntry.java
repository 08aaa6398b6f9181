package org.australis.catalog.metadata;

import org.australis.catalog.CatalogKind;

/** A replica on {@code node} that substitutes for one in {@code homeRegion}, and moves back when that region returns. */
public record DisplacementEntry(String query, long queryId, int stage, int partition, String node, String homeRegion) {
    public static final CatalogKind<DisplacementEntry> KIND =
            new CatalogKind<>("displacement", DisplacementEntry.class);

    /** Returns the name under which the entry of one replica is stored. */
    public static String formatName(String replacementName, String node) {
        return replacementName + "/" + node;
    }

    public String toName() {
        return formatName(ReplacementEntry.formatName(queryId, stage, partition), node);
    }
}
