package org.australis.cluster.catalog;

import org.australis.core.wire.Json;
import org.jspecify.annotations.Nullable;

/** One version of the value of a key. The value is decoded on first use. */
final class CatalogEntry {
    private final String key;
    private final long version;
    private final byte[] value;
    private @Nullable Object decodedValue;

    CatalogEntry(String key, long version, byte[] value) {
        this.key = key;
        this.version = version;
        this.value = value;
    }

    String getKey() {
        return key;
    }

    long getVersion() {
        return version;
    }

    /** Synchronized because planning reads snapshots outside the event loop. */
    synchronized <T> T decodeValue(Class<T> type) {
        if (decodedValue == null) {
            decodedValue = Json.decode(value, type);
        }
        return type.cast(decodedValue);
    }
}
