package org.australis.core.storage;

import java.util.List;
import org.australis.core.AustralisException;
import org.australis.core.io.Storage;

/** Every stored format. A node refuses to start on a file whose format is not in {@link #ALL}. */
public final class FileFormats {
    /** In version 7, a query has its state and its settings in one entry; so too in {@link #RAFT_LOG}. */
    public static final FileFormat CATALOG_COPY = new FileFormat("ACAT", 7, 3);

    public static final FileFormat RAFT_LOG = new FileFormat("ARFT", 7, 3);

    /**
     * In version 2, the record of an entry begins with its log index, and in version 3 also with the term before it. A segment of version 4
     * can have a digest version, a schema version and an input position.
     */
    public static final FileFormat INGEST_LOG = new FileFormat("AILG", 4, 1);

    /** Version 2 ends with the restore time of each stream, if any has one. Version 3 always does, and then has the state change counts. */
    public static final FileFormat INGEST_CHECKPOINT = new FileFormat("AICP", 3, 1);

    /** Version 2 has the end of the trimmed entries. */
    public static final FileFormat INGEST_MEMBERSHIP = new FileFormat("AIMB", 2, 1);

    /** Version 2 has the segments of {@link #INGEST_LOG} 4. */
    public static final FileFormat INGEST_DIGESTS = new FileFormat("AIDG", 2, 1);

    /** Version 3 ends with the count of scan errors, unless that is 0. In version 4, the ids of its files can follow. */
    public static final FileFormat REPLICA_CHECKPOINT = new FileFormat("ACKP", 4, 2);

    /** A segment of version 2 can have compact columns, and one of version 3 a divided batch; so too in {@link #OVERLAY_SPILL}. */
    public static final FileFormat OUTPUT_LOG = new FileFormat("ASEG", 3, 1);

    public static final FileFormat OVERLAY_SPILL = new FileFormat("AOVL", 3, 1);

    /** In version 2, held rows can end with a cursor, and a segment without bytes abandons its span. */
    public static final FileFormat DURABLE_SPOOL = new FileFormat("ADSP", 2, 1);

    public static final FileFormat DELIVERED_FRONTIERS = new FileFormat("ADFR", 1);

    public static final FileFormat TEMPORARY_SPOOL = new FileFormat("ASPL", 1);

    /** A snapshot of version 2 can have key tolerances, and a file of version 3 divided batches. */
    public static final FileFormat ALERT_STATE = new FileFormat("AALT", 4, 1);

    public static final FileFormat IMMUTABLE_FILE = new FileFormat("AIMF", 1);

    private static final List<FileFormat> ALL = List.of(
            IMMUTABLE_FILE,
            CATALOG_COPY,
            RAFT_LOG,
            INGEST_LOG,
            INGEST_CHECKPOINT,
            INGEST_MEMBERSHIP,
            INGEST_DIGESTS,
            REPLICA_CHECKPOINT,
            OUTPUT_LOG,
            OVERLAY_SPILL,
            DELIVERED_FRONTIERS,
            DURABLE_SPOOL,
            TEMPORARY_SPOOL,
            ALERT_STATE);

    private FileFormats() {}

    /**
     * Checks the header of each file below {@code directory}, and changes nothing. A damaged header is left to the
     * file's own recovery.
     *
     * @throws AustralisException INVALID if a file has a format or a version that this release cannot read
     */
    public static void requireReadable(Storage storage, String directory) {
        for (String path : storage.listFiles(directory)) {
            if (path.endsWith(RecordFile.DAMAGED_SUFFIX)) {
                continue;
            }
            Storage.File file = storage.open(path);
            FileHeader header;
            try {
                header = FileHeader.tryRead(file);
            } finally {
                file.close();
            }
            if (header != null) {
                header.requireReadable(
                        path,
                        ALL.stream()
                                .filter(format -> format.magic().equals(header.magic()))
                                .findFirst()
                                .orElse(null));
            }
        }
    }
}
