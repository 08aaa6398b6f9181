package org.australis.connectors.ingest;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Detects a rotated file that has had the followed path after the open file, which shows that the producer has left the open file. */
final class SuccessorDetector {
    private record FileState(Path path, @Nullable Object key, long byteCount, long modificationMillis) {}

    private final Path directory;
    private final Path path;
    private final @Nullable Object openFileKey;
    private final Supplier<RotationScan> scanSupplier;
    private final long openModificationMillis;
    private List<FileState> examinedFiles = List.of();

    /** When {@link #mayHaveSuccessor} last saw the open file at the path. Only that method uses this field and the next two. */
    private long pathMillis;

    private List<FileState> clockExaminedFiles = List.of();
    private boolean hasPossibleSuccessor;

    /** The scan of {@code scanSupplier} identifies the copies of the open file and of its predecessors. */
    SuccessorDetector(
            Path directory,
            Path path,
            BasicFileAttributes openAttributes,
            long openMillis,
            Supplier<RotationScan> scanSupplier) {
        this.directory = directory;
        this.path = path;
        this.scanSupplier = scanSupplier;
        openFileKey = openAttributes.fileKey();
        openModificationMillis = openAttributes.lastModifiedTime().toMillis();
        pathMillis = openMillis;
    }

    /** Returns whether another file may have unread rows, which the clock must not pass. Its thread may differ from that of {@link #hasSuccessorSince}. */
    boolean mayHaveSuccessor() {
        try {
            long nowMillis = System.currentTimeMillis();
            if (Objects.equals(RotatedFiles.readFileKey(path), openFileKey)) {
                pathMillis = nowMillis;
                return false;
            }
            if (path.toFile().length() > 0) {
                return true;
            }
            List<FileState> files = listFiles();
            if (!files.equals(clockExaminedFiles)) {
                hasPossibleSuccessor = containsPossibleSuccessor(files);
                clockExaminedFiles = files;
            }
            return hasPossibleSuccessor;
        } catch (NoSuchFileException _) {
            return true;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns whether {@code file} may be the open file in a format that cannot be compared. */
    boolean mayBeConvertedOpenFile(Path file, long modificationMillis) {
        return !RotatedFiles.isSupported(file) && modificationMillis >= openModificationMillis;
    }

    private boolean containsPossibleSuccessor(List<FileState> files) throws IOException {
        List<FileState> convertedFiles = files.stream()
                .filter(file -> mayBeConvertedOpenFile(file.path(), file.modificationMillis()))
                .toList();
        int expectedCount = files.stream().anyMatch(this::isOpenFile) ? 0 : 1;
        return (convertedFiles.size() > expectedCount
                        && convertedFiles.stream().anyMatch(file -> file.modificationMillis() >= pathMillis))
                || containsNewContent(files, pathMillis);
    }

    /** Returns whether a rotated file with new content was modified after {@code startMillis}, and no earlier than the open file. */
    boolean hasSuccessorSince(long startMillis) {
        try {
            List<FileState> files = listFiles();
            if (files.equals(examinedFiles)) {
                return false;
            }
            if (containsSuccessor(files, startMillis)) {
                // A concurrent rotation invalidates the comparisons.
                return files.equals(listFiles());
            }
            examinedFiles = files;
            return false;
        } catch (NoSuchFileException _) {
            return false;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private boolean containsSuccessor(List<FileState> files, long startMillis) throws IOException {
        long minMillis = files.stream()
                .filter(this::isOpenFile)
                .mapToLong(FileState::modificationMillis)
                .reduce(startMillis + 1, Math::max);
        return containsNewContent(files, minMillis);
    }

    private boolean containsNewContent(List<FileState> files, long minMillis) throws IOException {
        List<Path> earlierFiles = files.stream()
                .filter(file -> isOpenFile(file) || file.modificationMillis() < minMillis)
                .map(FileState::path)
                .toList();
        for (FileState file : files) {
            if (!isOpenFile(file)
                    && file.modificationMillis() >= minMillis
                    && RotatedFiles.isSupported(file.path())
                    && !scanSupplier.get().isCopy(file.path(), earlierFiles)) {
                return true;
            }
        }
        return false;
    }

    private boolean isOpenFile(FileState file) {
        return Objects.equals(file.key(), openFileKey);
    }

    private List<FileState> listFiles() throws IOException {
        List<FileState> files = new ArrayList<>();
        for (Path file : RotatedFiles.listFiles(directory, path)) {
            BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
            files.add(new FileState(
                    file,
                    attributes.fileKey(),
                    attributes.size(),
                    attributes.lastModifiedTime().toMillis()));
        }
        return files;
    }
}
