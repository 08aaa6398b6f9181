package org.australis.dataflow;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.io.Storage;
import org.australis.core.storage.FileFormats;
import org.australis.core.storage.RecordFile;
import org.australis.core.wire.ChunkedBytes;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.dataflow.deployment.FragmentId;
import org.jspecify.annotations.Nullable;

/** Holds a peer's encoded checkpoint until it is loaded. A large one waits in a file, since the output that follows it can take long. */
final class DownloadBuffer {
    private final Storage storage;
    private final String path;
    private final StateCopyQueue.Reservation reservation;
    private final int totalByteCount;
    private final int maxHeaderBytes;
    /** All received bytes, or with a {@link #file} only the parts that have the header. */
    private final WireWriter heapBytes = WireWriter.createChunked(0);

    private @Nullable RecordFile file;
    private long receivedByteCount;

    DownloadBuffer(Storage storage, StateCopyQueue copies, FragmentId id, int totalByteCount, int outputCount) {
        this.storage = storage;
        this.totalByteCount = totalByteCount;
        path = formatPath(id);
        maxHeaderBytes = Checkpoint.computeMaxHeaderBytes(outputCount);
        reservation = copies.createReservation(StateCopyQueue.Purpose.DOWNLOAD);
        if (!reservation.tryAcquireMinimum(totalByteCount)) {
            deleteFile(storage, id);
            file = RecordFile.open(storage, path, FileFormats.TEMPORARY_SPOOL);
        }
    }

    /** Deletes what an earlier process or a failed deletion has left. */
    static void deleteFile(Storage storage, FragmentId id) {
        if (storage.exists(formatPath(id))) {
            storage.delete(formatPath(id));
        }
    }

    void appendPart(byte[] part) {
        if (file != null) {
            file.append(part);
        }
        if (file == null || heapBytes.size() < maxHeaderBytes) {
            heapBytes.writeRaw(part, 0, part.length);
        }
        receivedByteCount += part.length;
    }

    boolean isComplete() {
        return receivedByteCount >= totalByteCount;
    }

    /** Returns the checkpoint without its state. Requires {@link #isComplete}. */
    Checkpoint readHeader() {
        return Checkpoint.readHeader(new WireReader(heapBytes.toChunks()));
    }

    /** Runs {@code listener}, possibly at once, when the node has the memory for {@link #readCheckpoint}. */
    void awaitMemory(Runnable listener) {
        if (file == null) {
            listener.run();
        } else {
            reservation.acquireMemory(() -> totalByteCount, listener);
        }
    }

    /** Throws CORRUPT if the file is damaged. */
    Checkpoint readCheckpoint() {
        return Checkpoint.read(new WireReader(file == null ? heapBytes.toChunks() : readParts(file)));
    }

    void close() {
        reservation.releaseMemory();
        heapBytes.clear();
        RecordFile openFile = file;
        file = null;
        if (openFile != null) {
            openFile.close();
            storage.delete(path);
        }
    }

    private static ChunkedBytes readParts(RecordFile source) {
        List<ChunkedBytes> parts = new ArrayList<>();
        long position = source.getFirstPosition();
        while (position < source.size()) {
            parts.add(source.readChunks(position));
            position += RecordFile.RECORD_OVERHEAD_BYTES + parts.getLast().getSize();
        }
        return ChunkedBytes.concatenateParts(parts);
    }

    private static String formatPath(FragmentId id) {
        return id.toDirectory() + "/download.tmp";
    }
}
