package org.australis.ingest.log;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.australis.core.AustralisException;
import org.australis.core.io.Storage;
import org.australis.core.io.UnreadableDataException;
import org.australis.core.storage.FileFormat;
import org.australis.core.storage.FileFormats;
import org.australis.core.storage.RecordFile;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.source.LogOutline;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file of consecutive entries. Its records are a header, the entries and, once it is sealed, an index of the entries,
 * a summary with the {@link ChunkTerms}, and a fixed-size trailer with the positions of those two. The index is in memory only while it is loaded.
 */
public final class Chunk {
    private static final Logger LOG = LoggerFactory.getLogger(Chunk.class);
    private static final FileFormat FORMAT = FileFormats.INGEST_LOG;
    /** The first byte of the index record. No entry begins with it. */
    private static final int INDEX_TAG = 0xFF;

    private static final int TRAILER_BYTES = RecordFile.RECORD_OVERHEAD_BYTES + 1 + 2 * Long.BYTES;

    /** An entry, its position, and its stream set without the bits. */
    static final int INDEX_BYTES_PER_ENTRY = 128;

    private static final int MAX_SHARED_SET_COUNT = 1024;

    private final Storage storage;
    private final String path;
    private final long firstIndex;
    private final long priorRowsEnd;
    private final int version;
    private ChunkTerms terms = ChunkTerms.createEmpty(ChunkTerms.UNKNOWN_ID);
    private List<LogEntry> entries = new ArrayList<>();
    /** The distinct stream sets of the entries, while entries are being added. */
    private Map<StreamSet, StreamSet> sharedSets = new HashMap<>();

    private LongArrayList positions = new LongArrayList();
    private @Nullable RecordFile file;
    private @Nullable ChunkSummary summary;

    /** A reader on another thread may set it. */
    private volatile @Nullable AustralisException damage;

    private final AtomicInteger truncationCount = new AtomicInteger();
    private TimeIndex timeIndex = new TimeIndex();
    private long indexPosition;
    /** The value of {@link #computeRowsEnd} while the chunk is not sealed. */
    private long appendedRowsEnd;
    /** The position of the next record to verify, or 0 for the first. */
    private long scrubPosition;
    /** The size of that record, or 0 if it is unknown. */
    private int scrubRecordBytes;
    /** Of the last computation. It is kept while the chunk is sealed. */
    private long streamSetBytes;
    /** Built on the first lookup, and kept while the chunk is loaded. */
    private @Nullable StreamIndex streamIndex;
    /** The streams with rows. It is set by a lookup in the sealed chunk, and kept when the chunk is unloaded. */
    private @Nullable StreamSet sealedStreams;

    private Chunk(Storage storage, String path, int version, long firstIndex, long priorRowsEnd) {
        this.version = version;
        this.storage = storage;
        this.path = path;
        this.firstIndex = firstIndex;
        this.priorRowsEnd = priorRowsEnd;
        appendedRowsEnd = priorRowsEnd;
    }

    /**
     * Creates an empty chunk, replacing any file at {@code path}.
     *
     * @param priorRowsEnd a time after every row of the entries before {@code firstIndex}
     * @param outline of the log that the chunk belongs to, at least up to the entry before {@code firstIndex}
     */
    public static Chunk create(Storage storage, String path, long firstIndex, long priorRowsEnd, LogOutline outline) {
        return create(storage, path, firstIndex, priorRowsEnd, ChunkTerms.computeId(outline, firstIndex - 1));
    }

    static Chunk create(Storage storage, String path, long firstIndex, long priorRowsEnd, long priorTermId) {
        storage.delete(path);
        Chunk chunk = new Chunk(storage, path, FORMAT.version(), firstIndex, priorRowsEnd);
        chunk.terms = ChunkTerms.createEmpty(priorTermId);
        chunk.file = RecordFile.open(storage, path, FORMAT);
        try {
            chunk.file.append(encodeHeader(firstIndex, priorRowsEnd));
        } catch (UncheckedIOException exception) {
            chunk.unload();
            throw exception;
        }
        return chunk;
    }

