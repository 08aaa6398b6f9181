package org.australis.transport.file;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.core.storage.FileId;
import org.australis.core.storage.ImmutableFile;
import org.australis.core.storage.ImmutableFileWriter;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.australis.transport.session.TrafficClass;
import org.jspecify.annotations.Nullable;

/**
 * Copies one file. After a failure or a silence of one holder, it continues at the same position with the next, until it is cancelled
 * or every holder has answered that it has no intact copy.
 *
 * <p>Invariant: {@code writtenBytes <= receivedBytes <= requestedBytes <= writtenBytes + windowBytes}, so a slow disk slows the sender.
 */
public final class FileDownload {
    private final Endpoint endpoint;
    private final FileId id;
    private final ArrayDeque<String> holders;
    private final int rangeBytes;
    private final int windowBytes;
    private final CompletableFuture<ImmutableFile> result = new CompletableFuture<>();
    private final List<byte[]> unwrittenRanges = new ArrayList<>();
    private @Nullable Session session;
    private Scheduler.@Nullable Timer timer;

    /** Only the worker uses it while {@link #isWriting}. */
    private @Nullable ImmutableFileWriter writer;

    private boolean isWriting;
    private long writtenBytes;
    private long receivedBytes;
    private long requestedBytes;
    private long checkedBytes;
    private long timeoutNanos;

    FileDownload(Endpoint endpoint, FileId id, List<String> holders) {
        this.endpoint = endpoint;
        this.id = id;
        this.holders = new ArrayDeque<>(holders);
        windowBytes = endpoint.capacities().creditBytes();
        rangeBytes = Math.clamp(windowBytes / 4, 1, FileTransfer.MAX_RANGE_BYTES);
        timeoutNanos = endpoint.timeouts().sessionTimeoutNanos();
    }

    void start() {
        if (id.size() == 0) {
            writeRanges();
        } else {
            connectHolder();
        }
    }

    /**
     * Completes with the verified file, which is not durable yet. It fails with NOT_FOUND if no holder has an intact copy, with CORRUPT
     * if the content has another hash, and with the error of a local write.
     */
    public CompletableFuture<ImmutableFile> getResult() {
        return result;
    }

    public long getReceivedBytes() {
        return receivedBytes;
    }

    /** Fails an incomplete result with UNAVAILABLE. */
    public void cancel() {
        failDownload(new AustralisException(
                AustralisException.Code.UNAVAILABLE, "the download of file " + id.hash() + " was cancelled"));
    }

    private void connectHolder() {
        disconnectHolder();
        if (holders.isEmpty()) {
            failDownload(new AustralisException(
                    AustralisException.Code.NOT_FOUND, "no holder has an intact copy of file " + id.hash()));
            return;
        }
        session = endpoint.messenger()
                .connect(holders.element(), Service.FILE_TRANSFER, TrafficClass.BULK, new RangeReceiver());
        scheduleProgressCheck();
    }

    private void disconnectHolder() {
        if (session != null) {
            session.close();
            session = null;
        }
        if (timer != null) {
            timer.cancel();
        }
    }

    private void scheduleProgressCheck() {
        checkedBytes = receivedBytes;
        timer = endpoint.scheduler().schedule(timeoutNanos, () -> {
            boolean isOpen = session != null && session.isOpen();
            if (receivedBytes > checkedBytes || isWriting || (!isOpen && holders.size() == 1)) {
                scheduleProgressCheck();
            } else {
                // A holder that answers heartbeats may only be slow, so each expiry doubles the timeout.
                timeoutNanos = isOpen ? Timestamps.add(timeoutNanos, timeoutNanos) : timeoutNanos;
                holders.add(holders.remove());
                connectHolder();
            }
        });
    }

    private void requestRanges() {
        while (session != null
                && session.isOpen()
                && requestedBytes < id.size()
                && requestedBytes + rangeBytes <= writtenBytes + windowBytes) {
            var request = new FileTransfer.RangeRequest(
                    id, requestedBytes, (int) Math.min(rangeBytes, id.size() - requestedBytes));
            session.send(request::write);
            requestedBytes += request.length();
        }
    }

    private void writeRanges() {
        if (isWriting) {
            return;
        }
        isWriting = true;
        List<byte[]> ranges = List.copyOf(unwrittenRanges);
        unwrittenRanges.clear();
        long end = receivedBytes;
        Futures.addCallbacks(
                endpoint.scheduler().runOnWorker(true, () -> appendRanges(ranges)),
                file -> finishWrite(end, file),
                error -> {
                    isWriting = false;
                    failDownload(error);
                });
    }

    private Optional<ImmutableFile> appendRanges(List<byte[]> ranges) {
        if (writer == null) {
            writer = new ImmutableFileWriter(endpoint.storage().getBlobStorage());
        }
        for (byte[] range : ranges) {
            writer.appendBytes(range, 0, range.length);
        }
        return writer.getSize() < id.size() ? Optional.empty() : Optional.of(writer.finishFile());
    }

    private void finishWrite(long end, Optional<ImmutableFile> completeFile) {
        isWriting = false;
        writtenBytes = end;
        if (result.isDone()) {
            completeFile.ifPresent(ImmutableFile::close);
            cancel();
        } else if (completeFile.isEmpty()) {
            requestRanges();
            if (!unwrittenRanges.isEmpty()) {
                writeRanges();
            }
        } else if (completeFile.get().getId().equals(id)) {
            disconnectHolder();
            result.complete(completeFile.get());
        } else {
            completeFile.get().close();
            failDownload(AustralisException.corrupt("the copy of file " + id.hash() + " has the hash "
                    + completeFile.get().getId().hash()));
        }
    }

    private void failDownload(AustralisException error) {
        disconnectHolder();
        if (!isWriting && writer != null) {
            writer.close();
        }
        result.completeExceptionally(error);
    }

    private final class RangeReceiver implements SessionHandler {
        @Override
        public void onOpen(Session opened) {
            requestedBytes = receivedBytes;
            requestRanges();
        }

        @Override
        public void onMessage(Session source, WireReader message) {
            long position = message.readVarLong();
            byte[] bytes = message.readBytes();
            if (position != receivedBytes || bytes.length > requestedBytes - receivedBytes) {
                throw message.createError("expected at most " + (requestedBytes - receivedBytes) + " bytes at position "
                        + receivedBytes + ", but got " + bytes.length + " at " + position);
            }
            if (bytes.length == 0) {
                holders.remove();
                connectHolder();
            } else {
                receivedBytes += bytes.length;
                unwrittenRanges.add(bytes);
                writeRanges();
            }
        }
    }
}
