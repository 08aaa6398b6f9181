package org.australis.engine.store;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.australis.core.AustralisException;
import org.australis.core.io.BlobStorage;
import org.australis.core.io.Capacities;
import org.australis.core.storage.FileId;
import org.australis.core.storage.ImmutableFile;
import org.australis.core.storage.ImmutableFileWriter;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * The files of all lanes of one replica. Any thread may call it. Forks share files and are never closed, so the garbage collector
 * frees a file once no fork has it. Only a checkpoint gives a file a path, which keeps it beyond that.
 */
public final class StoreFiles {

    /** Shorter lookbacks have state that soon expires, at rates that need the heap. */
    private static final long MAX_HEAP_LOOKBACK = 120 * Timestamps.SECOND;

    private final BlobStorage storage;
    private final long quotaBytes;
    private final long maxHeapLookback;
    private final long maxHeapStateBytes;
    private final Map<ImmutableFile, Boolean> openFiles = new WeakHashMap<>();
    private final List<PendingMerge> requestedMerges = new ArrayList<>();
    private Map<FileId, ImmutableFile> restoredFiles = Map.of();
    private boolean isClosed;

    public StoreFiles(BlobStorage storage, Capacities capacities) {
        this(storage, capacities, MAX_HEAP_LOOKBACK);
    }

    public StoreFiles(BlobStorage storage, Capacities capacities, long maxHeapLookback) {
        this.maxHeapLookback = maxHeapLookback;
        this.storage = storage;
        quotaBytes = capacities.getFragmentQuotaBytes();
        maxHeapStateBytes = capacities.maxHeapStateBytes();
    }

    /** Returns {@code files} if an operator whose rows are needed for {@code lookback} may keep them there, and else null. */
    public static @Nullable StoreFiles selectForLookback(@Nullable StoreFiles files, long lookback) {
        return files != null && lookback > files.maxHeapLookback ? files : null;
    }

    /** Returns the result of {@code restorer}, which may restore pipelines whose checkpoints list {@code files}. Calls must not overlap. */
    public <T> T restoreWithFiles(List<ImmutableFile> files, Supplier<T> restorer) {
        files.forEach(this::registerFile);
        restoredFiles =
                files.stream().collect(Collectors.toMap(ImmutableFile::getId, file -> file, (first, _) -> first));
        try {
            return restorer.get();
        } finally {
            restoredFiles = Map.of();
        }
    }

    /** Removes the smallest merge that a store has requested. The caller must run or abandon it. */
    public synchronized @Nullable PendingMerge pollMerge() {
        if (requestedMerges.isEmpty()) {
            return null;
        }
        requestedMerges.sort(Comparator.comparingLong(PendingMerge::countInputBytes));
        return requestedMerges.removeFirst();
    }

    /** Makes {@link #close} close {@code file}. */
    public synchronized void registerFile(ImmutableFile file) {
        if (isClosed) {
            file.close();
        } else {
            openFiles.put(file, true);
        }
    }

    /** Closes all files at once, so steps and merges that still run fail. */
    public synchronized void close() {
        isClosed = true;
        openFiles.keySet().forEach(ImmutableFile::close);
        openFiles.clear();
        requestedMerges.clear();
    }

    public long getQuotaBytes() {
        return quotaBytes;
    }

    /** Returns the size from which an operator moves its state to a store. */
    long getMaxHeapStateBytes() {
        return maxHeapStateBytes;
    }

    /** Returns the size at which a store writes its entries on the heap to a file. Each checkpoint repeats those. */
    long getMaxDeltaBytes() {
        return maxHeapStateBytes / 4;
    }

    ImmutableFileWriter createWriter() {
        return new ImmutableFileWriter(storage);
    }

    synchronized void requestMerge(PendingMerge merge) {
        requestedMerges.add(merge);
    }

    ImmutableFile getRestoredFile(FileId id) {
        ImmutableFile file = restoredFiles.get(id);
        if (file == null) {
            throw AustralisException.corrupt("the checkpoint does not list file " + id.hash() + " of its state");
        }
        return file;
    }
}
