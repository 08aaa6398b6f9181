package org.australis.connectors.ingest;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.australis.runtime.Directories;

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

    StateFiles(IngestOptions options, String table, long creationTime, Consumer<String> messages) {
        this.messages = messages;
        prefix = URLEncoder.encode(table, StandardCharsets.UTF_8) + "." + creationTime + ".";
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

    /** Returns the path in the first writable directory. */
    Optional<Path> findWritablePath(String suffix) {
        return writableDirectories.stream().findFirst().map(directory -> directory.resolve(prefix + suffix));
    }

    /** Returns false if no copy could be written. That is reported once and is no error, since the input must still be sent. */
    boolean writeCopies(String suffix, CopyWriter writer) {
        List<IOException> failures = new ArrayList<>();
        for (Path directory : writableDirectories) {
            try {
                Directories.createPrivate(directory);
                writer.writeCopy(directory.resolve(prefix + suffix));
            } catch (IOException exception) {
                failures.add(exception);
            }
        }
        boolean isWritten = failures.size() < writableDirectories.size();
        if (!isWritten && !hasReportedFailure) {
            hasReportedFailure = true;
            messages.accept(
                    "cannot store the acknowledged boundaries " + (failures.isEmpty() ? "in " + directories : failures)
                            + ", so a later ingest cannot detect rows that a restore of the cluster has lost; pass a writable directory with --spool");
        }
        return isWritten;
    }

    /** Returns the lines of all copies. */
    Set<String> readLines(String suffix) {
        Set<String> lines = new HashSet<>();
        for (Path path : listCopies(suffix)) {
            try {
                LineFiles.visitLines(path, lines::add);
            } catch (IOException exception) {
                throw new UncheckedIOException("cannot read " + path, exception);
            }
        }
        return lines;
    }

    void appendLines(String suffix, List<String> lines) {
        writeCopies(suffix, path -> LineFiles.appendLines(path, lines));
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
