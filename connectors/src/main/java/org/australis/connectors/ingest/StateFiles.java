package org.australis.connectors.ingest;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.australis.core.wire.Json;
import org.australis.runtime.Directories;
import org.australis.runtime.security.SecretFiles;

/**
 * Locates the files {@code TABLE.CREATION_TIME.SUFFIX} that the runs of one machine share. They are read from all
 * directories. They are written to the first writable shared directory, and to that of a custom spool.
 */
final class StateFiles {
    private final List<Path> directories = new ArrayList<>();
    private final List<Path> writableDirectories = new ArrayList<>();
    private final String prefix;
    private final Consumer<String> messages;
    private boolean hasReportedFailure;

    /** Writes one copy of a file. */
    interface CopyWriter {
        void writeCopy(Path path) throws IOException;
    }

    /** {@code key} is the creation time of the table, except for files that are read before it is known. */
    StateFiles(IngestOptions options, String table, String key, Consumer<String> messages) {
        this.messages = messages;
        prefix = URLEncoder.encode(table, StandardCharsets.UTF_8) + "." + key + ".";
        for (List<Path> alternatives : List.of(
                options.boundaryDirectories(),
                Stream.ofNullable(options.spoolBoundaryDirectory()).toList())) {
            directories.addAll(alternatives);
            alternatives.stream()
                    .filter(StateFiles::tryCreateDirectory)
                    .findFirst()
                    .ifPresent(writableDirectories::add);
        }
    }

    /** Returns the copies that exist. */
    List<Path> listCopies(String suffix) {
        return directories.stream()
                .map(directory -> directory.resolve(prefix + suffix))
                .filter(Files::exists)
                .toList();
    }

    /** Returns the suffixes of the existing files and directories that begin with {@code suffixStart}. */
    List<String> listSuffixes(String suffixStart) {
        return directories.stream()
                .flatMap(directory ->
                        Stream.ofNullable(directory.toFile().list()).flatMap(Stream::of))
                .filter(name -> name.startsWith(prefix + suffixStart))
                .map(name -> name.substring(prefix.length()))
                .distinct()
                .toList();
    }

    /** Returns when the deletion would survive a power loss. */
    void deleteCopies(String suffix) {
        for (Path path : listCopies(suffix)) {
            try {
                Files.deleteIfExists(path);
                syncParent(path);
            } catch (IOException exception) {
                throw new UncheckedIOException("cannot delete " + path, exception);
            }
        }
    }

    /** Returns the content of each copy of a JSON file. */
    <T> List<T> readObjects(String suffix, Class<T> type) {
        List<T> objects = new ArrayList<>();
        for (Path path : listCopies(suffix)) {
            try {
                objects.add(Json.MAPPER.readValue(path.toFile(), type));
            } catch (IOException exception) {
                messages.accept("ignoring " + path + ", which cannot be read: " + exception);
            }
        }
        return objects;
    }

    /** Replaces a JSON file atomically and durably. */
    void writeObject(String suffix, Object content) {
        writeCopies(suffix, path -> replaceFile(path, content));
    }

    static void replaceFile(Path path, Object content) throws IOException {
        SecretFiles.writeSecret(path, Json.MAPPER.writeValueAsString(content));
        syncParent(path);
    }

    static String computeDigest(String text) {
        return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)).toString();
    }

    /** Returns the path in the first writable directory. */
    Optional<Path> findWritablePath(String suffix) {
        return writableDirectories.stream().findFirst().map(directory -> directory.resolve(prefix + suffix));
    }

    /** Returns false if no copy could be written. That is reported once and is no error, since the input must still be sent. */
    boolean writeCopies(String suffix, CopyWriter writer) {
        return writeCopies(writableDirectories, suffix, writer);
    }

    private boolean writeCopies(List<Path> targetDirectories, String suffix, CopyWriter writer) {
        List<IOException> failures = new ArrayList<>();
        for (Path directory : targetDirectories) {
            try {
                Directories.createPrivate(directory);
                writer.writeCopy(directory.resolve(prefix + suffix));
            } catch (IOException exception) {
                failures.add(exception);
            }
        }
        boolean isWritten = failures.size() < targetDirectories.size();
        if (!isWritten && !hasReportedFailure) {
            hasReportedFailure = true;
            messages.accept(
                    "cannot store the acknowledged boundaries " + (failures.isEmpty() ? "in " + directories : failures)
                            + ", so a later ingest cannot detect rows that a restore of the cluster has lost; pass a writable directory with --spool");
        }
        return isWritten;
    }

    void writeFirstCopy(String suffix, CopyWriter writer) {
        writeCopies(writableDirectories.stream().limit(1).toList(), suffix, writer);
    }

    /** Returns the lines of all copies. */
    Set<String> readLines(String suffix) {
        Set<String> lines = new HashSet<>();
        visitLines(suffix, lines::add);
        lines.remove("");
        return lines;
    }

    void visitLines(String suffix, Consumer<String> visitor) {
        for (Path path : listCopies(suffix)) {
            try {
                LineFiles.visitLines(path, visitor);
            } catch (IOException exception) {
                throw new UncheckedIOException("cannot read " + path, exception);
            }
        }
    }

    void appendLines(String suffix, List<String> lines) {
        writeCopies(suffix, path -> LineFiles.appendLines(path, lines));
    }

    private static void syncParent(Path path) throws IOException {
        try (FileChannel channel =
                FileChannel.open(Objects.requireNonNull(path.toAbsolutePath().getParent()))) {
            channel.force(true);
        }
    }

    /** Returns whether {@code directory} exists and is writable. */
    private static boolean tryCreateDirectory(Path directory) {
        try {
            Directories.createPrivate(directory);
            return Files.isWritable(directory);
        } catch (IOException _) {
            return false;
        }
    }
}
