package org.australis.client.source;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.australis.core.io.Scheduler;
import org.australis.core.io.Storage;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A spool that survives a crash or power loss: a write-ahead log with group commit. On a full disk, syncs wait. */
final class DurableSpool implements Spool {
    private static final Logger LOG = LoggerFactory.getLogger(DurableSpool.class);
    private static final long MAX_FILE_BYTES = 32 << 20;
    private static final long RETRY_DELAY_NANOS = Timestamps.SECOND;

    private final Scheduler scheduler;
    private final SpoolFiles files;
    private final NavigableMap<Long, LoggedEntry> writtenEntries = new TreeMap<>();
    private final NavigableMap<Long, LoggedEntry> unwrittenEntries = new TreeMap<>();
    private final Map<String, Long> acknowledgedBoundaries = new TreeMap<>();

    /** For each stream, the entry of an earlier process that has last raised its acknowledged boundary. */
    private final Map<String, Long> acknowledgedIds = new HashMap<>();

    private List<Runnable> syncCallbacks = new ArrayList<>();
    private long nextId;
    private boolean fileStarted;
    private boolean writeFailed;
    private boolean syncing;
    private boolean closed;

    /** Opens the spool in {@code directory}, with the entries that earlier processes have not released. */
    DurableSpool(Storage storage, String directory, Scheduler scheduler) {
        this.scheduler = scheduler;
        files = new SpoolFiles(storage, directory);
        files.recoverRecords((location, payload) -> replayRecord(location, SpoolRecord.decode(payload)));
    }

    List<Entry> listWrittenEntries() {
        return List.copyOf(writtenEntries.values());
    }

    Map<String, Long> getAcknowledgedBoundaries() {
        return acknowledgedBoundaries;
    }

    /** Returns, for each stream, the latest end of a segment that is acknowledged or written. */
    Map<String, Long> computeBoundaries() {
        Map<String, Long> boundaries = new TreeMap<>(acknowledgedBoundaries);
        writtenEntries.values().forEach(entry -> raiseBoundaries(boundaries, entry.extent));
        return boundaries;
    }

    /** Returns, for each stream, the spans of the written segments that are not released. */
    Map<String, List<Span>> computePendingSpans() {
        Map<String, SpanSet> spansByStream = new TreeMap<>();
        for (LoggedEntry entry : writtenEntries.values()) {
            for (String stream : entry.extent.streams()) {
                spansByStream.computeIfAbsent(stream, _ -> new SpanSet()).add(entry.extent.from(), entry.extent.to());
            }
        }
        return spansByStream.entrySet().stream()
                .collect(Collectors.toUnmodifiableMap(
                        Map.Entry::getKey, spans -> spans.getValue().toList()));
    }

    @Override
    public Entry addEntry(SegmentExtent extent, byte[] rows) {
        LoggedEntry entry = new LoggedEntry(nextId++, extent, rows.length);
        entry.unwrittenRows = rows;
        unwrittenEntries.put(entry.id, entry);
        return entry;
    }

    @Override
    public void sync(Runnable callback) {
        syncCallbacks.add(callback);
        startSync();
    }

    @Override
    public void close() {
        if (!unwrittenEntries.isEmpty()) {
            tryWriteEntries();
        }
        closed = true;
        files.close();
    }

    private void replayRecord(SpoolFiles.Location location, SpoolRecord record) {
        switch (record) {
            case SpoolRecord.Checkpoint checkpoint -> {
                writtenEntries.headMap(checkpoint.firstId()).clear();
                acknowledgedBoundaries.putAll(checkpoint.acknowledgedBoundaries());
                nextId = Math.max(nextId, checkpoint.firstId());
            }
            case SpoolRecord.Addition addition -> {
                SegmentExtent previous = writtenEntries.isEmpty()
                        ? SegmentExtent.NONE
                        : writtenEntries.lastEntry().getValue().extent;
                LoggedEntry entry = new LoggedEntry(
                        addition.id(), addition.extent().shareStreams(previous), addition.rows().length);
                entry.location = location;
                writtenEntries.put(entry.id, entry);
                nextId = entry.id + 1;
            }
            case SpoolRecord.Release release -> {
                writtenEntries.remove(release.id());
                for (String stream : release.acknowledgedExtent().streams()) {
                    if (release.acknowledgedExtent().to()
                            > acknowledgedBoundaries.getOrDefault(stream, Timestamps.BEGINNING)) {
                        acknowledgedIds.put(stream, release.id());
                    }
                }
                raiseBoundaries(acknowledgedBoundaries, release.acknowledgedExtent());
            }
        }
    }

