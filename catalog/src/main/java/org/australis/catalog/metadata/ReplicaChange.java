package org.australis.catalog.metadata;

/** A replica that {@code ALTER QUERY ... SET} has added or will remove. It runs like any other meanwhile. */
public record ReplicaChange(int partition, String node, Kind kind) {
    /** The direction of a change. */
    public enum Kind {
        /** The replica may not have caught up with the earlier ones. */
        JOINING,
        /** The replica is evicted once the remaining ones have caught up. */
        LEAVING
    }
}
