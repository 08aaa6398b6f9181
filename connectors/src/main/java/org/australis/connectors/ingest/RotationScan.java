package org.australis.connectors.ingest;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * The rotated files of a followed path that need no new entry in {@link FollowedFiles}.
 *
 * @param currentSuffix the entry of the file that had the path during the scan, or an empty string
 * @param modificationMillis the modification times of the rotated files, which a rename or a compression preserves
 * @param prefixes those of the latest files with rows, which identify their later copies
 * @param initialContents those of the latest files that were rotated before the first run. They may lack a row, so a copy must be no longer.
 */
record RotationScan(
        long startMillis,
        String currentSuffix,
        List<Long> modificationMillis,
        List<FilePrefix> prefixes,
        List<FilePrefix> initialContents) {
    static final int MAX_PREFIX_COUNT = 16;
    static final RotationScan EMPTY = new RotationScan(0, "", List.of(0L), List.of(), List.of());

    /** Covers those of {@code rotatedFiles} that were modified until {@code startMillis}. */
    static RotationScan createInitial(long startMillis, List<Path> rotatedFiles) throws IOException {
        List<FilePrefix> contents = new ArrayList<>();
        for (Path file : rotatedFiles) {
            FilePrefix content = contents.size() < MAX_PREFIX_COUNT ? FilePrefix.readPrefix(file) : null;
            long fileMillis = file.toFile().lastModified();
            if (content != null && fileMillis > 0 && fileMillis <= startMillis) {
                contents.add(content);
            }
        }
        return new RotationScan(startMillis, "", List.of(startMillis), List.of(), contents);
    }

    /** Returns this scan with {@code newPrefixes} as the latest ones. */
    RotationScan addPrefixes(Stream<FilePrefix> newPrefixes) {
        List<FilePrefix> latestPrefixes = Stream.concat(newPrefixes, prefixes.stream())
                .distinct()
                .limit(MAX_PREFIX_COUNT)
                .toList();
        return new RotationScan(startMillis, currentSuffix, modificationMillis, latestPrefixes, initialContents);
    }

    /**
     * Returns whether {@code file} is a copy of a file that this scan identifies, or a possibly incomplete copy of one of the first
     * {@code originals}.
     */
    boolean isCopy(Path file, List<Path> originals) throws IOException {
        for (FilePrefix prefix : prefixes) {
            if (prefix.matchesFile(file)) {
                return true;
            }
        }
        FilePrefix content = FilePrefix.readAvailablePrefix(file);
        if (content == null) {
            return false;
        }
        for (Path original : originals.subList(0, Math.min(originals.size(), MAX_PREFIX_COUNT))) {
            if (content.matchesFile(original)) {
                return true;
            }
        }
        return initialContents.contains(content);
    }

    /** The clock of the file system may differ from that of {@code startMillis} in either direction. */
    boolean coversFile(long fileMillis) {
        return fileMillis <= getCoveredMillis() || modificationMillis.contains(fileMillis);
    }

    long getCoveredMillis() {
        return Math.min(startMillis, Collections.max(modificationMillis));
    }
}
