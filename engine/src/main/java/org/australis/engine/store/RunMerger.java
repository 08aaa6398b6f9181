package org.australis.engine.store;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.australis.core.storage.ImmutableFileWriter;
import org.australis.core.wire.WireWriter;

/** Merges runs that are adjacent in time. The result is a function of the runs alone, so it can replace them in every fork. */
final class RunMerger {
    private static final int READ_AHEAD_PAGE_COUNT = 32;

    private static final class Cursor {
        final BlockReader reader;
        int nextBlock;
        int offset;
        int keyStart;
        int keyEnd;
        long hash;

        Cursor(Run run) {
            reader = new BlockReader(run, READ_AHEAD_PAGE_COUNT);
            tryMoveTo(0);
        }

        /** Returns false at the end of the run. */
        boolean tryMoveTo(int nextOffset) {
            offset = nextOffset;
            if (!reader.hasEntryAt(offset)) {
                if (nextBlock == reader.run.summary.blockCount()) {
                    return false;
                }
                reader.loadBlock(nextBlock++);
                offset = reader.start;
            }
            keyStart = EntryCodec.skipLength(reader.bytes, offset);
            keyEnd = EntryCodec.findEnd(reader.bytes, keyStart);
            hash = EntryCodec.hashKey(reader.bytes, keyStart, keyEnd);
            return true;
        }
    }

    private final int maxEntriesPerKey;
    private final RunWriter writer;

    /** The first key with {@link #lastHash}, and its entries so far. Other keys with that hash keep all entries, which readers limit. */
    private final WireWriter countedKey = new WireWriter();

    private long lastHash;
    private int entryCount;

    private RunMerger(int maxEntriesPerKey, RunWriter writer) {
        this.maxEntriesPerKey = maxEntriesPerKey;
        this.writer = writer;
    }

    /** {@code runs} are in the order of their times. */
    static Run mergeOnHeap(List<Run> runs, int maxEntriesPerKey) {
        RunWriter writer = RunWriter.createOnHeap(countHashes(runs), Math.toIntExact(countDataBytes(runs)));
        return new RunMerger(maxEntriesPerKey, writer).mergeRuns(runs);
    }

    static Run mergeToFile(List<Run> runs, int maxEntriesPerKey, StoreFiles files) {
        try (ImmutableFileWriter file = files.createWriter()) {
            Run run = new RunMerger(maxEntriesPerKey, RunWriter.createInFile(countHashes(runs), file)).mergeRuns(runs);
            files.registerFile(Objects.requireNonNull(run.file));
            return run;
        }
    }

    static long countDataBytes(List<Run> runs) {
        long byteCount = 0;
        for (Run run : runs) {
            byteCount += run.summary.dataBytes();
        }
        return byteCount;
    }

    private static long countHashes(List<Run> runs) {
        return runs.stream().mapToLong(run -> run.summary.hashCount()).sum();
    }

    private Run mergeRuns(List<Run> runs) {
        Cursor[] cursors = runs.reversed().stream().map(Cursor::new).toArray(Cursor[]::new);
        for (int cursorCount = cursors.length; cursorCount > 0; ) {
            // Among equal hashes, the first cursor has the latest entries.
            int first = 0;
            long minHash = cursors[0].hash;
            for (int index = 1; index < cursorCount; index++) {
                long hash = cursors[index].hash;
                first = hash < minHash ? index : first;
                minHash = Math.min(hash, minHash);
            }
            Cursor cursor = cursors[first];
            if (maxEntriesPerKey == StoreLayout.ALL_ENTRIES || countEntry(cursor)) {
                writer.appendEntry(minHash, cursor.reader.bytes, cursor.offset);
            }
            if (!cursor.tryMoveTo(EntryCodec.findEnd(cursor.reader.bytes, cursor.offset))) {
                System.arraycopy(cursors, first + 1, cursors, first, --cursorCount - first);
            }
        }
        return writer.finishRun();
    }

    /** Returns false if later entries of its key hide the entry. */
    private boolean countEntry(Cursor cursor) {
        byte[] bytes = cursor.reader.bytes;
        if (entryCount == 0 || cursor.hash != lastHash) {
            lastHash = cursor.hash;
            entryCount = 0;
            countedKey.clear();
            countedKey.writeRaw(bytes, cursor.keyStart, cursor.keyEnd - cursor.keyStart);
        } else if (!Arrays.equals(countedKey.array(), 0, countedKey.size(), bytes, cursor.keyStart, cursor.keyEnd)) {
            return true;
        } else if (entryCount == maxEntriesPerKey) {
            return false;
        }
        entryCount++;
        return true;
    }
}
