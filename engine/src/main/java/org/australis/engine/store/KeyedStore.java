package org.australis.engine.store;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.storage.ImmutableFile;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The history of each key, as a list of immutable {@link Run}s in the order of their times. An append adds a run on the heap. Those are
 * merged at once, and become one file when they are large. Files are merged in the background. One thread at a time may use a store.
 *
 * <p>Invariant: a read returns a function of the appends and expiries of this store and its ancestors. It does not depend on which
 * runs are merged or in files, so replicas need not have equal files.
 */
public final class KeyedStore {
    private static final int FAN_IN = 4;

    /** Smaller runs count as this large, so they are always merged. */
    private static final long MIN_RUN_BYTES = 1 << 10;

    private static final long MAX_HEAP_RUN_BYTES = 1 << 30;

    private final StoreLayout layout;
    private final EntryCodec codec;
    private final @Nullable StoreFiles files;

    /** The files precede the runs on the heap. Forks share the list, so it is replaced instead of modified. */
    private List<Run> runs = List.of();

    private List<PendingMerge> merges = List.of();
    private long minVisibleTime = Timestamps.BEGINNING;
    private long heapBytes;
    private long fileBytes;

    /** Without {@code files}, all runs stay on the heap. */
    public KeyedStore(StoreLayout layout, @Nullable StoreFiles files) {
        this(layout, new EntryCodec(layout), files);
    }

    private KeyedStore(StoreLayout layout, EntryCodec codec, @Nullable StoreFiles files) {
        this.layout = layout;
        this.codec = codec;
        this.files = files;
    }

    /** Returns an independent copy in constant time. It modifies nothing. */
    public KeyedStore fork() {
        KeyedStore copy = new KeyedStore(layout, codec, files);
        copy.runs = runs;
        copy.merges = merges;
        copy.minVisibleTime = minVisibleTime;
        copy.heapBytes = heapBytes;
        copy.fileBytes = fileBytes;
        return copy;
    }

    /** Returns whether the store has no run. Runs may have only expired entries. */
    public boolean isEmpty() {
        return runs.isEmpty();
    }

    /** Returns whether an operator that has {@code stateBytes} in a faster structure on the heap should move them here. */
    public boolean shouldTakeState(long stateBytes) {
        return files != null && stateBytes > files.getMaxHeapStateBytes();
    }

    /** Like {@link #shouldTakeState}, for an operator that is far slower with a store, and so uses one only to stay within its memory quota. */
    public boolean mustTakeState(long stateBytes) {
        return files != null && stateBytes > files.getQuotaBytes() / 8 * 7;
    }

    /** Returns the time of the last entry, or {@code Timestamps.BEGINNING} if the store is empty. */
    public long getMaxTime() {
        return runs.isEmpty() ? Timestamps.BEGINNING : runs.getLast().summary.maxTime();
    }

    /** Returns whether a read or an append may wait for the disk. */
    public boolean mayBlock() {
        return files != null && !runs.isEmpty();
    }

    /** Adds entries, none of which is earlier than a stored one. Among equal times, the later row is the later entry. It may write a file. */
    public void append(Batch entries) {
        if (entries.isEmpty()) {
            return;
        }
        Run run = encodeRun(sortByTime(entries));
        if (run.summary.minTime() < getMaxTime()) {
            throw new IllegalArgumentException("an entry at " + Timestamps.format(run.summary.minTime())
                    + " follows one at " + Timestamps.format(getMaxTime()));
        }
        List<Run> newRuns = new ArrayList<>(runs);
        newRuns.add(run);
        List<Run> heapRuns = newRuns.subList(countFiles(), newRuns.size());
        if (files != null && RunMerger.countDataBytes(heapRuns) > files.getMaxDeltaBytes()) {
            replaceRuns(heapRuns, RunMerger.mergeToFile(heapRuns, layout.maxEntriesPerKey(), files));
        } else {
            for (int first = heapRuns.size() - FAN_IN;
                    first >= 0;
                    first = Math.min(first - 1, heapRuns.size() - FAN_IN)) {
                List<Run> inputs = heapRuns.subList(first, first + FAN_IN);
                if (isMergeDue(inputs) && RunMerger.countDataBytes(inputs) <= MAX_HEAP_RUN_BYTES) {
                    replaceRuns(inputs, RunMerger.mergeOnHeap(inputs, layout.maxEntriesPerKey()));
                }
            }
        }
        setRuns(newRuns);
        updateMerges();
    }

    /** Hides the entries before {@code time} for good. Call it at each boundary, since it also frees runs and takes the results of merges. */
    public void expireBefore(long time) {
        minVisibleTime = Math.max(minVisibleTime, time);
        if (!runs.isEmpty() && runs.getFirst().summary.maxTime() < minVisibleTime) {
            setRuns(runs.stream()
                    .filter(run -> run.summary.maxTime() >= minVisibleTime)
                    .toList());
        }
        updateMerges();
    }

    /** Returns a reader of the keys that a non-empty batch has in {@code keyColumns}. Later changes of the store do not affect it. */
    public HistoryReader openReader(Batch rows, List<Integer> keyColumns) {
        return new HistoryReader(runs, codec, layout.maxEntriesPerKey(), minVisibleTime, rows, keyColumns);
    }