    /**
     * Opens a chunk. A sealed and synced one that ends before {@code scanIndex} is left unloaded. Any other is scanned,
     * loses its torn end and is left loaded; the caller must sync it.
     *
     * @throws AustralisException CORRUPT if the header or a synced record is damaged
     */
    static Chunk open(Storage storage, String path, long scanIndex) {
        RecordFile file = RecordFile.open(storage, path, FORMAT);
        try {
            WireReader header = new WireReader(file.read(file.getFirstPosition()));
            Chunk chunk = new Chunk(storage, path, file.getVersion(), header.readVarLong(), header.readLong());
            boolean isSynced = !file.hasSyncMarker() || file.getSyncedSize() == file.size();
            if (isSynced && chunk.readSummary(file) && chunk.getEndIndex() <= scanIndex) {
                file.close();
            } else {
                chunk.scanEntries(file);
            }
            return chunk;
        } catch (AustralisException | UncheckedIOException exception) {
            file.close();
            throw exception;
        }
    }

    /** Returns the index of a sealed file, which may be damaged elsewhere, by position. It is empty unless intact. */
    static SequencedMap<Long, LogEntry> tryReadIndex(RecordFile source) {
        SequencedMap<Long, LogEntry> entriesByPosition = new LinkedHashMap<>();
        WireReader trailer = tryReadTrailer(source);
        byte[] index = trailer == null ? null : source.tryRead(trailer.readLong());
        if (index != null) {
            decodeIndex(index, entriesByPosition::put);
        }
        return entriesByPosition;
    }

    static boolean isEntry(byte[] payload) {
        return payload.length > 0 && Byte.toUnsignedInt(payload[0]) != INDEX_TAG;
    }

    static byte[] encodeHeader(long firstIndex, long priorRowsEnd) {
        WireWriter writer = new WireWriter();
        writer.writeVarLong(firstIndex);
        writer.writeLong(priorRowsEnd);
        return writer.toByteArray();
    }

    public String getPath() {
        return path;
    }

    public long getFirstIndex() {
        return firstIndex;
    }

    /** Returns the index after the last entry. */
    public long getEndIndex() {
        return firstIndex + (summary == null ? entries.size() : summary.entryCount());
    }

    long getPriorRowsEnd() {
        return priorRowsEnd;
    }

    int getVersion() {
        return version;
    }

    ChunkTerms getTerms() {
        return terms;
    }

    /** Derives the terms from the entries, given the term before the first one. */
    void deriveTerms(long priorTermId) {
        terms = ChunkTerms.createEmpty(priorTermId);
        getEntries().forEach(entry -> terms = terms.appendEntry(entry));
    }

    /** Returns a time after every row of this chunk and of all earlier entries. */
    long computeRowsEnd() {
        return Math.max(priorRowsEnd, computeSummary().getRowsEnd());
    }

    ChunkSummary computeSummary() {
        return summary == null ? ChunkSummary.compute(entries) : summary;
    }

    boolean mayHaveRowsIn(long from, long to) {
        return summary == null ? getTimeIndex().hasSegmentIn(entries, from, to) : summary.mayHaveRowsIn(from, to);
    }

    /** Returns the summary, or null if the chunk is not sealed. */
    @Nullable
    ChunkSummary getSummary() {
        return summary;
    }

    /** Returns the checksum error that a read has met, or null. */
    @Nullable
    AustralisException getDamage() {
        return damage;
    }

    /** Returns the size of the sealed chunk without its index. */
    long getSealedEntryBytes() {
        return indexPosition;
    }

    boolean isLoaded() {
        return file != null;
    }

    /** Returns whether entries should go to a new chunk: this one is large, or has an earlier format version. */
    boolean isFull(long maxBytes) {
        long headerBytes = (long) entries.size() * EntryHeader.BYTES;
        return !entries.isEmpty() && (getByteCount() - headerBytes >= maxBytes || version < FORMAT.version());
    }

    boolean isFromFirstRelease() {
        return !load().hasSyncMarker();
    }

    private long getByteCount() {
        return load().size();
    }

    /** Returns the heap size of the loaded index. It lacks the stream sets of a sealed chunk that has never been loaded. */
    long estimateIndexBytes() {
        return INDEX_BYTES_PER_ENTRY * (getEndIndex() - firstIndex) + computeStreamSetBytes();
    }

