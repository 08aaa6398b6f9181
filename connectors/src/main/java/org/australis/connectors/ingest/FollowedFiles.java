package org.australis.connectors.ingest;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.australis.connectors.input.Input;
import org.australis.connectors.input.ReplacedFileException;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * Stores which files have had a followed path and are not read to their end. A run reads such a file first, or fails if it cannot,
 * since it would otherwise declare the file's remaining span empty.
 */
final class FollowedFiles {
    /**
     * An unfinished file.
     *
     * @param orderMillis a time at which it had the path, or its modification time if no run has seen it there
     * @param prefix null until a row or bad input has been read
     * @param firstRowTime BEGINNING until a row has been read
     * @param hasFailed whether it has had bad input, so that its inode under another name may be an editor's backup
     */
    private record Entry(
            long orderMillis,
            FileIdentity identity,
            @Nullable FilePrefix prefix,
            long firstRowTime,
            boolean hasFailed) {
        Entry withIdentity(FileIdentity newIdentity, boolean hasNowFailed) {
            return new Entry(orderMillis, newIdentity, prefix, firstRowTime, hasNowFailed);
        }
    }

    private final Path path;
    private final StateFiles files;
    private final String suffixStart;
    private final String scanSuffix;
    private final Path directory;
    private final String initialSuffix;
    private final boolean skipsMissingFiles;
    private final Consumer<String> messages;
    /** The predecessors of the open file that cannot be read. */
    private final List<Entry> missingFiles = new ArrayList<>();

    private @Nullable Entry openFile;
    private @Nullable SuccessorDetector successorDetector;
    private boolean isOpenFileRenamed;
    private boolean hasReadRow;

    /** {@code initialFile} had {@code path} at the start of the command. {@code inputKey} identifies the path and its streams. */
    FollowedFiles(
            Path path,
            FileIdentity initialFile,
            StateFiles files,
            String inputKey,
            boolean skipsMissingFiles,
            Consumer<String> messages)
            throws IOException {
        this.path = path;
        this.files = files;
        this.skipsMissingFiles = skipsMissingFiles;
        this.messages = messages;
        directory = Path.of(initialFile.directory());
        String nameSuffixStart = "unfinished-" + StateFiles.computeDigest(String.valueOf(path.getFileName())) + "-";
        suffixStart = nameSuffixStart + StateFiles.computeDigest(inputKey) + "-";
        scanSuffix = formatScanSuffix(suffixStart);
        if (listUnfinishedFiles().isEmpty()) {
            inheritEntries(nameSuffixStart);
        }
        initialSuffix = formatSuffix(registerInitialFile(initialFile));
        if (readScan(scanSuffix) == null) {
            files.writeObject(
                    scanSuffix,
                    RotationScan.createInitial(
                            initialFile.observationMillis(), RotatedFiles.listFiles(directory, path)));
        }
    }

    /** Copies the entries of runs with other streams or another spelling of the path. Such a run may still need its own. */
    private void inheritEntries(String nameSuffixStart) {
        for (String suffix : files.listSuffixes(nameSuffixStart)) {
            for (Entry file : files.readObjects(suffix, Entry.class)) {
                FileIdentity identity = file.identity();
                if (!directory.equals(Path.of(identity.directory()))
                        || listUnfinishedFiles().stream()
                                .anyMatch(other -> other.identity().isContinuedBy(identity))) {
                    continue;
                }
                RotationScan scan = readScan(formatScanSuffix(suffix.substring(0, suffixStart.length())));
                RotationScan ownScan = readScan(scanSuffix);
                if (scan != null && (ownScan == null || scan.startMillis() < ownScan.startMillis())) {
                    files.writeObject(scanSuffix, scan);
                }
                storeEntry(file);
            }
        }
    }

