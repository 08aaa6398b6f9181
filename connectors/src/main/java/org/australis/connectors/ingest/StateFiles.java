package org.australis.connectors.ingest;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.australis.connectors.input.LineFiles;
import org.australis.core.AustralisException;
import org.australis.core.wire.Json;
import org.australis.runtime.Directories;
import org.australis.runtime.security.SecretFiles;
import org.jspecify.annotations.Nullable;

/**
 * Locates the files {@code TABLE.CREATION_TIME.SUFFIX} that the runs of one machine share. They are read from all
 * directories. They are written to the first writable shared directory, and to that of a custom spool.
 */
final class StateFiles implements RowFeed.LocalState {
    private final List<Path> directories = new ArrayList<>();
    private final List<Path> writableDirectories = new ArrayList<>();
    private final String prefix;

    /** {@code key} is the creation time of the table, except for files that are used before it is known. Fails if the state is unreadable or cannot be written. */
    StateFiles(IngestOptions options, String table, String key) {
        prefix = URLEncoder.encode(table, StandardCharsets.UTF_8) + "." + key + ".";
        for (List<Path> alternatives : List.of(
                options.boundaryDirectories(),
                Stream.ofNullable(options.spoolBoundaryDirectory()).toList())) {
            alternatives.stream()
                    .filter(StateFiles::tryCreateDirectory)
                    .findFirst()
                    .ifPresent(writableDirectories::add);
            alternatives.stream().filter(Files::isDirectory).forEach(directories::add);
        }
        if (writableDirectories.isEmpty()) {
            throw new UncheckedIOException(new IOException("cannot store the boundaries of the streams in any of "
                    + options.boundaryDirectories() + "; pass a writable directory with --spool"));
        }
        List<String> _ = listSuffixes("");
    }

    @Override
    public <T> @Nullable T readValue(String suffix, Class<T> type) {
        return readFile(listWritablePaths(suffix).getFirst(), type);
    }

    @Override
    public void storeValue(String suffix, Object value) {
        replaceFile(listWritablePaths(suffix).getFirst(), value);
    }

    /** Returns the copies that exist. */
    List<Path> listCopies(String suffix) {
        return directories.stream()
                .map(directory -> directory.resolve(prefix + suffix))
                .filter(path -> !Files.notExists(path))
                .toList();
    }

    /** Returns the suffixes of the existing files and directories that begin with {@code suffixStart}. */
    List<String> listSuffixes(String suffixStart) {
        return directories.stream()
                .flatMap(directory -> listDirectory(directory).stream())
                .map(path -> String.valueOf(path.getFileName()))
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
                Directories.syncPath(path.resolveSibling("."));
            } catch (IOException exception) {
                throw new UncheckedIOException("cannot delete " + path, exception);
            }
        }
    }

    /** Returns the content of a JSON file, or null if it does not exist. */
    static <T> @Nullable T readFile(Path path, Class<T> type) {
        try {
            return Json.MAPPER.readValue(Files.readAllBytes(path), type);
        } catch (NoSuchFileException _) {
            return null;
        } catch (JsonProcessingException exception) {
            throw AustralisException.corrupt(path + " is damaged (" + exception.getOriginalMessage()
                    + "); restore it, or delete it unless the cluster has been restored from a copy");
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read " + path, exception);
        }
    }

    /** Replaces a JSON file atomically and durably. */
    static void replaceFile(Path path, Object content) {
        try {
            SecretFiles.writeSecret(path, Json.MAPPER.writeValueAsString(content));
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot write " + path, exception);
        }
    }

    static UUID computeDigest(String text) {
        return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8));
    }

    /** Returns the paths to write. The first is shared by all runs, if any is. */
    List<Path> listWritablePaths(String suffix) {
        return writableDirectories.stream()
                .map(directory -> directory.resolve(prefix + suffix))
                .toList();
    }

    /** Returns the lines of all copies. */
    Set<String> readLines(String suffix) {
        return readFileLines(listCopies(suffix));
    }

    static Set<String> readFileLines(List<Path> paths) {
        Set<String> lines = new HashSet<>();
        for (Path path : paths) {
            try {
                LineFiles.visitLines(path, lines::add);
            } catch (NoSuchFileException _) {
                // Another run has deleted it.
            } catch (IOException exception) {
                throw new UncheckedIOException("cannot read " + path, exception);
            }
        }
        lines.remove("");
        return lines;
    }

    void appendLines(String suffix, List<String> lines) {
        listWritablePaths(suffix).forEach(path -> appendToFile(path, lines));
    }

    static void appendToFile(Path path, List<String> lines) {
        try {
            LineFiles.appendLines(path, lines);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot write " + path, exception);
        }
    }

    /** An absent directory has no entries. */
    static List<Path> listDirectory(Path directory) {
        try (Stream<Path> paths = Files.list(directory.toRealPath())) {
            return paths.toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read " + directory, exception);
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
