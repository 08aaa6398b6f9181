package org.australis.connectors.ingest;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.australis.core.AustralisException;
import org.australis.core.wire.Json;
import org.australis.runtime.security.SecretFiles;

/**
 * The {@link StreamHistory} of each stream of one table, in {@code TABLE.CREATION_TIME.v1.json}. It outlives the runs, so
 * that a later one detects that the cluster lacks spans that were sent. Concurrent runs merge their updates under a file
 * lock.
 */
final class BoundaryFile {
    private static final String SUFFIX = "v1.json";
    /** A file lock does not exclude the threads of one process. */
    private static final Object PROCESS_LOCK = new Object();

    private record Group(List<String> streams, StreamHistory history) {}

    private record Content(List<Group> groups) {}

    private final StateFiles files;
    /** The histories of the streams that this run has locked, without its {@link #intents}. They replace the stored ones. */
    private final Map<String, StreamHistory> lockedHistories = new HashMap<>();

    private final Map<String, StreamHistory> updates = new HashMap<>();
    /** What this run is about to send. */
    private final Map<String, StreamHistory> intents = new HashMap<>();

    private Map<String, StreamHistory> loadedHistories = Map.of();
    private boolean isSynced = true;

    BoundaryFile(StateFiles files) {
        this.files = files;
    }

    /** Reads the file, once this run has locked {@code streams}. */
    void loadHistories(List<String> streams) {
        loadedHistories = new HashMap<>();
        for (Path path : files.listCopies(SUFFIX)) {
            try {
                mergeHistories(loadedHistories, readHistories(path));
            } catch (IOException exception) {
                throw new UncheckedIOException("cannot read " + path, exception);
            }
        }
        streams.forEach(stream -> lockedHistories.put(stream, getHistory(stream)));
    }

    /** Returns the history that a stream had at the last {@link #loadHistories}. */
    StreamHistory getHistory(String stream) {
        return loadedHistories.getOrDefault(stream, StreamHistory.EMPTY);
    }

    /** The update is durable after the next {@link #syncUpdates}. */
    void addUpdate(List<String> streams, StreamHistory history) {
        addHistory(updates, streams, history);
    }

    /** Like {@link #addUpdate}, for segments that the cluster may still refuse. */
    void addIntent(List<String> streams, StreamHistory history) {
        addHistory(intents, streams, history);
    }

    void removeIntents() {
        isSynced &= intents.isEmpty();
        intents.clear();
    }

    /** Returns false, and keeps the updates, if no directory is writable. */
    boolean syncUpdates() {
        if (!isSynced && files.writeCopies(SUFFIX, this::writeUpdates)) {
            isSynced = true;
            updates.keySet().retainAll(lockedHistories.keySet());
            mergeHistories(lockedHistories, updates);
            updates.clear();
        }
        return isSynced;
    }

    private void addHistory(Map<String, StreamHistory> target, List<String> streams, StreamHistory history) {
        mergeHistories(target, streams.stream().collect(Collectors.toMap(stream -> stream, _ -> history)));
        isSynced = false;
    }

    private void writeUpdates(Path path) throws IOException {
        synchronized (PROCESS_LOCK) {
            try (FileChannel lockChannel = FileChannel.open(Path.of(path + ".lock"), CREATE, WRITE);
                    FileLock _ = lockChannel.lock();
                    FileChannel directoryChannel = FileChannel.open(Objects.requireNonNull(path.getParent()))) {
                Map<String, StreamHistory> histories = readHistories(path);
                histories.putAll(lockedHistories);
                mergeHistories(histories, updates);
                mergeHistories(histories, intents);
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
