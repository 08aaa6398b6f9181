package org.australis.engine.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A merge of files that runs in the background. Each fork that has inherited it replaces the inputs by the result between two of its reads. */
public final class PendingMerge {
    final List<Run> inputs;
    private final int maxEntriesPerKey;
    private final StoreFiles files;
    private volatile @Nullable Run result;
    private volatile boolean isAbandoned;

    PendingMerge(List<Run> inputs, int maxEntriesPerKey, StoreFiles files) {
        this.inputs = inputs;
        this.maxEntriesPerKey = maxEntriesPerKey;
        this.files = files;
    }

    /** Blocks for as long as it takes to read and write the inputs. It throws CORRUPT or {@code UncheckedIOException}. */
    public void mergeFiles() {
        result = RunMerger.mergeToFile(inputs, maxEntriesPerKey, files);
    }

    /** Lets the stores request another merge, after this one has failed. */
    public void abandon() {
        isAbandoned = true;
    }

    public long countInputBytes() {
        return RunMerger.countDataBytes(inputs);
    }

    @Nullable
    Run findResult() {
        return result;
    }

    boolean isAbandoned() {
        return isAbandoned;
    }
}