    /** Opens the oldest unfinished file. Call it once the earlier runs of the input have ended. */
    Input openNextFile() {
        try {
            while (true) {
                long startMillis = System.currentTimeMillis();
                Path filePath = selectNextFile();
                BasicFileAttributes attributes = Files.readAttributes(filePath, BasicFileAttributes.class);
                FileInputStream stream = new FileInputStream(filePath.toFile());
                if (openFile != null && filePath.equals(locateFile(openFile))) {
                    hasReadRow = false;
                    boolean hasSuccessor = isOpenFileRenamed && hasRotatedSuccessor(openFile);
                    boolean isCompressed = isOpenFileRenamed && RotatedFiles.isCompressed(filePath);
                    SuccessorDetector detector =
                            new SuccessorDetector(directory, path, attributes, startMillis, this::readScanWithPrefixes);
                    successorDetector = detector;
                    return Input.fromOpenFile(
                            path,
                            isCompressed ? new GZIPInputStream(stream) : stream,
                            attributes,
                            pathMillis ->
                                    hasSuccessor || detector.hasSuccessorSince(Math.max(startMillis, pathMillis)));
                }
                stream.close();
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Call it before {@code rows} of the open file are spooled or its {@code boundary} is sent. Throws if either passes a missing file. */
    void verifyInput(Batch rows, long boundary) {
        if (hasReadRow) {
            return;
        }
        long inputStart = rows.isEmpty() ? boundary : rows.times()[0];
        if (!rows.isEmpty()) {
            storeFirstRow(inputStart);
        }
        // A file that begins no later than a missing one is its correction or repetition.
        if (missingFiles.stream().anyMatch(file -> inputStart > file.firstRowTime())) {
            String cause =
                    "a file that had the path " + path + " was rotated, truncated or deleted, and may have unread rows";
            if (!skipsMissingFiles) {
                throw new AustralisException(
                        AustralisException.Code.NOT_FOUND,
                        cause + ". Return it uncompressed as " + path
                                + ".NUMBER, or ingest it separately. --resume continues without it");
            }
            messages.accept(cause + "; continuing without it");
        } else if (rows.isEmpty()) {
            return;
        }
        missingFiles.forEach(this::deleteEntry);
        missingFiles.clear();
    }

    /** Returns whether a successor of the open file may have rows. */
    boolean mayHaveSuccessor() {
        return successorDetector != null && successorDetector.mayHaveSuccessor();
    }

    /** Returns whether the open file had already lost the path when it was opened. */
    boolean isOpenFileRenamed() {
        return isOpenFileRenamed;
    }

    /** Stores that the open file was replaced. */
    void recordReplacement(ReplacedFileException replacement) throws IOException {
        Entry file = openFile;
        if (file != null) {
            scanDirectory(FileIdentity.readIdentity(path), replacement.getMinSuccessorMillis());
            if (isOpenFileRenamed || replacement.isReadToEnd()) {
                deleteEntry(file);
            }
        }
        openFile = null;
        isOpenFileRenamed = false;
    }

    /** Stores that the open file has bad input. An editor may rename the file that it corrects. */
    void recordInputError() throws IOException {
        Entry file = openFile;
        if (file != null && !isOpenFileRenamed) {
            storeEntry(new Entry(file.orderMillis(), file.identity(), readPrefix(file), file.firstRowTime(), true));
        }
    }

    private boolean hasRotatedSuccessor(Entry file) throws IOException {
        FileIdentity currentFile = FileIdentity.readIdentity(path);
        for (Entry other : listUnfinishedFiles()) {
            if (!other.equals(file) && other.orderMillis() >= file.orderMillis() && !hasPath(other, currentFile)) {
                Path otherPath = findRotatedFile(other);
                // A file that was rotated while empty does not show that the producer has reopened the path.
                if (otherPath == null || !isPrefixOf(otherPath, Objects.requireNonNullElse(locateFile(file), path))) {
                    return true;
                }
            }
        }
        return false;
    }

    private Path selectNextFile() throws IOException {
        openFile = null;
        isOpenFileRenamed = false;
        missingFiles.clear();
        FileIdentity currentFile = FileIdentity.readIdentity(path);
        Entry currentEntry = scanDirectory(currentFile, Long.MIN_VALUE);
        for (Entry file : listUnfinishedFiles()) {
            if (file.equals(currentEntry)) {
                continue;
            }
            if (hasPath(file, currentFile)) {
                deleteEntry(file);
                continue;
            }
            Path renamedPath = file.hasFailed() ? findCopy(file) : findRotatedFile(file);
            if (renamedPath != null) {
                messages.accept(path + " has been rotated; reading " + renamedPath + " first");
                openFile = file;
                isOpenFileRenamed = true;
                return renamedPath;
            }
            if (formatSuffix(file).equals(initialSuffix)) {
                throw new ReplacedFileException(path, 0);
            }
            missingFiles.add(file);
        }
        // No row time can show that the file at the path corrects one that failed before its first row.
        List<Entry> correctedFiles = missingFiles.stream()
                .filter(file -> file.hasFailed() && file.firstRowTime() == Timestamps.BEGINNING)
                .toList();
        correctedFiles.forEach(this::deleteEntry);
        missingFiles.removeAll(correctedFiles);
        if (currentEntry != null) {
            openFile = currentEntry.withIdentity(Objects.requireNonNull(currentFile), false);
            storeEntry(openFile);
        }
        return path;
    }

    private void storeFirstRow(long time) {
        hasReadRow = true;
        Entry file = Objects.requireNonNull(openFile);
        try {
            openFile = new Entry(file.orderMillis(), file.identity(), readPrefix(file), time, false);
            storeEntry(openFile);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private @Nullable FilePrefix readPrefix(Entry file) throws IOException {
        Path filePath = file.prefix() == null || file.firstRowTime() == Timestamps.BEGINNING ? locateFile(file) : null;
        return filePath == null ? file.prefix() : FilePrefix.readPrefix(filePath);
    }

    /** Returns whether {@code file} is {@code currentFile}, which has the path. */
    private boolean hasPath(Entry file, @Nullable FileIdentity currentFile) throws IOException {
        return currentFile != null
                && file.identity().isContinuedBy(currentFile)
                && (file.prefix() == null
                        ? file.identity().isSameFile(currentFile)
                        : file.prefix().matchesFile(path));
    }

    private @Nullable Path locateFile(Entry file) throws IOException {
        return hasPath(file, FileIdentity.readIdentity(path)) ? path : findRotatedFile(file);
    }

    /** Returns the new name of {@code file} in its directory, or else that of its longest copy. */
    private @Nullable Path findRotatedFile(Entry file) throws IOException {
        Path renamedPath = file.identity().findRenamedFile();
        FilePrefix prefix = file.prefix();
        if (renamedPath != null
                && RotatedFiles.isSupported(renamedPath)
                && (prefix == null || prefix.matchesFile(renamedPath))) {
            return renamedPath;
        }
        return findCopy(file);
    }

    /** Returns the longest rotated file with the prefix of {@code file} or, if it has none, with its modification time or its head. */
    private @Nullable Path findCopy(Entry file) throws IOException {
        FilePrefix prefix = file.prefix();
        Path longestCopy = null;
        for (Path copy : listRotatedFiles(file)) {
            boolean isCopy = prefix != null
                    ? prefix.matchesFile(copy)
                    : RotatedFiles.isSupported(copy) && copy.toFile().lastModified() == file.orderMillis();
            if (isCopy
                    && (longestCopy == null
                            || RotatedFiles.countContentBytes(copy) > RotatedFiles.countContentBytes(longestCopy))) {
                longestCopy = copy;
            }
        }
        return longestCopy == null && prefix == null ? findCopyByHead(file) : longestCopy;
    }

    /** A head that the file at the path shares may be only a header, which identifies no file. */
    private @Nullable Path findCopyByHead(Entry file) throws IOException {
        FileIdentity currentFile = FileIdentity.readIdentity(path);
        if (currentFile == null || !file.identity().divergesFrom(currentFile)) {
            return null;
        }
        List<Path> copies = new ArrayList<>();
        for (Path copy : listRotatedFiles(file)) {
            if (RotatedFiles.isSupported(copy) && file.identity().matchesHead(copy)) {
                copies.add(copy);
            }
        }
        return copies.size() == 1 ? copies.getFirst() : null;
    }

    /**
     * Registers the files that have had the path since the previous scan, and returns the entry of {@code currentFile}. None of them was
     * last modified before {@code minSuccessorMillis}.
     */
    private @Nullable Entry scanDirectory(@Nullable FileIdentity currentFile, long minSuccessorMillis)
            throws IOException {
        long startMillis = System.currentTimeMillis();
        Entry currentEntry = currentFile == null ? null : registerFile(currentFile);
        RotationScan scan = readScan(scanSuffix);
        if (scan == null
                || (currentEntry != null
                        && currentEntry.prefix() != null
                        && formatSuffix(currentEntry).equals(scan.currentSuffix()))) {
            return currentEntry;
        }
        scan = scan.addPrefixes(listUnfinishedPrefixes());
        // The open file may have been converted to a format that cannot be compared.
        boolean mayHaveOpenFileCopy = openFile != null && locateFile(openFile) == null;
        List<Long> modificationMillis = new ArrayList<>(List.of(scan.getCoveredMillis()));
        List<Path> earlierFiles = new ArrayList<>();
        for (Path file : RotatedFiles.listFiles(directory, path).reversed()) {
            Object fileKey = RotatedFiles.readFileKey(file);
            long fileMillis = file.toFile().lastModified();
            if (mayHaveOpenFileCopy
                    && Objects.requireNonNull(successorDetector).mayBeConvertedOpenFile(file, fileMillis)) {
                mayHaveOpenFileCopy = false;
            } else if (!scan.coversFile(fileMillis) && fileMillis >= minSuccessorMillis) {
                if (isPrefixOf(file, path)) {
                    // The truncation may follow, so the next scan examines this copy again.
                    continue;
                }
                if (!scan.isCopy(file, earlierFiles.reversed()) && !isUnfinishedFile(file)) {
                    registerUnseenFile(file, fileMillis, currentFile);
                }
            }
            if (!Files.exists(file) || !Objects.equals(fileKey, RotatedFiles.readFileKey(file))) {
                // A concurrent rotation has outdated the listing.
                return scanDirectory(currentFile, minSuccessorMillis);
            }
            modificationMillis.add(fileMillis);
            earlierFiles.add(file);
        }
        Entry lastEntry = currentEntry == null ? null : moveEntryToEnd(currentEntry);
        files.writeObject(
                scanSuffix,
                new RotationScan(
                        startMillis,
                        lastEntry == null ? "" : formatSuffix(lastEntry),
                        modificationMillis,
                        scan.prefixes(),
                        scan.initialContents()));
        return lastEntry;
    }

    private Stream<FilePrefix> listUnfinishedPrefixes() {
        return listUnfinishedFiles().stream()
                .filter(file -> file.firstRowTime() != Timestamps.BEGINNING)
                .flatMap(file -> Stream.ofNullable(file.prefix()));
    }

    private RotationScan readScanWithPrefixes() {
        return Objects.requireNonNullElse(readScan(scanSuffix), RotationScan.EMPTY)
                .addPrefixes(listUnfinishedPrefixes());
    }

    /** Returns whether {@code rotatedPath} is an unfinished file or its partial copy. */
    private boolean isUnfinishedFile(Path rotatedPath) throws IOException {
        for (Entry file : listUnfinishedFiles()) {
            Path filePath = findRotatedFile(file);
            if (filePath != null && (filePath.equals(rotatedPath) || isPrefixOf(rotatedPath, filePath))) {
                return true;
            }
        }
        return false;
    }

    private static boolean isPrefixOf(Path copy, Path original) throws IOException {
        FilePrefix prefix = FilePrefix.readPrefix(copy);
        return prefix != null && prefix.matchesFile(original);
    }

    /** The new entry replaces that of a file which was copied to {@code rotatedPath} and truncated before a row of it was read. */
    private void registerUnseenFile(Path rotatedPath, long fileMillis, @Nullable FileIdentity currentFile)
            throws IOException {
        FileIdentity identity = FileIdentity.readIdentity(rotatedPath);
        if (identity == null) {
            return;
        }
        List<Entry> earlierFiles = listUnfinishedFiles();
        storeEntry(new Entry(fileMillis, identity, null, Timestamps.BEGINNING, false));
        for (Entry file : earlierFiles) {
            if (file.prefix() == null
                    && currentFile != null
                    && file.identity().isSameFile(currentFile)
                    && !hasPath(file, currentFile)
                    && file.identity().matchesHead(rotatedPath)) {
                deleteEntry(file);
            }
        }
    }

    /** A predecessor of {@code file} may have been modified after {@code file} got the path. */
    private Entry moveEntryToEnd(Entry file) {
        List<Entry> entries = listUnfinishedFiles();
        if (entries.isEmpty() || entries.getLast().equals(file)) {
            return file;
        }
        Entry movedFile = new Entry(
                entries.getLast().orderMillis() + 1,
                file.identity(),
                file.prefix(),
                file.firstRowTime(),
                file.hasFailed());
        storeEntry(movedFile);
        deleteEntry(file);
        return movedFile;
    }

    private @Nullable RotationScan readScan(String suffix) {
        return files.readObjects(suffix, RotationScan.class).stream()
                .findFirst()
                .orElse(null);
    }

    private static String formatScanSuffix(String entrySuffixStart) {
        return "scan-" + StateFiles.computeDigest(entrySuffixStart) + ".v1.json";
    }

    private List<Path> listRotatedFiles(Entry file) throws IOException {
        return RotatedFiles.listFiles(Path.of(file.identity().directory()), path);
    }

    /** If {@code initialFile} has lost the path, the prefix of its entry does not match the file at the path. */
    private Entry registerInitialFile(FileIdentity initialFile) throws IOException {
        if (!initialFile.isContinuedBy(FileIdentity.readIdentity(path))) {
            for (Entry file : listUnfinishedFiles()) {
                Path rotatedPath = file.identity().isContinuedBy(initialFile) ? findRotatedFile(file) : null;
                if (rotatedPath != null && initialFile.matchesHead(rotatedPath)) {
                    return file;
                }
            }
        }
        return registerFile(initialFile);
    }

    private Entry registerFile(FileIdentity currentFile) throws IOException {
        for (Entry file : listUnfinishedFiles()) {
            if (hasPath(file, currentFile)) {
                return file;
            }
        }
        Entry file = new Entry(currentFile.observationMillis(), currentFile, null, Timestamps.BEGINNING, false);
        storeEntry(file);
        return file;
    }

    private void storeEntry(Entry file) {
        files.writeObject(formatSuffix(file), file);
    }

    private void deleteEntry(Entry file) {
        files.deleteCopies(formatSuffix(file));
    }

    private List<Entry> listUnfinishedFiles() {
        return files.listSuffixes(suffixStart).stream()
                .flatMap(suffix -> files.readObjects(suffix, Entry.class).stream()
                        .filter(file -> formatSuffix(file).equals(suffix))
                        .limit(1))
                .sorted(Comparator.comparingLong(Entry::orderMillis))
                .toList();
    }

    private String formatSuffix(Entry file) {
        return suffixStart + file.orderMillis() + "-" + file.identity().inode() + ".v1.json";
    }
}
