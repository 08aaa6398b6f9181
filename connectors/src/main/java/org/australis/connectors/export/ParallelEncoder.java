package org.australis.connectors.export;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.australis.core.batch.Batch;
import org.australis.core.io.Futures;

/** Encodes groups of consecutive rows on the common pool, and writes the results in order on the calling thread. */
public final class ParallelEncoder implements StableRecord.RowSink {
    private final long groupBytes;
    private final int maxPendingCount;
    private final GroupEncoder encoder;
    private final Deque<CompletableFuture<EncodedGroup>> pendingGroups = new ArrayDeque<>();
    private final List<Batch> heldBatches = new ArrayList<>();
    private long heldBytes;

    /** Several threads may call it at once. */
    public interface GroupEncoder {
        EncodedGroup encodeGroup(List<Batch> batches) throws IOException;
    }

    /** The bytes of a group, which are not written yet. */
    public interface EncodedGroup {
        void writeGroup() throws IOException;
    }

    /** A group ends once it has {@code groupBytes} by {@link Batch#estimateBytes}. The pending groups take at most an eighth of the heap. */
    public ParallelEncoder(long groupBytes, GroupEncoder encoder) {
        this.groupBytes = groupBytes;
        this.encoder = encoder;
        Runtime runtime = Runtime.getRuntime();
        maxPendingCount = Math.clamp(runtime.maxMemory() / 8 / groupBytes, 1, runtime.availableProcessors() + 1);
    }

    @Override
    public void writeRows(Batch rows) throws IOException {
        if (!rows.isEmpty()) {
            heldBatches.add(rows);
            heldBytes += rows.estimateBytes();
        }
        if (heldBytes >= groupBytes) {
            submitGroup();
        }
        while (!pendingGroups.isEmpty()
                && (pendingGroups.size() > maxPendingCount
                        || pendingGroups.getFirst().isDone())) {
            writeNextGroup();
        }
    }

    /** Writes all rows that it has got. */
    public void flushRows() throws IOException {
        if (!heldBatches.isEmpty()) {
            submitGroup();
        }
        while (!pendingGroups.isEmpty()) {
            writeNextGroup();
        }
    }

    private void submitGroup() {
        List<Batch> batches = List.copyOf(heldBatches);
        heldBatches.clear();
        heldBytes = 0;
        pendingGroups.add(CompletableFuture.supplyAsync(() -> {
            try {
                return encoder.encodeGroup(batches);
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }));
    }

    private void writeNextGroup() throws IOException {
        try {
            pendingGroups.removeFirst().join().writeGroup();
        } catch (CompletionException exception) {
            throw Futures.unwrapError(exception);
        }
    }
}
