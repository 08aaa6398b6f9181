package org.australis.ingest.store;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.australis.core.AustralisException;
import org.australis.core.io.Storage;
import org.australis.core.storage.FileFormats;
import org.australis.core.storage.SnapshotFile;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.ingest.log.EntryLog;
import org.australis.ingest.log.LogEntry;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The row counts and digests of the most recently trimmed segments, so that a resend can still be compared. They are a
 * cache: not replicated, and dropped when damaged. Each file has every segment with rows in its range of indexes, so a
 * chain of files that ends at the log's contiguous start is complete. See journal/trimmed-resend.md.
 */
final class TrimmedDigests {
    private static final Logger LOG = LoggerFactory.getLogger(TrimmedDigests.class);
    /** More than the unacknowledged segments of one source. They take about 15 MiB. */
    private static final int MAX_ENTRY_COUNT = 1 << 18;

    private static final int MAX_FILE_COUNT = 1024;
    private static final int MAX_FILE_ENTRY_COUNT = 1 << 16;
    private static final Pattern NAME = Pattern.compile("(\\d+)_(\\d+)_(-?\\d+)_(-?\\d+)");

    /** The entries in {@code [firstIndex, endIndex)}. All earlier rows are before {@code priorRowsEnd}. */
    private record Range(long firstIndex, long endIndex, long priorRowsEnd, long firstRowTime) {}

    private final Storage storage;
    private final String directory;
    private final EntryLog log;
    private final NavigableMap<Long, Range> rangesByEnd = new TreeMap<>();
    private @Nullable SnapshotFile pendingFile;
    private @Nullable Range cachedRange;
    private List<LogEntry.Segment> cachedSegments = List.of();

    TrimmedDigests(Storage storage, String directory, EntryLog log) {
        this.storage = storage;
        this.directory = directory;
        this.log = log;
        for (String name : storage.list(directory)) {
            Matcher matcher = NAME.matcher(name);
            if (matcher.matches()) {
                addRange(new Range(
                        Long.parseLong(matcher.group(1)),
                        Long.parseLong(matcher.group(2)),
                        Long.parseLong(matcher.group(3)),
                        Long.parseLong(matcher.group(4))));
            } else {
                storage.delete(directory + "/" + name);
            }
        }
    }

    /** Returns the last index whose digest the next call of {@link #storeDigests} can store. A full disk must not delay trimming. */
    long getStorableIndex() {
        return log.getContiguousStart()
                - 1
                + (pendingFile == null || DiskSpace.measure(storage) == DiskSpace.FULL ? MAX_FILE_ENTRY_COUNT : 0);
    }

    /** Stores the digests of the entries before {@code endIndex}, which are about to be trimmed. */
    void storeDigests(long endIndex) {
        long firstIndex = log.getContiguousStart();
        if (firstIndex >= endIndex || pendingFile != null) {
            return;
        }
        try {
            writeFile(firstIndex, endIndex);
        } catch (UncheckedIOException | AustralisException exception) {
            // Neither a full disk nor a damaged chunk may prevent trimming.
            LOG.debug("Cannot store digests in {}: {}", directory, exception.getMessage());
        }
    }

    /**
     * Visits each trimmed segment that may have rows in {@code [from, to)}, while the visitor returns true.
     *
     * @return whether all were known and visited
     */
    boolean visitSegments(long from, long to, Predicate<LogEntry.Segment> visitor) {
        long endIndex = log.getContiguousStart();
        for (long rowsEnd = log.getRetainedFrom(); rowsEnd > from; ) {
            Range range = rangesByEnd.get(endIndex);
            if (range == null) {
                return false;
            }
            if (range.firstRowTime() < to
                    && !(loadSegments(range)
                            && cachedSegments.stream()
                                    .filter(segment -> segment.mayHaveRowsIn(from, to))
                                    .allMatch(visitor))) {
                return false;
            }
            endIndex = range.firstIndex();
            rowsEnd = range.priorRowsEnd();
        }
        return true;
    }

    void close() {
        if (pendingFile != null) {
            pendingFile.close();
        }
    }

    private void writeFile(long firstIndex, long endIndex) {
        List<LogEntry.Segment> segments = new ArrayList<>();
        long firstRowTime = Timestamps.END;
        for (long index = firstIndex; index < endIndex; index++) {
            if (log.getEntry(index) instanceof LogEntry.Segment segment && segment.rowCount() > 0) {
                segments.add(segment.withAttributes(segment.schemaVersion(), null));
                firstRowTime = Math.min(firstRowTime, segment.firstRowTime());
            }
        }
        Range range = new Range(firstIndex, endIndex, log.computePriorRowsEnd(firstIndex), firstRowTime);
        WireWriter writer = new WireWriter();
        writer.writeList(segments, (target, segment) -> segment.write(target));
        addRange(range);
        cachedRange = range;
        cachedSegments = segments;
        SnapshotFile file = openFile(range);
        file.write(writer.toByteArray(), () -> pendingFile = null);
        pendingFile = file;
    }

    private void addRange(Range range) {
        Range replaced = rangesByEnd.put(range.endIndex(), range);
        if (replaced != null) {
            storage.delete(getPath(replaced));
        }
        while (rangesByEnd.size() > MAX_FILE_COUNT
                || rangesByEnd.firstKey() < rangesByEnd.lastKey() - MAX_ENTRY_COUNT) {
            storage.delete(getPath(rangesByEnd.pollFirstEntry().getValue()));
        }
    }

    private boolean loadSegments(Range range) {
        if (!range.equals(cachedRange)) {
            byte[] bytes = PartitionStore.readSnapshot(openFile(range), _ -> storage.delete(getPath(range)));
            if (bytes == null) {
                return false;
            }
            cachedSegments = new WireReader(bytes).readList(reader -> (LogEntry.Segment) LogEntry.read(reader));
            cachedRange = range;
        }
        return true;
    }

    private SnapshotFile openFile(Range range) {
        return new SnapshotFile(storage, getPath(range), FileFormats.INGEST_DIGESTS);
    }

    private String getPath(Range range) {
        return String.format(
                Locale.ROOT,
                "%s/%d_%d_%d_%d",
                directory,
                range.firstIndex(),
                range.endIndex(),
                range.priorRowsEnd(),
                range.firstRowTime());
    }
}
