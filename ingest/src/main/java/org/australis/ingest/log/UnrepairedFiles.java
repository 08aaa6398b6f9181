package org.australis.ingest.log;

import java.util.List;
import org.australis.core.AustralisException;
import org.australis.core.io.Storage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The damaged files of a copy that may have held acknowledged entries. They are named {@code *.unrepaired} until the
 * copy is known to be complete again. One atomic rename both takes a file out of use and records that it is missing.
 */
public final class UnrepairedFiles {
    private static final Logger LOG = LoggerFactory.getLogger(UnrepairedFiles.class);
    private static final String SUFFIX = ".unrepaired";

    private final Storage storage;
    private List<String> paths;

    /** Finds the files below {@code directory}. */
    public UnrepairedFiles(Storage storage, String directory) {
        this.storage = storage;
        paths = storage.listFiles(directory).stream()
                .filter(path -> path.endsWith(SUFFIX))
                .toList();
    }

    /** Tells the operator of the files, if there are any. */
    public void reportFiles() {
        if (!paths.isEmpty()) {
            LOG.error(
                    "An ingest copy may have lost acknowledged rows with {}. It waits for an intact member; if there is"
                            + " none, accept the loss with ALTER TABLE ... FORCE RECOVERY",
                    paths);
        }
    }

    /** Renames a damaged file and returns its new path. */
    public static String addFile(Storage storage, String path, AustralisException cause) {
        return addFile(storage, path, path, cause);
    }

    /** Like the other overload, but the new path begins with {@code targetPrefix}. */
    static String addFile(Storage storage, String path, String targetPrefix, AustralisException cause) {
        LOG.error("Renaming {} to {}{}: {}", path, targetPrefix, SUFFIX, cause.getMessage());
        storage.rename(path, targetPrefix + SUFFIX, () -> {});
        return targetPrefix + SUFFIX;
    }

    public boolean isEmpty() {
        return paths.isEmpty();
    }

    /** Renames the files to {@code *.damaged}. */
    public void markRepaired() {
        for (String path : paths) {
            storage.rename(path, path.substring(0, path.length() - SUFFIX.length()) + ".damaged", () -> {});
        }
        paths = List.of();
    }
}
