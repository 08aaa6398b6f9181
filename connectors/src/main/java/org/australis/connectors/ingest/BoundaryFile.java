package org.australis.connectors.ingest;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.australis.core.AustralisException;
import org.australis.core.wire.Json;
import org.australis.runtime.Directories;
import org.australis.runtime.security.SecretFiles;

/**
 * The {@link StreamHistory} of each stream of one table, in {@code TABLE.CREATION_TIME.v1.json}. It outlives the runs, so
 * that a later one detects that the cluster has lost acknowledged spans. Concurrent runs merge their updates under a
 * file lock. The file is read from all directories, and written to the first writable one.
 */
final class BoundaryFile {
    /** A file lock does not exclude the threads of one process. */
    private static final Object PROCESS_LOCK = new Object();

    private record Group(List<String> streams, StreamHistory history) {}

    private record Content(List<Group> groups) {}

    private final List<Path> directories;
    private final String fileName;
    private final Consumer<String> messages;
    private final Map<String, StreamHistory> initialHistories = new HashMap<>();
    private final Map<String, StreamHistory> updates = new HashMap<>();
    private boolean hasReportedFailure;

    BoundaryFile(List<Path> directories, String table, long creationTime, Consumer<String> messages) {
        this.directories = directories;
        this.messages = messages;
        fileName = URLEncoder.encode(table, StandardCharsets.UTF_8) + "." + creationTime + ".v1.json";
        for (Path directory : directories) {
            try {
                mergeHistories(initialHistories, readHistories(directory.resolve(fileName)));
            } catch (IOException exception) {
                throw new UncheckedIOException("cannot read " + directory.resolve(fileName), exception);
            }
        }
    }

    /** Returns the history that a stream had when this run began. */
    StreamHistory getHistory(String stream) {
        return initialHistories.getOrDefault(stream, StreamHistory.EMPTY);
    }

    /** The update is durable after the next {@link #syncUpdates}. */
    void addUpdate(List<String> streams, StreamHistory history) {
        mergeHistories(updates, streams.stream().collect(Collectors.toMap(stream -> stream, _ -> history)));
    }

    /** If no directory is writable, it reports that once and keeps the updates, since the input must still be sent. */
    void syncUpdates() {
        if (updates.isEmpty()) {
            return;
        }
        List<IOException> failures = new ArrayList<>();
        for (Path directory : directories) {
            try {
                writeUpdates(directory);
                updates.clear();
                return;
            } catch (IOException exception) {
                failures.add(exception);
            }
        }
        if (!hasReportedFailure) {
            hasReportedFailure = true;
            messages.accept("cannot store the acknowledged boundaries " + failures + ", so a later ingest cannot detect"
                    + " rows that a restore of the cluster has lost; pass a writable directory with --spool");
        }
    }

    private void writeUpdates(Path directory) throws IOException {
        Directories.createPrivate(directory);
        synchronized (PROCESS_LOCK) {
            try (FileChannel lockChannel = FileChannel.open(directory.resolve(fileName + ".lock"), CREATE, WRITE);
                    FileLock _ = lockChannel.lock();
                    FileChannel directoryChannel = FileChannel.open(directory)) {
                Path path = directory.resolve(fileName);
                Map<String, StreamHistory> histories = readHistories(path);
                mergeHistories(histories, updates);
                Map<StreamHistory, List<String>> streamsByHistory =
                        histories.keySet().stream().collect(Collectors.groupingBy(histories::get));
                List<Group> groups = new ArrayList<>();
                streamsByHistory.forEach((history, streams) -> groups.add(new Group(streams, history)));
                SecretFiles.writeSecret(path, Json.MAPPER.writeValueAsString(new Content(groups)));
                directoryChannel.force(true);
            }
        }
    }

    private static Map<String, StreamHistory> readHistories(Path path) throws IOException {
        Map<String, StreamHistory> histories = new TreeMap<>();
        if (Files.exists(path)) {
            try {
                for (Group group :
                        Json.MAPPER.readValue(path.toFile(), Content.class).groups()) {
                    group.streams().forEach(stream -> histories.put(stream, group.history()));
                }
            } catch (JsonProcessingException exception) {
                throw AustralisException.corrupt(path + " is damaged (" + exception.getOriginalMessage()
                        + "); delete it unless the cluster has been restored from a copy");
            }
        }
        return histories;
    }

    /** Streams that share a history share the result, so memory does not grow with streams times spans. */
    private static void mergeHistories(Map<String, StreamHistory> target, Map<String, StreamHistory> source) {
        IdentityHashMap<StreamHistory, IdentityHashMap<StreamHistory, StreamHistory>> results = new IdentityHashMap<>();
        source.forEach((stream, history) -> target.merge(
                stream,
                history,
                (first, second) -> results.computeIfAbsent(first, _ -> new IdentityHashMap<>())
                        .computeIfAbsent(second, first::merge)));
    }
}
