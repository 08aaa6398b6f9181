package org.australis.ingest.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.australis.ingest.log.StreamSet;
import org.jspecify.annotations.Nullable;

/** The indexes of a partition's streams by name. A source repeats its list of names in each segment, so the results of long lists are cached. */
final class StreamNames {
    private static final int MIN_CACHED_NAME_COUNT = 8;

    private record ResolvedList(List<String> names, StreamSet streams) {}

    private final Map<String, Integer> indexesByName = new HashMap<>();
    private final Map<String, ResolvedList> listsByFirstName = new HashMap<>();

    /** The names that have been cached since the cache was last cleared, including those of replaced lists. */
    private int cachedNameCount;

    /** {@code index} replaces that of an earlier stream of the same name. */
    void addStream(String name, int index) {
        if (indexesByName.put(name, index) != null) {
            clearCache();
        }
    }

    /** Returns -1 if no stream has {@code name}. */
    int findIndex(String name) {
        return indexesByName.getOrDefault(name, -1);
    }

    /** Returns a new set, or null if one of {@code names} is unknown. */
    @Nullable
    StreamSet findIndexes(List<String> names) {
        boolean isCacheable = names.size() >= MIN_CACHED_NAME_COUNT && names.size() <= indexesByName.size();
        ResolvedList cached = isCacheable ? listsByFirstName.get(names.getFirst()) : null;
        if (cached != null && cached.names().equals(names)) {
            return cached.streams().createCopy();
        }
        StreamSet streams = new StreamSet();
        for (String name : names) {
            int index = findIndex(name);
            if (index < 0) {
                return null;
            }
            streams.set(index);
        }
        if (isCacheable) {
            if (cachedNameCount > indexesByName.size()) {
                clearCache();
            }
            cachedNameCount += names.size();
            listsByFirstName.put(names.getFirst(), new ResolvedList(List.copyOf(names), streams.createCopy()));
        }
        return streams;
    }

    private void clearCache() {
        listsByFirstName.clear();
        cachedNameCount = 0;
    }
}
