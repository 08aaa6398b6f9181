package org.australis.connectors.ingest;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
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
     * @param orderMillis a time at which it had the path
     * @param prefix null until a row has been read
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
    private final String initialSuffix;
    private final boolean skipsMissingFiles;
    private final Consumer<String> messages;
    /** The predecessors of the open file that cannot be read. */
    private final List<Entry> missingFiles = new ArrayList<>();

    private @Nullable Entry openFile;
    private boolean isOpenFileRenamed;
    private boolean hasReadRow;
    /** A time after the last write to any predecessor of the open file. */
    private long predecessorEndMillis;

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
        suffixStart = "unfinished-" + StateFiles.computeDigest(inputKey) + "-";
        initialSuffix = formatSuffix(registerFile(initialFile));
    }

    /** Opens the oldest unfinished file. Call it once the earlier runs of the input have ended. */
    Input openNextFile() {
        try {
            while (true) {
                Path filePath = selectNextFile();
                BasicFileAttributes attributes = Files.readAttributes(filePath, BasicFileAttributes.class);
                FileInputStream stream = new FileInputStream(filePath.toFile());
                if (openFile != null && filePath.equals(locateFile(openFile))) {
                    hasReadRow = false;
                    predecessorEndMillis = System.currentTimeMillis();
                    boolean isCompressed = isOpenFileRenamed && RotatedFiles.isCompressed(filePath);
                    return Input.fromOpenFile(path, isCompressed ? new GZIPInputStream(stream) : stream, attributes);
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
                        cause + ". Return it as " + path
                                + ".NUMBER, or ingest it separately. --resume continues without it");
            }
            messages.accept(cause + "; continuing without it");
        } else if (rows.isEmpty()) {
            return;
        }
        missingFiles.forEach(this::deleteEntry);
        missingFiles.clear();
    }

    /** Returns whether the open file had already lost the path when it was opened. */
    boolean isOpenFileRenamed() {
        return isOpenFileRenamed;
    }

    /** Stores that the open file was replaced. It has then been read to its end, unless it was truncated. */
    void recordReplacement() throws IOException {
        Entry file = openFile;
        if (file != null) {
            FileIdentity currentFile = FileIdentity.readIdentity(path);
            if (currentFile != null) {
                registerFile(currentFile);
            }
            if (isOpenFileRenamed
                    || (currentFile != null
                            && currentFile.inode() != file.identity().inode())) {
                registerUnseenFiles(file);
                deleteEntry(file);
            }
        }
        openFile = null;
        isOpenFileRenamed = false;
    }

    /** Stores that the open file has bad input. An editor may rename the file that it corrects. */
    void recordInputError() {
        if (openFile != null && !isOpenFileRenamed) {
            if (openFile.firstRowTime() == Timestamps.BEGINNING) {
                deleteEntry(openFile);
            } else {
                storeEntry(openFile.withIdentity(openFile.identity(), true));
            }
        }
    }

    private Path selectNextFile() throws IOException {
        openFile = null;
        isOpenFileRenamed = false;
        missingFiles.clear();
        FileIdentity currentFile = FileIdentity.readIdentity(path);
        Entry currentEntry = currentFile == null ? null : registerFile(currentFile);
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
        if (currentEntry != null) {
            openFile = currentEntry.withIdentity(Objects.requireNonNull(currentFile), false);
            storeEntry(openFile);
        }
        return path;
    }

    private void storeFirstRow(long time) {
        hasReadRow = true;
        predecessorEndMillis = System.currentTimeMillis();
        Entry file = Objects.requireNonNull(openFile);
        try {
            Path filePath = file.prefix() == null ? locateFile(file) : null;
            FilePrefix prefix = filePath == null ? file.prefix() : FilePrefix.readPrefix(filePath);
            openFile = new Entry(file.orderMillis(), file.identity(), prefix, time, false);
            storeEntry(openFile);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns whether {@code file} is {@code currentFile}, which has the path. */
    private boolean hasPath(Entry file, @Nullable FileIdentity currentFile) throws IOException {
        return file.identity().isContinuedBy(currentFile)
                && (file.prefix() == null || file.prefix().matchesFile(path, false));
    }

    private @Nullable Path locateFile(Entry file) throws IOException {
        return hasPath(file, FileIdentity.readIdentity(path)) ? path : findRotatedFile(file);
    }

    /** Returns the new name of {@code file} in its directory, or else that of its latest copy. */
    private @Nullable Path findRotatedFile(Entry file) throws IOException {
        Path renamedPath = file.identity().findRenamedFile();
        FilePrefix prefix = file.prefix();
        if (prefix == null || (renamedPath != null && prefix.matchesFile(renamedPath, false))) {
            return renamedPath;
        }
        return findCopy(file);
    }

    /** Returns the latest file that has a rotated name and the prefix of {@code file}. */
    private @Nullable Path findCopy(Entry file) throws IOException {
        FilePrefix prefix = file.prefix();
        for (Path copy : listRotatedFiles(file)) {
            if (prefix != null && Files.isReadable(copy) && prefix.matchesFile(copy, RotatedFiles.isCompressed(copy))) {
                return copy;
            }
        }
        return null;
    }

    /** Registers the rotated files that were written after {@code finishedFile}, and that no run has seen at the path. */
    private void registerUnseenFiles(Entry finishedFile) throws IOException {
        Path finishedPath = findRotatedFile(finishedFile);
        long modificationMillis =
                finishedPath == null ? 0 : finishedPath.toFile().lastModified();
        long endMillis = modificationMillis == 0 ? predecessorEndMillis : modificationMillis;
        List<Path> unseenPaths = new ArrayList<>(listRotatedFiles(finishedFile));
        unseenPaths.removeIf(file -> file.toFile().lastModified() <= endMillis);
        for (Entry file : listUnfinishedFiles()) {
            unseenPaths.remove(findRotatedFile(file));
        }
        for (Path unseenPath : unseenPaths) {
            FileIdentity identity = FileIdentity.readIdentity(unseenPath);
            if (identity != null) {
                // A compressed file is created after its last modification.
                long orderMillis = Math.min(
                        Instant.parse(identity.creationTime()).toEpochMilli(),
                        unseenPath.toFile().lastModified());
                storeEntry(new Entry(orderMillis, identity, null, Timestamps.BEGINNING, false));
            }
        }
    }

    private List<Path> listRotatedFiles(Entry file) throws IOException {
        return RotatedFiles.listFiles(Path.of(file.identity().directory()), path);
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
