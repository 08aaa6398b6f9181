package org.australis.connectors.ingest;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.australis.runtime.Directories;

/**
 * The spool directory of one run of an ingest, {@code TABLE/MILLISECONDS-RANDOM}. A file in it lists the run's streams,
 * so that a later run finds it without locking it.
 *
 * @param encodedStreams the lines of that file when the directory was listed
 */
record RunDirectory(Path path, Set<String> encodedStreams) {
    private static final String STREAM_LIST = "streams.v1";

    static RunDirectory selectNew(Path root, String table) {
        String name = String.format(
                Locale.ROOT,
                "%013d-%08x",
                System.currentTimeMillis(),
                ThreadLocalRandom.current().nextInt());
        return new RunDirectory(root.resolve(encodeName(table)).resolve(name), Set.of());
    }

    /** Returns the directories of running and ended runs, newest first. */
    static List<RunDirectory> listExisting(Path root, String table) {
        try (Stream<Path> paths = Files.list(root.resolve(encodeName(table)))) {
            return paths.filter(Files::isDirectory)
                    .sorted()
                    .map(RunDirectory::readStreamList)
                    .toList()
                    .reversed();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read the spool directory " + root, exception);
        }
    }

    boolean hasStream(String stream) {
        return encodedStreams.contains(encodeName(stream));
    }

    /** Lists {@code streams} durably. Call it before any of their rows is spooled. */
    void addStreams(List<String> streams) {
        try {
            Files.write(
                    path.resolve(STREAM_LIST),
                    streams.stream().map(RunDirectory::encodeName).toList(),
                    CREATE,
                    APPEND,
                    SYNC);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot write to the spool directory " + path, exception);
        }
    }

    /** The stream list goes first, so that no run opens a partly deleted spool. */
    void deleteFiles() {
        Directories.deleteRecursively(path.resolve(STREAM_LIST));
        Directories.deleteRecursively(path);
    }

    private static RunDirectory readStreamList(Path path) {
        try {
            return new RunDirectory(path, Set.copyOf(Files.readAllLines(path.resolve(STREAM_LIST))));
        } catch (NoSuchFileException _) {
            return new RunDirectory(path, Set.of());
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read the spool directory " + path, exception);
        }
    }

    private static String encodeName(String name) {
        return URLEncoder.encode(name, StandardCharsets.UTF_8).replace(".", "%2E");
    }
}
