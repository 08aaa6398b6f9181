package org.australis.connectors.ingest;

import com.fasterxml.jackson.databind.JsonNode;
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
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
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
    private static final String INPUT_STATE = "input.v2.json";
    private static final String TABLE_CREATION_TIME = "table.v1.json";
    private static final String START_BOUNDARIES = "start-boundaries.v1.json";
    private static final String RUN_START = "start.v1.json";
    private static final String LEGACY_INPUT_STATE = "input.v1.json";

    /** What later runs do with the held rows of a run. The names are stored. */
    enum Validity {
        VALID,
        /** The input had an error, so input that repeats it is its correction, and replaces them. */
        REPLACEABLE,
        /** The input contradicted a committed span, so it must add nothing. */
        INVALID
    }

    /** {@code cursorKey} and {@code inputId} are those of the run's {@link InputCursor}. They are null for earlier releases. */
    record InputState(@Nullable String cursorKey, @Nullable String inputId, boolean hasMarkers, Validity validity) {
        InputState withValidity(Validity newValidity) {
            return new InputState(cursorKey, inputId, hasMarkers, newValidity);
        }
    }

    private record StartBoundaries(Map<String, Long> boundariesByStream) {}

    static RunDirectory selectNew(Path root, String table) {
        return new RunDirectory(root.resolve(encodeName(table)).resolve(createUniqueName()), Set.of());
    }

    static String createUniqueName() {
        return String.format(
                Locale.ROOT,
                "%013d-%08x",
                System.currentTimeMillis(),
                ThreadLocalRandom.current().nextInt());
    }

    /** Returns when {@link #createUniqueName} has returned {@code name}, or BEGINNING for any other text. */
    static long parseCreationTime(String name) {
        return name.matches("[0-8]\\d{12}-\\p{XDigit}{8}")
                ? Long.parseLong(name.substring(0, 13)) * Timestamps.MILLISECOND
                : Timestamps.BEGINNING;
    }

    /** Returns the directories of running and ended runs, oldest first. */
    static List<RunDirectory> listExisting(Collection<Path> roots, String table) {
        return listChildren(roots, encodeName(table)).stream()
                .map(path -> new RunDirectory(path, StateFiles.readFileLines(List.of(path.resolve(STREAM_LIST)))))
                .toList();
    }

    /** Returns the directories in {@code parentName} of each root, in the order of their names. */
    static List<Path> listChildren(Collection<Path> roots, String parentName) {
        return roots.stream()
                .map(root -> root.resolve(parentName))
                .filter(Files::isDirectory)
                .flatMap(directory -> StateFiles.listDirectory(directory).stream())
                .filter(Files::isDirectory)
                .distinct()
                .sorted(Comparator.comparing(Path::getFileName))
                .toList();
    }

    /** Returns the name, which is unique among all spool directories. */
    String getName() {
        return path.getFileName().toString();
    }

    boolean hasStreamList() {
        return Files.exists(path.resolve(STREAM_LIST));
    }

    boolean hasStream(String stream) {
        return encodedStreams.contains(encodeName(stream));
    }

    /** Lists {@code encodedNames} durably, and creates the list even if there are none. Call it before anything is spooled. */
    void addStreams(List<String> encodedNames) {
        StateFiles.appendToFile(path.resolve(STREAM_LIST), encodedNames.isEmpty() ? List.of("") : encodedNames);
    }

    /** Stores the boundaries that streams had at the start of the run, which holds earlier rows of them. */
    void storeStartBoundaries(Map<String, Long> boundariesByStream) {
        StateFiles.replaceFile(path.resolve(START_BOUNDARIES), new StartBoundaries(boundariesByStream));
    }

    Map<String, Long> readStartBoundaries() {
        StartBoundaries content = StateFiles.readFile(path.resolve(START_BOUNDARIES), StartBoundaries.class);
        return content == null ? Map.of() : content.boundariesByStream();
    }

    void storeRunStart(StartRecorder.RunStart start) {
        StateFiles.replaceFile(path.resolve(RUN_START), start);
    }

    /** Returns null if the run had no stream of another input, and for the spools of earlier releases. */
    StartRecorder.@Nullable RunStart readRunStart() {
        return StateFiles.readFile(path.resolve(RUN_START), StartRecorder.RunStart.class);
    }

    void storeTableCreationTime(long time) {
        StateFiles.replaceFile(path.resolve(TABLE_CREATION_TIME), time);
    }

    /** Returns null for the spools of earlier releases. */
    @Nullable
    Long readTableCreationTime() {
        return StateFiles.readFile(path.resolve(TABLE_CREATION_TIME), Long.class);
    }

    /** Creates the directory if needed. */
    void storeInputState(InputState state) {
        StateFiles.replaceFile(path.resolve(INPUT_STATE), state);
    }

    /** Releases without a state file read a quoted empty field as NULL, so a repetition may differ from their rows, and replaces them. */
    InputState readInputState() {
        InputState state = StateFiles.readFile(path.resolve(INPUT_STATE), InputState.class);
        JsonNode legacyState = StateFiles.readFile(path.resolve(LEGACY_INPUT_STATE), JsonNode.class);
        if (legacyState == null) {
            return Objects.requireNonNullElse(state, new InputState(null, null, true, Validity.REPLACEABLE));
        }
        Validity validity = switch (legacyState.path("failure").asText()) {
            case "NONE", "ROTATED" -> Validity.VALID;
            case "BAD_INPUT" -> Validity.REPLACEABLE;
            case "CORRECTED", "CONFLICT" -> Validity.INVALID;
            default -> throw AustralisException.corrupt(path.resolve(LEGACY_INPUT_STATE) + " is damaged");
        };
        return new InputState(null, null, legacyState.path("has_markers").asBoolean(), validity);
    }

    /** The stream list goes first, so that no run opens a partly deleted spool, also after a power loss. */
    void deleteFiles() {
        Directories.deleteRecursively(path.resolve(STREAM_LIST));
        try {
            Directories.syncPath(path);
        } catch (NoSuchFileException _) {
            // Another run has deleted it.
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot sync " + path, exception);
        }
        Directories.deleteRecursively(path);
    }

    static String encodeName(String name) {
        return URLEncoder.encode(name, StandardCharsets.UTF_8).replace(".", "%2E");
    }
}
