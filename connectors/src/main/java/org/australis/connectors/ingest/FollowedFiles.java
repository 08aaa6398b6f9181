package org.australis.connectors.ingest;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.australis.connectors.input.Input;
import org.australis.connectors.input.ReplacedFileException;
import org.jspecify.annotations.Nullable;

/**
 * Stores which files have had a followed path and are not read to their end. After a rotation that no run has seen, the next
 * one so reads the old file first, whose remaining span it would otherwise declare empty.
 */
final class FollowedFiles {
    private final Path path;
    private final FileIdentity initialFile;
    private final StateFiles files;
    private final String suffixStart;
    private final Consumer<String> messages;
    private @Nullable FileIdentity openFile;
    private boolean isOpenFileRenamed;

    /** {@code initialFile} had {@code path} at the start of the command. {@code inputKey} identifies the path and its streams. */
    FollowedFiles(Path path, FileIdentity initialFile, StateFiles files, String inputKey, Consumer<String> messages) {
        this.path = path;
        this.initialFile = initialFile;
        this.files = files;
        this.messages = messages;
        suffixStart = "followed-" + StateFiles.computeDigest(inputKey) + "-";
        registerFile(initialFile);
    }

    /** Opens the oldest unfinished file. Call it once the earlier runs of the input have ended. */
    Input openNextFile() {
        try {
            while (true) {
                Path filePath = selectNextFile();
                BasicFileAttributes attributes = Files.readAttributes(filePath, BasicFileAttributes.class);
                FileInputStream stream = new FileInputStream(filePath.toFile());
                if (openFile != null && openFile.isContinuedBy(FileIdentity.readIdentity(filePath))) {
                    return Input.fromOpenFile(path, stream, attributes);
                }
                stream.close();
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns whether the open file had already lost the path when it was opened. */
    boolean isOpenFileRenamed() {
        return isOpenFileRenamed;
    }

    /** Declares that no run needs the open file once another one has its path. */
    void releaseOpenFile() throws IOException {
        if (openFile != null) {
            files.deleteCopies(formatSuffix(openFile));
            FileIdentity currentFile = FileIdentity.readIdentity(path);
            if (currentFile != null && !openFile.isContinuedBy(currentFile)) {
                registerFile(currentFile);
            }
        }
        openFile = null;
        isOpenFileRenamed = false;
    }

    private Path selectNextFile() throws IOException {
        FileIdentity currentFile = FileIdentity.readIdentity(path);
        Path renamedPath = null;
        openFile = null;
        for (FileIdentity file : listUnfinishedFiles()) {
            if (file.isContinuedBy(currentFile)) {
                continue;
            }
            renamedPath = file.findRenamedFile();
            if (renamedPath != null) {
                messages.accept(path + " has been rotated; reading " + renamedPath + " first");
                openFile = file;
                break;
            }
            files.deleteCopies(formatSuffix(file));
            if (initialFile.isContinuedBy(file)) {
                throw new ReplacedFileException(path, 0);
            }
            reportMissingFile();
        }
        if (currentFile != null) {
            registerFile(currentFile);
        }
        isOpenFileRenamed = renamedPath != null;
        if (renamedPath != null) {
            return renamedPath;
        }
        openFile = currentFile;
        return path;
    }

    private void registerFile(FileIdentity file) {
        if (files.readObjects(formatSuffix(file), FileIdentity.class).stream()
                .anyMatch(stored -> !stored.isContinuedBy(file) && !file.isContinuedBy(stored))) {
            reportMissingFile();
        }
        files.writeObject(formatSuffix(file), file);
    }

    private void reportMissingFile() {
        messages.accept(
                path
                        + " has been replaced since the last run, and its directory lacks the old file. Rows that were not read from it are not sent");
    }

    private List<FileIdentity> listUnfinishedFiles() {
        return files.listSuffixes(suffixStart).stream()
                .flatMap(suffix -> files.readObjects(suffix, FileIdentity.class).stream()
                        .filter(file -> formatSuffix(file).equals(suffix)))
                .distinct()
                .sorted(Comparator.comparingLong(FileIdentity::observationMillis))
                .toList();
    }

    private String formatSuffix(FileIdentity file) {
        return suffixStart + file.inode() + ".v1.json";
    }
}
