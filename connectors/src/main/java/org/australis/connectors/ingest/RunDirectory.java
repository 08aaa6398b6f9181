package org.australis.connectors.ingest;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.australis.core.wire.Json;
import org.australis.runtime.Directories;
import org.jspecify.annotations.Nullable;

/**
 * The spool directory of one run of an ingest, {@code TABLE/MILLISECONDS-RANDOM}. A file in it lists the run's streams,
 * so that a later run finds it without locking it.
 *
 * @param encodedStreams the lines of that file when the directory was listed
 */
record RunDirectory(Path path, Set<String> encodedStreams) {
    private static final String STREAM_LIST = "streams.v1";
    private static final String INPUT_STATE = "input.v1.json";

    /** An empty file that the runs of earlier releases lack. See {@link LegacySpans}. */
    private static final String VERSION_FILE = "run.v2";

    /** Why a run has ended early. A crash leaves NONE. */
    enum Failure {
        NONE,
        /** The input had an error, whose correction may change the rows before it. */
        BAD_INPUT,
        /** Was BAD_INPUT, until a later run began to repeat the input. */
        CORRECTED,
        /** The input contradicted a committed span, so it must add nothing. */
        CONFLICT,
        /** The followed file was replaced. Its rows are valid. */
        ROTATED
    }

    /** {@code firstRowTime}, in input order, tells a later run whether its own input repeats or continues this one. {@code pipeId} is that of an anonymous pipe. */
    record InputState(
            long firstRowTime,
            long firstRowHash,
            boolean hasMarkers,
            Failure failure,
            @Nullable String pipeId) {}

    static RunDirectory selectNew(Path root, String table) {
        String name = String.format(
                Locale.ROOT,
                "%013d-%08x",
                System.currentTimeMillis(),
                ThreadLocalRandom.current().nextInt());
        return new RunDirectory(root.resolve(encodeName(table)).resolve(name), Set.of());
    }

    /** Returns the directories of running and ended runs, newest first. */
    static List<RunDirectory> listExisting(Collection<Path> roots, String table) {
        return roots.stream()
                .map(root -> root.resolve(encodeName(table)))
                .filter(Files::isDirectory)
                .flatMap(directory -> listRuns(directory).stream())
                .distinct()
                .sorted(Comparator.comparing(Path::getFileName).reversed())
                .map(RunDirectory::readStreamList)
                .toList();
    }

    private static List<Path> listRuns(Path root) {
        try (Stream<Path> paths = Files.list(root.toRealPath())) {
            return paths.filter(Files::isDirectory).toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read the spool directory " + root, exception);
        }
    }

    /** Returns the name, which is unique among all spool directories. */
    String getName() {
        return path.getFileName().toString();
    }

    /** The first {@link #addStreams} makes the version durable. */
    void createDirectory() throws IOException {
        Directories.createPrivate(path);
        Files.createFile(path.resolve(VERSION_FILE));
    }

    /** The stream list is checked on both sides, since it is created after the version and deleted before it. */
    boolean isLegacy() {
        return hasStreamList() && !Files.exists(path.resolve(VERSION_FILE)) && hasStreamList();
    }

    boolean hasStreamList() {
        return Files.exists(path.resolve(STREAM_LIST));
    }

    boolean hasStream(String stream) {
        return encodedStreams.contains(encodeName(stream));
    }

    /** Lists {@code streams} durably. Call it before any of their rows is spooled. */
    void addStreams(List<String> streams) {
        try {
            LineFiles.appendLines(
                    path.resolve(STREAM_LIST),
                    streams.stream().map(RunDirectory::encodeName).toList());
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot write to the spool directory " + path, exception);
        }
    }

    void storeInputState(InputState state) {
        try {
            StateFiles.replaceFile(path.resolve(INPUT_STATE), state);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot write to the spool directory " + path, exception);
        }
    }

    /** Returns null if the run has read no row, or was of an earlier release. */
    @Nullable
    InputState readInputState() {
        try {
            return Json.decode(Files.readAllBytes(path.resolve(INPUT_STATE)), InputState.class);
        } catch (NoSuchFileException _) {
            return null;
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read the spool directory " + path, exception);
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

    static String encodeName(String name) {
        return URLEncoder.encode(name, StandardCharsets.UTF_8).replace(".", "%2E");
    }
}
