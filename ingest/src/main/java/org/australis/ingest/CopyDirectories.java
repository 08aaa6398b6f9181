package org.australis.ingest;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.core.io.Environment;
import org.australis.core.io.Storage;
import org.australis.protocol.source.LogPosition;

/**
 * The directories of a node's copies. Each copy gets a new one, because a power loss may bring back files of a deleted
 * copy, and its uncommitted entries must not appear in the log of a later one.
 */
final class CopyDirectories {
    private static final String ROOT = "ingest";

    private final Environment environment;
    private final Storage storage;

    /** The selected directory of each partition that has several. */
    private final Map<PartitionId, String> duplicatedPartitions = new HashMap<>();

    CopyDirectories(Environment environment) {
        this.environment = environment;
        storage = environment.storage();
    }

    boolean hasCopy(PartitionId id) {
        return !storage.list(getParent(id)).isEmpty();
    }

    /** Returns the directory whose log is the most complete, or a new one. Names do not order the copies of one epoch. */
    String selectDirectory(PartitionEntry entry, Function<String, LogPosition> lastPositionReader) {
        String parent = getParent(entry.id());
        List<String> names = storage.list(parent);
        if (names.isEmpty()) {
            return String.format(
                    Locale.ROOT,
                    "%s/%010d-%08x",
                    parent,
                    entry.epoch(),
                    environment.random().nextInt());
        }
        if (names.size() == 1) {
            return parent + "/" + names.getFirst();
        }
        NavigableMap<LogPosition, String> directoriesByPosition = new TreeMap<>();
        for (String name : names) {
            String directory = parent + "/" + name;
            directoriesByPosition.put(lastPositionReader.apply(directory), directory);
        }
        duplicatedPartitions.put(entry.id(), directoriesByPosition.lastEntry().getValue());
        return directoriesByPosition.lastEntry().getValue();
    }

    /** Deletes the directories that were not selected. Call it once the selected copy has every retained entry. */
    void deleteUnselectedDirectories(PartitionId id) {
        String selectedDirectory = duplicatedPartitions.remove(id);
        if (selectedDirectory != null) {
            storage.list(getParent(id)).stream()
                    .map(name -> getParent(id) + "/" + name)
                    .filter(directory -> !directory.equals(selectedDirectory))
                    .forEach(storage::delete);
        }
    }

    void deleteCopy(PartitionId id) {
        duplicatedPartitions.remove(id);
        storage.delete(getParent(id));
    }

    /** Deletes the copies of {@code table} that were created before {@code minEpoch}. */
    void deleteEarlierCopies(String table, long minEpoch) {
        String prefix = getParent(new PartitionId(table, ""));
        for (String parentName : storage.list(ROOT)) {
            String parent = ROOT + "/" + parentName;
            if (parent.startsWith(prefix)) {
                storage.list(parent).stream()
                        .filter(name -> Long.parseLong(name, 0, name.indexOf('-'), 10) < minEpoch)
                        .forEach(name -> storage.delete(parent + "/" + name));
            }
        }
        duplicatedPartitions.keySet().removeIf(id -> id.table().equals(table));
    }

    static String getParent(PartitionId id) {
        return ROOT + "/" + URLEncoder.encode(id.table(), StandardCharsets.UTF_8) + "@"
                + URLEncoder.encode(id.region(), StandardCharsets.UTF_8);
    }
}
