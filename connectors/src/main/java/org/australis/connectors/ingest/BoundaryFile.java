package org.australis.connectors.ingest;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * The {@link StreamHistory} of each stream of one table. It outlives the runs, so that a later one detects that the cluster
 * lacks spans that were sent. A run writes {@code TABLE.CREATION_TIME.stream-DIGEST/v2.json}, named after a stream that
 * it has locked, so no run waits for another. Readers merge all of these files, and that of earlier releases.
 */
final class BoundaryFile {
    private static final String SUFFIX = "v2.json";

    /** Version 1 has no input ids. */
    private static final String LEGACY_SUFFIX = "v1.json";
    /** Each file has its own directory, since a listing may omit an entry that is being replaced. */
    private static final String DIRECTORY_PREFIX = "stream-";

    private record Group(List<String> streams, StreamHistory history) {}

    private record Content(List<Group> groups) {}

    private final StateFiles files;

    /** The histories of the streams that this run has locked, without its {@link #intents}. They replace the stored ones. */
    private final Map<String, StreamHistory> lockedHistories = new HashMap<>();

    private final Map<String, StreamHistory> updates = new HashMap<>();
    /** What this run is about to send. */
    private final Map<String, StreamHistory> intents = new HashMap<>();

    private Map<String, StreamHistory> loadedHistories = Map.of();
    private @Nullable String ownSuffix;
    private boolean isSynced = true;

    BoundaryFile(StateFiles files) {
        this.files = files;
    }

    /** Reads the file, once this run has locked {@code streams}. */
    void loadHistories(List<String> streams) {
        if (ownSuffix == null && !streams.isEmpty()) {
            ownSuffix = DIRECTORY_PREFIX + StateFiles.computeDigest(Collections.min(streams)) + "/" + SUFFIX;
        }
        loadedHistories = readStoredHistories();
        streams.forEach(stream -> lockedHistories.put(stream, getHistory(stream)));
    }

    /** Returns what all runs, including the running ones, have stored by now. */
    Map<String, StreamHistory> readStoredHistories() {
        List<Path> paths = new ArrayList<>(files.listCopies(LEGACY_SUFFIX));
        for (String directory : files.listSuffixes(DIRECTORY_PREFIX)) {
            paths.addAll(files.listCopies(directory + "/" + LEGACY_SUFFIX));
            paths.addAll(files.listCopies(directory + "/" + SUFFIX));
        }
        Map<String, StreamHistory> histories = new HashMap<>();
        paths.forEach(path -> mergeHistories(histories, readHistories(path)));
        return histories;
    }

    /** Returns the history that a stream had at the last {@link #loadHistories}. */
    StreamHistory getHistory(String stream) {
        return loadedHistories.getOrDefault(stream, StreamHistory.EMPTY);
    }

    /** Records that a stream without a history has no rows before {@code start}. After a restore it may get an earlier start. */
    void recordStart(String stream, long start) {
        if (start != Timestamps.BEGINNING && getHistory(stream).equals(StreamHistory.EMPTY)) {
            addUpdate(
                    List.of(stream),
                    new StreamHistory(Timestamps.BEGINNING, List.of(new Span(Timestamps.BEGINNING, start)), null));
        }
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

    /** Writes nothing if this run has locked no stream. */
    void syncUpdates() {
        if (!isSynced && ownSuffix != null) {
            files.listWritablePaths(ownSuffix).forEach(this::writeUpdates);
            isSynced = true;
            updates.keySet().retainAll(lockedHistories.keySet());
            mergeHistories(lockedHistories, updates);
            updates.clear();
        }
    }

    private void addHistory(Map<String, StreamHistory> target, List<String> streams, StreamHistory history) {
        mergeHistories(target, streams.stream().collect(Collectors.toMap(stream -> stream, _ -> history)));
        isSynced = false;
    }

    private void writeUpdates(Path path) {
        Map<String, StreamHistory> histories = readHistories(path);
        histories.putAll(lockedHistories);
        mergeHistories(histories, updates);
        mergeHistories(histories, intents);
        Map<StreamHistory, List<String>> streamsByHistory =
                histories.keySet().stream().collect(Collectors.groupingBy(histories::get));
        List<Group> groups = new ArrayList<>();
        streamsByHistory.forEach((history, streams) -> groups.add(new Group(streams, history)));
        StateFiles.replaceFile(path, new Content(groups));
    }

    private static Map<String, StreamHistory> readHistories(Path path) {
        Map<String, StreamHistory> histories = new TreeMap<>();
        for (Group group : Objects.requireNonNullElse(StateFiles.readFile(path, Content.class), new Content(List.of()))
                .groups()) {
            group.streams().forEach(stream -> histories.put(stream, group.history()));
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
