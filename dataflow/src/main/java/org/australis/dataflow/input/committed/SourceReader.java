package org.australis.dataflow.input.committed;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.ChunkedBytes;
import org.australis.core.wire.SpillMemory;
import org.australis.core.wire.WireReader;
import org.australis.dataflow.exchange.TransferTimeout;
import org.australis.dataflow.input.wire.EncodedRows;
import org.australis.dataflow.input.wire.InputMessage;
import org.australis.dataflow.input.wire.InputRequest;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.australis.transport.session.TrafficClass;
import org.jspecify.annotations.Nullable;

/** Receives the rows of one source under credit. When a member fails or refuses, the next one continues where it has stopped. */
final class SourceReader implements SessionHandler {
    /**
     * One message's rows. They wait outside the heap, since collections would copy and then promote a whole window. Several steps can have a
     * part of them, and decode them once.
     */
    private final class Block {
        final long to;
        /** Has no payload. */
        final EncodedRows rows;

        final long byteCount;
        private SpillMemory.@Nullable Location location;
        private ChunkedBytes payload;
        private @Nullable Batch batch;

        Block(long to, EncodedRows receivedRows) {
            this.to = to;
            rows = receivedRows.withPayload(ChunkedBytes.EMPTY);
            byteCount = receivedRows.estimateBufferedBytes();
            location = input.trySpillPayload(receivedRows.payload());
            payload = location == null ? receivedRows.payload() : ChunkedBytes.EMPTY;
        }

        /** The event loop must call it before any thread calls {@link #decodeRows}. */
        void loadPayload() {
            if (location != null) {
                payload = location.readPayload();
                releaseLocation();
            }
        }

        void releaseLocation() {
            if (location != null) {
                input.releasePayload(location);
                location = null;
            }
        }

        synchronized Batch decodeRows(long from, long end) {
            if (batch == null) {
                batch = rows.withPayload(payload).decodeBatch();
                payload = ChunkedBytes.EMPTY;
            }
            return from <= rows.firstRowTime() && rows.rowsEnd() <= end ? batch : batch.slice(from, end);
        }
    }

    private final Endpoint endpoint;
    private final CommittedInput input;
    private final CommittedInput.Source source;
    private final long windowBytes;
    private final Runnable rowListener;
    private final TransferTimeout timeout;
    private final ArrayDeque<Block> blocks = new ArrayDeque<>();

    /** The members that have not been asked since the last rows arrived, or since the current round of attempts began. */
    private final ArrayDeque<String> remainingMembers = new ArrayDeque<>();

    private final Set<String> trimmedMembers = new HashSet<>();
    private @Nullable Session session;
    private @Nullable AustralisException failure;
    private long takenEnd;
    private long receivedEnd;
    private long bufferedBytes;
    private long uncreditedBytes;

    /** When the first attempt failed since the last rows arrived, or {@code Long.MAX_VALUE}. */
    private long firstFailureNanos = Long.MAX_VALUE;

    SourceReader(
            Endpoint endpoint,
            CommittedInput input,
            CommittedInput.Source source,
            long windowBytes,
            Runnable rowListener) {
        this.endpoint = endpoint;
        this.input = input;
        this.source = source;
        this.windowBytes = windowBytes;
        this.rowListener = rowListener;
        timeout = new TransferTimeout(endpoint);
        takenEnd = source.span().from();
        // A member need not hold the time before the first stream.
        receivedEnd = Math.max(
                takenEnd,
                source.streams().stream().mapToLong(TableEntry.Stream::start).reduce(Timestamps.END, Math::min));
    }

    @Nullable
    AustralisException getFailure() {
        return failure;
    }

    long getBufferedBytes() {
        return bufferedBytes;
    }

    /** Returns whether the next step must wait for this source. */
    boolean lacksRows() {
        return takenEnd >= receivedEnd && !isComplete();
    }

    /** Returns the end of the longest received prefix that has at most {@code maxRowCount} rows, or one block. */
    long findStepEnd(int maxRowCount) {
        long rowCount = 0;
        long end = receivedEnd;
        for (Block block : blocks) {
            if (rowCount > 0 && rowCount + block.rows.rowCount() > maxRowCount) {
                return end;
            }
            rowCount += block.rows.rowCount();
            end = block.to;
        }
        return isComplete() ? Timestamps.END : end;
    }

