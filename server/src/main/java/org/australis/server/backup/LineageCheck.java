package org.australis.server.backup;

import java.nio.file.Path;
import java.util.List;
import org.australis.catalog.CatalogImage;
import org.australis.catalog.metadata.TableIdentityEntry;
import org.australis.core.AustralisException;
import org.australis.server.backup.BackupMethods.PartitionLog;
import org.australis.server.backup.Manifest.LogEnd;
import org.jspecify.annotations.Nullable;

/** A scheduled backup must not replace the only copy of a lost cluster by that of its empty successor, or of an earlier state. */
final class LineageCheck {
    private final Path directory;
    private final BlockStore blocks;
    private final @Nullable Manifest previous;

    LineageCheck(Path directory, BlockStore blocks, @Nullable Manifest previous) {
        this.directory = directory;
        this.blocks = blocks;
        this.previous = previous;
    }

    static LogEnd createLogEnd(PartitionLog log, CatalogImage catalog) {
        return new LogEnd(
                log.partition(),
                TableIdentityEntry.findCreationTime(
                        catalog.state(), log.partition().table()),
                log.committedPosition());
    }

    /** Throws CONFLICT unless {@code catalog} continues that of the previous backup. A damaged one is only compared by its id. */
    void checkCatalog(CatalogImage catalog) {
        if (previous != null
                && ((catalog.catalogId() != previous.catalogId() && catalog.catalogId() != previous.restoredCatalogId())
                        || (previous.catalog().blockHashes().stream().allMatch(blocks::hasIntactBlock)
                                && !catalog.continuesHistory(blocks.readCatalog(previous.catalog()))))) {
            throw createConflict("the backup of another cluster, or a later one than this cluster was restored from");
        }
    }

    /** Throws CONFLICT if one of {@code logs} lacks the last committed entry that the previous backup has of it. */
    void checkLogs(List<PartitionLog> logs, CatalogImage catalog) {
        for (LogEnd end : previous == null ? List.<LogEnd>of() : previous.logEnds()) {
            if (logs.stream()
                    .anyMatch(log -> log.partition().equals(end.partition())
                            && createLogEnd(log, catalog).tableCreationTime() == end.tableCreationTime()
                            && !log.outline().contains(end.position()))) {
                throw createConflict("entries of ingest partition " + end.partition()
                        + " that the cluster has lost, as by a restore of an earlier copy");
            }
        }
    }

    private AustralisException createConflict(String content) {
        return new AustralisException(
                AustralisException.Code.CONFLICT, directory + " has " + content + "; use another directory");
    }
}