    /** Returns the heap size of the stream sets and input positions of the loaded entries. */
    long computeStreamSetBytes() {
        if (summary == null || streamSetBytes == 0) {
            streamSetBytes = entries.stream()
                    .mapToLong(entry -> entry instanceof LogEntry.Segment segment ? segment.estimateVariableBytes() : 0)
                    .sum();
        }
        return streamSetBytes;
    }

    /** Returns the entries, loading the index if needed. */
    List<LogEntry> getEntries() {
        load();
        return entries;
    }

    /** Returns false only if no entry has rows of {@code streams}. It does no I/O. */
    boolean mayHaveRowsOf(StreamSet streams) {
        return sealedStreams == null || sealedStreams.intersects(streams);
    }

    /** Returns a superset of the offsets of the segments that have rows and one of {@code streams}. */
    BitSet findOffsets(StreamSet streams) {
        load();
        if (streamIndex == null) {
            streamIndex = new StreamIndex();
        }
        streamIndex.addEntries(entries);
        if (summary != null) {
            sealedStreams = streamIndex.getStreams();
        }
        return streamIndex.findOffsets(streams);
    }

    EncodedEntry readEntry(long index) {
        RecordFile source = load();
        int offset = (int) (index - firstIndex);
        return new EncodedEntry(
                entries.get(offset), EntryHeader.removeHeader(readRecord(source, positions.getLong(offset))));
    }

    TimeIndex getTimeIndex() {
        timeIndex.addEntries(getEntries());
        return timeIndex;
    }

    /** See {@link EntryLog#createReader}. */
    EntryLog.RangeReader createReader(EntryRange range) {
        List<LogEntry> expectedEntries = List.copyOf(
                getEntries().subList((int) (range.firstIndex() - firstIndex), (int) (range.endIndex() - firstIndex)));
        int expectedTruncationCount = truncationCount.get();
        return allocator -> storage.prepareRead(path, range.position(), range.byteCount(), allocator)
                .thenApply(reader -> () -> {
                    try {
                        RecordBlock block = new RecordBlock(reader.get(), range.byteCount());
                        block.requireEntries(expectedEntries);
                        return block;
                    } catch (AustralisException | UnreadableDataException exception) {
                        if (truncationCount.get() != expectedTruncationCount) {
                            throw new AustralisException(
                                    AustralisException.Code.UNAVAILABLE, "the log no longer has " + range);
                        }
                        AustralisException error =
                                AustralisException.corrupt(path + " has a truncated or corrupt record after byte "
                                        + range.position() + ": " + exception.getMessage());
                        damage = error;
                        throw error;
                    }
                });
    }

    /** See {@link EntryLog#findRange}. */
    EntryRange findRange(long from, long to, int minBytes) {
        long entriesEnd = summary == null ? getByteCount() : indexPosition;
        load();
        int offset = (int) (from - firstIndex);
        long start = positions.getLong(offset);
        long end;
        do {
            end = ++offset < positions.size() ? positions.getLong(offset) : entriesEnd;
        } while (end - start < minBytes && firstIndex + offset < Math.min(to, getEndIndex()));
        return new EntryRange(from, firstIndex + offset, path, start, (int) (end - start));
    }

    public void append(EncodedEntry entry) {
        addEntry(load().append(encodeNextHeader(), entry.bytes(), entry.bytes().length), entry.entry());
    }

    /** A record that has the header that {@link #append} would give it is stored as it is, with its checksum. */
    void appendRecord(RecordBlock block, RecordBlock.Entry entry) {
        if (block.hasHeader(entry, encodeNextHeader())) {
            int length = entry.endOffset() - entry.recordOffset();
            addEntry(load().appendVerifiedRecord(block.getBytes(), entry.recordOffset(), length), entry.entry());
        } else {
            append(block.copyEntry(entry));
        }
    }

    private byte[] encodeNextHeader() {
        return new EntryHeader(getEndIndex(), appendedRowsEnd, terms.lastId()).encodeHeader(version);
    }

