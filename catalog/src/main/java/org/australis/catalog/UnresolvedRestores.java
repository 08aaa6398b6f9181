package org.australis.catalog;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.australis.core.io.Storage;
import org.australis.core.storage.RestoreMarkers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The restores of a node's disk that one component has not dealt with. A power loss may undo a resolution, which is then repeated. */
public final class UnresolvedRestores {
    private static final Logger LOG = LoggerFactory.getLogger(UnresolvedRestores.class);

    private final Storage storage;
    private final String rollbackPath;
    private final String resolvedDirectory;
    private final List<String> unresolvedMarkers;
    private boolean isRolledBack;

    /** The resolutions are stored in {@code directory}. {@code hasRollbackEvidence} is whether the boot memory is ahead of the disk. */
    public UnresolvedRestores(Storage storage, String directory, boolean hasRollbackEvidence) {
        this.storage = storage;
        rollbackPath = directory + "/rollback";
        resolvedDirectory = directory + "/resolved";
        unresolvedMarkers = new ArrayList<>(RestoreMarkers.listMarkers(storage));
        unresolvedMarkers.removeAll(storage.list(resolvedDirectory));
        if (hasRollbackEvidence) {
            createFile(rollbackPath);
        }
        isRolledBack = hasRollbackEvidence || storage.exists(rollbackPath);
    }

    public boolean isEmpty() {
        return !isRolledBack && unresolvedMarkers.isEmpty();
    }

    public void resolveAll() {
        unresolvedMarkers.forEach(marker -> createFile(resolvedDirectory + "/" + marker));
        unresolvedMarkers.clear();
        if (isRolledBack && storage.exists(rollbackPath)) {
            // A rename is synced, and a deletion is not.
            storage.rename(rollbackPath, rollbackPath + "-resolved", () -> {});
        }
        isRolledBack = false;
    }

    private void createFile(String path) {
        try {
            Storage.File file = storage.open(path);
            file.sync(() -> {});
            file.close();
        } catch (UncheckedIOException exception) {
            LOG.warn("Cannot create {}: {}", path, exception.getMessage());
        }
    }
}
