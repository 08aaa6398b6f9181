package org.australis.ingest;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.core.io.Environment;
import org.australis.core.io.Storage;

/**
 * The directories of a node's copies. Each copy gets a new one, because a power loss may bring back files of a deleted
 * copy, and its uncommitted entries must not appear in the log of a later one.
 */
final class CopyDirectories {
    private final Environment environment;
    private final Storage storage;

    CopyDirectories(Environment environment) {
        this.environment = environment;
        storage = environment.storage();
    }

    boolean hasCopy(PartitionId id) {
        return !storage.list(getParent(id)).isEmpty();
    }

    /** Returns the directory of the newest copy and deletes older ones, or returns a new directory. */
    String selectDirectory(PartitionEntry entry) {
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
        names.subList(0, names.size() - 1).forEach(name -> storage.delete(parent + "/" + name));
        return parent + "/" + names.getLast();
    }

    void deleteCopy(PartitionId id) {
        storage.delete(getParent(id));
    }

    private static String getParent(PartitionId id) {
        return "ingest/" + URLEncoder.encode(id.table(), StandardCharsets.UTF_8) + "@"
                + URLEncoder.encode(id.region(), StandardCharsets.UTF_8);
    }
}