    /** Returns an equal entry. A source repeats its streams in each segment, and a set is as large as the rest of the entry. */
    private LogEntry shareStreamSet(LogEntry entry) {
        if (!(entry instanceof LogEntry.Segment segment)) {
            return entry;
        }
        StreamSet sharedSet = sharedSets.get(segment.streams());
        if (sharedSet == null && sharedSets.size() < MAX_SHARED_SET_COUNT) {
            sharedSets.put(segment.streams(), segment.streams());
        }
        return sharedSet == null ? entry : segment.withStreams(sharedSet);
    }

    private void addEntry(long position, LogEntry entry) {
        positions.add(position);
        entries.add(shareStreamSet(entry));
        terms = terms.appendEntry(entry);
        if (entry instanceof LogEntry.Segment segment) {
            appendedRowsEnd = Math.max(appendedRowsEnd, segment.rowsEnd());
        }
    }

    /** Appends the index, the summary and the trailer, or throws and appends none of them. */
    public void seal() {
        RecordFile target = load();
        sharedSets = new HashMap<>();
        ChunkSummary newSummary = ChunkSummary.compute(entries);
        WireWriter writer = new WireWriter();
        writer.writeByte(INDEX_TAG);
        for (int offset = 0; offset < entries.size(); offset++) {
            writer.writeVarLong(positions.getLong(offset));
            entries.get(offset).write(writer);
        }
        indexPosition = target.append(writer.array(), writer.size());
        try {
            writer.clear();
            newSummary.write(writer);
            terms.write(writer);
            long summaryPosition = target.append(writer.array(), writer.size());
            writer.clear();
            writer.writeByte(INDEX_TAG);
            writer.writeLong(indexPosition);
            writer.writeLong(summaryPosition);
            target.append(writer.array(), writer.size());
        } catch (UncheckedIOException exception) {
            target.discardUnsynced(indexPosition);
            throw exception;
        }
        summary = newSummary;
        streamSetBytes = 0;
    }

    /** Removes the entries from {@code index} on, and unseals the chunk. Sync it and wait before appending. */
    void truncate(long index) {
        RecordFile target = load();
        truncationCount.incrementAndGet();
        timeIndex = new TimeIndex();
        int entryCount = (int) (index - firstIndex);
        if (entryCount < entries.size()) {
            target.truncate(positions.getLong(entryCount));
        } else if (summary != null) {
            target.truncate(indexPosition);
        }
        entries.subList(entryCount, entries.size()).clear();
        positions.size(entryCount);
        streamIndex = null;
        sealedStreams = null;
        summary = null;
        appendedRowsEnd = computeRowsEnd();
        deriveTerms(terms.priorId());
        resetScrub();
    }

    public void sync(Runnable callback) {
        load().sync(callback);
    }

    /** Calls back when loading the index of the sealed chunk will not wait for the disk. */
    void prefetchIndex(Runnable callback) {
        if (isLoaded()) {
            callback.run();
        } else {
            storage.prefetch(path, indexPosition, Integer.MAX_VALUE, callback);
        }
    }

    /** Calls back when {@link #verifyNextRecords} will not wait for the disk. */
    void prefetchUnverifiedRecords(int maxBytes, Runnable callback) {
        storage.prefetchUncached(path, scrubPosition, scrubRecordBytes + maxBytes, callback);
    }

    /**
     * Verifies the next record of the sealed chunk and those within {@code maxBytes} after it, without loading the index.
     *
     * @return whether the pass has ended, at the end of the file or at an error
     */
    boolean verifyNextRecords(int maxBytes) {
        try {
            if (damage == null && !verifyRecordsBefore(scrubPosition + scrubRecordBytes + maxBytes)) {
                return false;
            }
        } catch (AustralisException exception) {
            LOG.error("The scrub has found damage: {}", exception.getMessage());
            damage = exception;
        } catch (UncheckedIOException exception) {
            LOG.error("The scrub cannot read {}: {}", path, exception.getMessage());
        }
        resetScrub();
        return true;
    }

    /** Closes the file and drops the index. A sealed chunk loads them again on demand. */
    public void unload() {
        if (file != null) {
            file.close();
            file = null;
            entries = new ArrayList<>();
            sharedSets = new HashMap<>();
            timeIndex = new TimeIndex();
            positions = new LongArrayList();
            streamIndex = null;
        }
    }