    /** Returns the visible entries from {@code from} on of the keys in {@code rows}, as {@link HistoryReader#takeEntries} does. */
    public Batch readHistory(Batch rows, List<Integer> keyColumns, long from) {
        if (rows.isEmpty()) {
            return Batch.EMPTY;
        }
        HistoryReader reader = openReader(rows, keyColumns);
        for (int key = 0; key < reader.getKeyCount(); key++) {
            reader.readEntries(key, from, Timestamps.END, Integer.MAX_VALUE);
        }
        return reader.takeEntries();
    }

    public long estimateHeapBytes() {
        return heapBytes;
    }

    public long getFileBytes() {
        return fileBytes;
    }

    public List<ImmutableFile> listFiles() {
        return runs.stream().map(run -> run.file).filter(Objects::nonNull).toList();
    }

    public void visitImmutableParts(ObjLongConsumer<Object> visitor) {
        runs.forEach(run -> visitor.accept(run, run.estimateHeapBytes()));
    }

    /** Writes the runs on the heap, and the ids of the files. */
    public void writeState(WireWriter writer) {
        writer.writeLong(minVisibleTime);
        writer.writeList(runs, (output, run) -> run.write(output));
    }

    /** Restores state into a new store, within {@link StoreFiles#restoreWithFiles} if it has files. */
    public void readState(WireReader reader) {
        minVisibleTime = reader.readLong();
        setRuns(reader.readList(input -> Run.read(input, files)));
    }

    private Run encodeRun(Batch entries) {
        EncodedKeys keys = new EncodedKeys(entries, layout.keys());
        int[] rows = keys.sortByHash();
        RunWriter writer =
                RunWriter.createOnHeap(rows.length, (int) Math.min(entries.estimateBytes(), MAX_HEAP_RUN_BYTES));
        WireWriter values = new WireWriter();
        WireWriter entry = new WireWriter();
        for (int first = 0, end = 0; first < rows.length; first = end) {
            while (end < rows.length && keys.hashes[rows[end]] == keys.hashes[rows[first]]) {
                end++;
            }
            for (int index = end - 1; index >= first; index--) {
                int row = rows[index];
                int keyLength = keys.offsets[row + 1] - keys.offsets[row];
                values.clear();
                codec.writeTimeAndValues(values, entries, row);
                entry.clear();
                entry.writeVarLong((long) keyLength + values.size());
                entry.writeRaw(keys.bytes, keys.offsets[row], keyLength);
                entry.writeRaw(values.array(), 0, values.size());
                writer.appendEntry(keys.hashes[row], entry.array(), 0);
            }
        }
        return writer.finishRun();
    }

    private static Batch sortByTime(Batch entries) {
        long[] times = entries.times();
        if (IntStream.range(1, entries.rowCount()).allMatch(row -> times[row - 1] <= times[row])) {
            return entries;
        }
        return entries.gather(StableSort.sortIndexes(times, entries.rowCount()), entries.rowCount());
    }

    /** Takes the results of finished merges, and requests further ones. */
    private void updateMerges() {
        if (files == null || (fileBytes == 0 && merges.isEmpty())) {
            return;
        }
        List<Run> newRuns = new ArrayList<>(runs);
        List<PendingMerge> newMerges = new ArrayList<>();
        for (PendingMerge merge : merges) {
            Run result = merge.findResult();
            int end = newRuns.indexOf(merge.inputs.getLast()) + 1;
            if (end > 0 && result != null) {
                // The first inputs may have expired.
                replaceRuns(newRuns.subList(Math.max(0, end - merge.inputs.size()), end), result);
            } else if (end > 0 && !merge.isAbandoned()) {
                newMerges.add(merge);
            }
        }
        setRuns(newRuns);
        for (int first = 0, fileCount = countFiles(); first + FAN_IN <= fileCount; first++) {
            List<Run> inputs = runs.subList(first, first + FAN_IN);
            if (isMergeDue(inputs)
                    && newMerges.stream().allMatch(merge -> Collections.disjoint(merge.inputs, inputs))) {
                newMerges.add(new PendingMerge(List.copyOf(inputs), layout.maxEntriesPerKey(), files));
                files.requestMerge(newMerges.getLast());
            }
        }
        merges = newMerges;
    }

    /** Runs of similar size are merged, so there are logarithmically many. Only whole runs are freed, so none spans over half the retention. */
    private boolean isMergeDue(List<Run> inputs) {
        Run.Summary first = inputs.getFirst().summary;
        Run.Summary last = inputs.getLast().summary;
        return first.dataBytes() <= 2 * Math.max(MIN_RUN_BYTES, last.dataBytes())
                && (layout.retention() == Timestamps.END
                        || last.maxTime() <= Timestamps.add(first.minTime(), layout.retention() / 2));
    }

    private static void replaceRuns(List<Run> sublist, Run replacement) {
        sublist.clear();
        sublist.add(replacement);
    }

    private int countFiles() {
        int fileCount = 0;
        while (fileCount < runs.size() && runs.get(fileCount).file != null) {
            fileCount++;
        }
        return fileCount;
    }

    private void setRuns(List<Run> newRuns) {
        runs = newRuns;
        heapBytes = 0;
        fileBytes = 0;
        for (Run run : runs) {
            heapBytes += run.estimateHeapBytes();
            fileBytes += run.file == null ? 0 : run.file.getId().size();
        }
    }
}