    private void startSync() {
        if (syncing || closed || syncCallbacks.isEmpty()) {
            return;
        }
        syncing = true;
        // The sync also covers the releases so far, which carry the boundaries of the files that it frees.
        long firstNeededFile = findFirstNeededFile();
        Runnable continuation = () -> scheduler.schedule(RETRY_DELAY_NANOS, () -> finishSync(List.of()));
        if (tryWriteEntries()) {
            List<Runnable> callbacks = syncCallbacks;
            syncCallbacks = new ArrayList<>();
            continuation = () -> finishSync(callbacks);
        }
        if (fileStarted) {
            files.syncAndDeleteBefore(firstNeededFile, continuation);
        } else {
            continuation.run();
        }
    }

    private void finishSync(List<Runnable> callbacks) {
        if (!closed) {
            callbacks.forEach(Runnable::run);
            syncing = false;
            startSync();
        }
    }

    private boolean tryWriteEntries() {
        try {
            // A file can be deleted only once it has a successor.
            if (!fileStarted
                    || files.getLastFileBytes() >= MAX_FILE_BYTES
                    || (writeFailed && writtenEntries.isEmpty())) {
                NavigableMap<Long, LoggedEntry> oldest = writtenEntries.isEmpty() ? unwrittenEntries : writtenEntries;
                long firstId = oldest.isEmpty() ? nextId : oldest.firstKey();
                files.startFile(new SpoolRecord.Checkpoint(firstId, acknowledgedBoundaries).encode());
                fileStarted = true;
            }
            while (!unwrittenEntries.isEmpty()) {
                unwrittenEntries.firstEntry().getValue().writeRecord();
            }
            writeFailed = false;
        } catch (UncheckedIOException exception) {
            if (!writeFailed) {
                LOG.warn("Cannot write to the spool, so new segments wait: {}", exception.getMessage());
            }
            writeFailed = true;
        }
        return !writeFailed;
    }

    private long findFirstNeededFile() {
        return writtenEntries.isEmpty()
                ? Long.MAX_VALUE
                : writtenEntries.firstEntry().getValue().getLocation().fileNumber();
    }

    private static void raiseBoundaries(Map<String, Long> boundaries, SegmentExtent extent) {
        extent.streams().forEach(stream -> boundaries.merge(stream, extent.to(), Math::max));
    }

    private final class LoggedEntry implements Entry {
        private final long id;
        private final SegmentExtent extent;
        private final int length;
        private byte @Nullable [] unwrittenRows;
        private SpoolFiles.@Nullable Location location;

        LoggedEntry(long id, SegmentExtent extent, int length) {
            this.id = id;
            this.extent = extent;
            this.length = length;
        }

        @Override
        public SegmentExtent extent() {
            return extent;
        }

        @Override
        public int length() {
            return length;
        }

        @Override
        public byte[] readRows() {
            return ((SpoolRecord.Addition) SpoolRecord.decode(files.readRecord(getLocation()))).rows();
        }

        @Override
        public boolean precedesAcknowledgement() {
            return extent.streams().stream().allMatch(stream -> id < acknowledgedIds.getOrDefault(stream, 0L));
        }

        @Override
        public void release(boolean acknowledged) {
            unwrittenEntries.remove(id);
            if (writtenEntries.remove(id) == null || closed) {
                return;
            }
            SegmentExtent acknowledgedExtent = acknowledged ? extent : SegmentExtent.NONE;
            raiseBoundaries(acknowledgedBoundaries, acknowledgedExtent);
            try {
                files.appendRecord(new SpoolRecord.Release(id, acknowledgedExtent).encode());
            } catch (UncheckedIOException exception) {
                LOG.debug("Spool entry {} may be sent again after a restart: {}", id, exception.getMessage());
            }
            if (files.hasDeletableFile(findFirstNeededFile())) {
                sync(() -> {});
            }
        }

        SpoolFiles.Location getLocation() {
            return Objects.requireNonNull(location);
        }

        void writeRecord() {
            location = files.appendRecord(
                    new SpoolRecord.Addition(id, extent, Objects.requireNonNull(unwrittenRows)).encode());
            unwrittenRows = null;
            unwrittenEntries.remove(id);
            writtenEntries.put(id, this);
        }
    }
}