    /** Returns whether the end of the file has been reached. */
    private boolean verifyRecordsBefore(long limit) {
        RecordFile source = RecordFile.open(storage, path, FORMAT);
        try {
            scrubPosition = Math.max(scrubPosition, source.getFirstPosition());
            while (scrubPosition < source.size() && scrubPosition + RecordFile.RECORD_OVERHEAD_BYTES <= limit) {
                scrubRecordBytes = source.readRecordSize(scrubPosition);
                if (scrubPosition + scrubRecordBytes > limit) {
                    return false;
                }
                scrubPosition += RecordFile.RECORD_OVERHEAD_BYTES + source.read(scrubPosition).length;
                scrubRecordBytes = 0;
            }
            return scrubPosition >= source.size();
        } finally {
            source.close();
        }
    }

    private void resetScrub() {
        scrubPosition = 0;
        scrubRecordBytes = 0;
    }

    private RecordFile load() {
        if (file != null) {
            return file;
        }
        if (summary == null) {
            throw new IllegalStateException(path + " is closed");
        }
        try {
            RecordFile source = RecordFile.open(storage, path, FORMAT);
            file = source;
            decodeIndex(readRecord(source, indexPosition), (position, entry) -> {
                positions.add(position.longValue());
                entries.add(shareStreamSet(entry));
            });
            sharedSets = new HashMap<>();
            return source;
        } catch (AustralisException exception) {
            damage = exception;
            unload();
            throw exception;
        } catch (UncheckedIOException exception) {
            unload();
            throw exception;
        }
    }

    private byte[] readRecord(RecordFile source, long position) {
        try {
            return source.read(position);
        } catch (AustralisException exception) {
            damage = exception;
            throw exception;
        }
    }

    private static void decodeIndex(byte[] index, BiConsumer<Long, LogEntry> consumer) {
        WireReader reader = new WireReader(index);
        reader.readByte();
        while (reader.remaining() > 0) {
            consumer.accept(reader.readVarLong(), LogEntry.read(reader));
        }
    }

    /** Returns a reader of the trailer's two positions, or null if the chunk was not sealed, or its trailer is torn. */
    static @Nullable WireReader tryReadTrailer(RecordFile source) {
        byte[] trailer = source.size() < source.getFirstPosition() + TRAILER_BYTES
                ? null
                : source.tryRead(source.size() - TRAILER_BYTES);
        return trailer == null || trailer.length != TRAILER_BYTES - RecordFile.RECORD_OVERHEAD_BYTES || isEntry(trailer)
                ? null
                : new WireReader(trailer, 1, trailer.length - 1);
    }

    private boolean readSummary(RecordFile source) {
        WireReader trailer = tryReadTrailer(source);
        if (trailer == null) {
            return false;
        }
        indexPosition = trailer.readLong();
        byte[] payload = source.tryRead(trailer.readLong());
        if (payload == null) {
            return false;
        }
        WireReader reader = new WireReader(payload);
        summary = ChunkSummary.read(reader);
        terms = ChunkTerms.read(reader);
        return true;
    }

    /** A backup that reads the file during a truncation gets valid records of two different logs. */
    private void verifyHeader(EntryHeader header) {
        if (entries.isEmpty()) {
            terms = ChunkTerms.createEmpty(header.priorTermId());
        }
        if (header.index() != getEndIndex() || ChunkTerms.areDifferent(header.priorTermId(), terms.lastId())) {
            throw AustralisException.corrupt(path + " has a record of another log in place of entry " + getEndIndex());
        }
    }

    private void scanEntries(RecordFile source) {
        indexPosition = 0;
        summary = null;
        source.recover((position, payload) -> {
            if (position == source.getFirstPosition() || indexPosition > 0) {
                return;
            }
            if (Byte.toUnsignedInt(payload[0]) == INDEX_TAG) {
                indexPosition = position;
            } else {
                if (EntryHeader.isPresent(payload)) {
                    verifyHeader(EntryHeader.read(new WireReader(payload)));
                }
                entries.add(LogEntry.read(new WireReader(EntryHeader.removeHeader(payload))));
                terms = terms.appendEntry(entries.getLast());
                positions.add(position);
            }
        });
        if (indexPosition > 0 && !readSummary(source)) {
            source.discardUnsynced(indexPosition);
        }
        appendedRowsEnd = computeRowsEnd();
        file = source;
    }
}
