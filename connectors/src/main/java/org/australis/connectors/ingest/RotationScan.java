package org.australis.connectors.ingest;

import java.util.Collections;
import java.util.List;

/**
 * The rotated files of a followed path that need no new entry in {@link FollowedFiles}.
 *
 * @param currentSuffix the entry of the file that had the path during the scan, or an empty string
 * @param modificationMillis the modification times of the rotated files, which a rename or a compression preserves
 * @param prefixes those of the latest files with rows, which identify their later copies
 */
record RotationScan(long startMillis, String currentSuffix, List<Long> modificationMillis, List<FilePrefix> prefixes) {
    static final int MAX_PREFIX_COUNT = 16;

    /** The clock of the file system may differ from that of {@code startMillis} in either direction. */
    boolean coversFile(long fileMillis) {
        return fileMillis <= getCoveredMillis() || modificationMillis.contains(fileMillis);
    }

    long getCoveredMillis() {
        return Math.min(startMillis, Collections.max(modificationMillis));
    }
}
