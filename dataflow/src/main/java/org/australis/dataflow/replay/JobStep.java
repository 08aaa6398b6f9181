package org.australis.dataflow.replay;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.io.HeapBudget;
import org.australis.dataflow.input.committed.CommittedReader;
import org.australis.engine.PortBatch;
import org.jspecify.annotations.Nullable;

/** The rows of one step of a job, which are decoded once for all of its tasks. Any thread may use it. */
final class JobStep {
    private final class SharedBatch {
        private @Nullable Batch batch;

        synchronized Batch getOrDecode(int sourceIndex) {
            if (batch == null) {
                batch = input.restoreColumns(
                        sourceIndex,
                        rows.rowsBySource().get(sourceIndex).decoder().get());
                decodedBytes.addAndGet(batch.estimateBytes());
            }
            return batch;
        }
    }

    private final JobInput input;
    private final CommittedReader.Step rows;
    private final List<SharedBatch> batches;
    private final AtomicLong decodedBytes = new AtomicLong();
    private final AtomicLong freeBytes;
    private final AtomicInteger nextSourceIndex = new AtomicInteger();
    private final HeapBudget.Account account;

    /** The state and the unsent output of the job's tasks may grow by {@code freeBytes} in this step, as far as the limit of {@code account} leaves that beside the other jobs. */
    JobStep(JobInput input, CommittedReader.Step rows, long freeBytes, HeapBudget.Account account) {
        this.account = account;
        this.input = input;
        this.rows = rows;
        this.freeBytes = new AtomicLong(freeBytes);
        batches = Stream.generate(SharedBatch::new)
                .limit(rows.rowsBySource().size())
                .toList();
    }

    long getEnd() {
        return rows.to();
    }

    long getDecodedBytes() {
        return decodedBytes.get();
    }

    int countRows(JobInput.ScanInput scan) {
        return scan.getSourceIndexes().stream()
                .mapToInt(index -> rows.rowsBySource().get(index).rowCount())
                .sum();
    }

    /** Decodes the sources that no other thread has begun. Tasks read them in the same order, so their threads would wait for each other. */
    void decodeRemainingSources() {
        for (int index; (index = nextSourceIndex.getAndIncrement()) < batches.size(); ) {
            batches.get(index).getOrDecode(index);
        }
    }

    List<PortBatch> decodeRows(JobInput.ScanInput scan) {
        return scan.getSourceIndexes().stream()
                .map(index -> new PortBatch(0, batches.get(index).getOrDecode(index)))
                .filter(batch -> !batch.rows().isEmpty())
                .toList();
    }

    /** Accounts for a change of a task's memory. Returns false, and changes nothing, if the job lacks {@code byteCount}. */
    boolean tryAllocateBytes(long byteCount) {
        account.addBytes(byteCount);
        boolean fits = (freeBytes.addAndGet(-byteCount) >= 0 && account.getHolderBytes() <= account.computeLimitBytes())
                || byteCount <= 0;
        if (!fits) {
            freeBytes.addAndGet(byteCount);
            account.addBytes(-byteCount);
        }
        return fits;
    }
}