    /** Removes the rows before {@code to}, and gives the member credit for them. */
    CommittedReader.SourceRows takeRows(long to) {
        long from = takenEnd;
        takenEnd = Math.max(from, to);
        List<Block> parts = blocks.stream()
                .filter(block -> block.rows.firstRowTime() < to && block.rows.rowsEnd() > from)
                .toList();
        parts.forEach(Block::loadPayload);
        while (!blocks.isEmpty() && blocks.getFirst().to <= to) {
            Block block = blocks.removeFirst();
            block.releaseLocation();
            bufferedBytes -= block.byteCount;
            uncreditedBytes += block.byteCount;
        }
        if (session != null && uncreditedBytes >= windowBytes / 8) {
            session.send(new InputRequest.Credit(uncreditedBytes)::write);
            uncreditedBytes = 0;
        }
        return new CommittedReader.SourceRows(
                parts.stream()
                        .mapToInt(block -> block.rows.estimateRowCount(from, to))
                        .sum(),
                () -> Batch.concatenate(
                        parts.stream().map(block -> block.decodeRows(from, to)).toList()));
    }

    /** Abandons a silent member, or begins a round of attempts. It does not call the listener. */
    void checkTimeouts() {
        if (session == null && failure == null && !isComplete()) {
            remainingMembers.addAll(input.listMembers(source.partition()));
            askNextMember();
        } else if (session != null && session.isOpen() && bufferedBytes + uncreditedBytes >= windowBytes) {
            timeout.recordActivity();
        } else if (session != null && timeout.tryExpire()) {
            onClose(session);
        }
    }

    /** Discards the rows that no step has returned. */
    void close() {
        closeSession();
        blocks.forEach(Block::releaseLocation);
        blocks.clear();
        bufferedBytes = 0;
        receivedEnd = takenEnd;
    }

    private void closeSession() {
        if (session != null) {
            session.close();
            session = null;
        }
    }

    @Override
    public boolean borrowsMessages() {
        return true;
    }

    @Override
    public void onOpen(Session opened) {
        uncreditedBytes = 0;
        opened.send(new InputRequest.Read(
                source.partition(),
                source.selection(),
                source.streams(),
                new Span(receivedEnd, source.span().to()),
                windowBytes - bufferedBytes)::write);
    }

    @Override
    public void onMessage(Session sender, WireReader message) {
        timeout.recordActivity();
        switch (InputMessage.read(message)) {
            case null -> {}
            case InputMessage.FetchedRows rows -> {
                if (rows.span().from() != receivedEnd || !rows.isCommitted()) {
                    throw message.createError(
                            "got " + rows.span() + "; expected committed rows from " + Timestamps.format(receivedEnd));
                }
                addBlock(new Block(rows.span().to(), rows.rows()));
            }
            case InputMessage.FetchFailure refusal -> {
                closeSession();
                failure = new AustralisException(AustralisException.Code.LIMIT_EXCEEDED, refusal.reason());
            }
            case InputMessage refusal -> {
                if (refusal instanceof InputMessage.Trimmed trimmed && trimmed.isFinal()) {
                    trimmedMembers.add(sender.getPeerName());
                }
                replaceMember(sender.getPeerName());
            }
        }
        rowListener.run();
    }

    @Override
    public void onClose(Session closed) {
        input.recordFailure(closed.getPeerName());
        replaceMember(closed.getPeerName());
    }

    private boolean isComplete() {
        return receivedEnd >= source.span().to();
    }

    private void addBlock(Block block) {
        blocks.add(block);
        bufferedBytes += block.byteCount;
        receivedEnd = block.to;
        firstFailureNanos = Long.MAX_VALUE;
        trimmedMembers.clear();
        if (isComplete()) {
            closeSession();
        }
    }

    private void replaceMember(String failedMember) {
        closeSession();
        if (firstFailureNanos == Long.MAX_VALUE) {
            firstFailureNanos = endpoint.monotonicNanos();
            remainingMembers.clear();
            remainingMembers.addAll(input.listMembers(source.partition()));
            remainingMembers.remove(failedMember);
        }
        askNextMember();
    }

    private void askNextMember() {
        if (!remainingMembers.isEmpty()) {
            timeout.recordActivity();
            session = endpoint.messenger().connect(remainingMembers.remove(), Service.INPUT, TrafficClass.BULK, this);
            return;
        }
        firstFailureNanos = Math.min(firstFailureNanos, endpoint.monotonicNanos());
        String rows = "the rows of table " + source.partition().table() + " in region "
                + source.partition().region() + " at " + Timestamps.format(receivedEnd);
        if (!trimmedMembers.isEmpty() && trimmedMembers.containsAll(input.listMembers(source.partition()))) {
            failure = new AustralisException(
                    AustralisException.Code.NOT_FOUND, rows + " have been trimmed, or are damaged on every member");
        } else if (endpoint.monotonicNanos() - firstFailureNanos
                >= endpoint.timeouts().sessionTimeoutNanos()) {
            failure = new AustralisException(
                    AustralisException.Code.UNAVAILABLE, "no reachable node has committed " + rows);
        }
    }
}
