package org.australis.catalog;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;

/**
 * Converts the values of one kind from earlier catalog formats when they are decoded. The stored bytes stay as they are, since the
 * transactions of an earlier release in a Raft log must apply to them, and yield the same versions on every node.
 */
public interface EntryMigration {
    /** Returns the obsolete kinds that {@link #convertValue} reads. */
    List<CatalogKind<?>> listSourceKinds();

    /** Converts {@code value} in place, and returns whether it had an earlier format. */
    boolean convertValue(ObjectNode value, CatalogSnapshot snapshot);
}
