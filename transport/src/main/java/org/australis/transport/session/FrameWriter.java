package org.australis.transport.session;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import org.australis.core.AustralisException;
import org.australis.core.io.Transport;
import org.australis.core.wire.ChunkedBytes;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Packs the outgoing records of one link into numbered frames, keeps each until it is acknowledged, and accounts for credit
 * in both directions. Every path gets the unacknowledged frames in order and without a gap, so the peer needs only to
 * discard duplicates.
 */
final class FrameWriter {
    /** The type, the send time, the echo, whether the sender is behind in reading, the acknowledgement and the sequence number. */
    static final int HEADER_BYTES = 2 + 2 * Long.BYTES + 2 * Integer.BYTES;

    private static final int ACKNOWLEDGEMENTS_PER_CREDIT = 16;

    /** A part that would make {@link #body} larger ends the frame, and goes to the connection without passing through it. */
    private static final int MAX_BUFFERED_BYTES = 8 << 10;

    private static final byte[] EMPTY_HEADER = new byte[HEADER_BYTES];
    private static final SentFrame HEARTBEAT = new SentFrame(EMPTY_HEADER::clone, 0);

    private record SentFrame(Transport.RetainedFrame bytes, int bodyBytes) {}

    private final SessionMessenger messenger;
    private final PeerClock peerClock;
    private final boolean crossesRegions;
    private final Supplier<Path> activePath;
    private @Nullable LinkStripes stripes;
    private final ArrayDeque<SentFrame> unacknowledgedFrames = new ArrayDeque<>();
    private final WireWriter body = new WireWriter();
    private int maxBodyBytes;
    private long acknowledgedCount;
    private long receivedCount;
    private long bytesInFlight;
    private int bytesToAcknowledge;
    private boolean isFrameRequired = true;
    private long lastSendTime;
    private long lastGapEndTime = Long.MIN_VALUE;
    private boolean wasLastFrameEmpty = true;
    private long lastHeaderTime = Long.MIN_VALUE;

    FrameWriter(
            SessionMessenger messenger,
            PeerClock peerClock,
            TrafficClass trafficClass,
            boolean crossesRegions,
            Supplier<Path> activePath) {
        this.crossesRegions = crossesRegions;
        this.messenger = messenger;
        this.peerClock = peerClock;
        this.activePath = activePath;
        maxBodyBytes = trafficClass.getMaxBodyBytes();
    }

    /** {@code isDialerRemoved} tells a node that it has been removed, which it can no longer learn from the catalog. */
    static byte[] encodeRefusal(AustralisException cause, boolean isDialerRemoved) {
        WireWriter refusal = new WireWriter();
        refusal.writeEnum(FrameType.REFUSAL);
        refusal.writeEnum(cause.code());
        refusal.writeString(String.valueOf(cause.getMessage()));
        refusal.writeBoolean(isDialerRemoved);
        return refusal.toByteArray();
    }

    /** Sends large frames on the connections of {@code newStripes}, each of which adds a credit. */
    void setStripes(LinkStripes newStripes) {
        stripes = newStripes;
    }

    /** Each frame has a fixed cost at both ends. One of this size still crosses a slow link within the failure timeout. */
    void enlargeFrames() {
        maxBodyBytes = Math.max(maxBodyBytes, 64 << 10);
    }

    void writeOpen(long sessionId, Service service) {
        beginRecord(RecordType.OPEN, sessionId, 1);
        body.writeEnum(service);
    }

    void writeClose(long sessionId) {
        beginRecord(RecordType.CLOSE, sessionId, 0);
    }

    /** Copies {@code message}, so the caller may reuse its arrays. */
    void writeMessage(long sessionId, WireWriter message) {
        if (message.isContiguous() && body.size() + message.size() <= MAX_BUFFERED_BYTES) {
            beginRecord(RecordType.MESSAGE, sessionId, message.size());
            body.writeVarLong(message.size());
            body.writeRaw(message.array(), 0, message.size());
            return;
        }
        WireReader reader = new WireReader(message.toChunks());
        do {
            writeNextPart(sessionId, reader);
        } while (reader.remaining() > 0);
    }

    /** Writes one record with as much of {@code message} as a frame holds. */
    void writeNextPart(long sessionId, WireReader message) {
        int partLength = Math.min(message.remaining(), maxBodyBytes);
        boolean isLast = partLength == message.remaining();
        beginRecord(isLast ? RecordType.MESSAGE : RecordType.CHUNK, sessionId, partLength);
        if (!isLast) {
            body.writeVarLong(message.remaining());
        }
        body.writeVarLong(partLength);
        ChunkedBytes part = message.readSharedBytes(partLength);
        if (body.size() + partLength > MAX_BUFFERED_BYTES) {
            sendFrame(part);
        } else {
            part.forEachChunk(body::writeRaw);
        }
    }

    /** Sends the queued records on the active path. With none, the frame is a heartbeat. */
    void sendFrame() {
        sendFrame(ChunkedBytes.EMPTY);
    }

    /** {@code tail} is the payload of the last queued record. */
    private void sendFrame(ChunkedBytes tail) {
        Path path = activePath.get();
        resendFrames(path);
        byte[] header = createHeader(FrameType.DATA, path.nextSequence++);
        int bodyBytes = body.size() + tail.getSize();
        if (bodyBytes == 0) {
            transmitFrame(path, header);
            unacknowledgedFrames.add(HEARTBEAT);
        } else {
            ChunkedBytes frame =
                    ChunkedBytes.concatenateParts(List.of(ChunkedBytes.wrapArray(header), body.toChunks(), tail));
            messenger.addWanSentBytes(crossesRegions && !path.isClosed ? frame.getSize() : 0);
            Transport.Connection connection =
                    stripes != null && tail.getSize() > 0 ? stripes.selectConnection() : path.connection;
            unacknowledgedFrames.add(new SentFrame(
                    path.isClosed ? frame.toByteArray()::clone : connection.sendAndRetain(frame), bodyBytes));
        }
        bytesInFlight += bodyBytes;
        bytesToAcknowledge = 0;
        isFrameRequired = false;
        body.clear();
        if (isSuspiciousGap(lastHeaderTime - lastSendTime)) {
            lastGapEndTime = lastHeaderTime;
        }
        lastSendTime = lastHeaderTime;
        wasLastFrameEmpty = bodyBytes == 0;
    }

    /** Makes the next {@link #flush} send a frame, unless another one leaves first. */
    void requireFrame() {
        isFrameRequired = true;
    }

    /** Sends the queued records, if there are any or a frame is required. */
    void flush() {
        if (body.size() > 0 || isFrameRequired) {
            sendFrame();
        }
    }

    /** Frees the unacknowledged frames of a link that has closed. */
    void releaseFrames() {
        recordAcknowledgement((int) acknowledgedCount + unacknowledgedFrames.size());
    }

    /** Makes the next frame on {@code path} follow a copy of all unacknowledged ones. */
    void repeatFrames(Path path) {
        path.nextSequence = Math.min(path.nextSequence, acknowledgedCount);
        requireFrame();
    }

    /** Sends the unacknowledged frames that {@code path} has not carried. */
    void resendFrames(Path path) {
        if (path.nextSequence == acknowledgedCount + unacknowledgedFrames.size()) {
            return;
        }
        long sequence = acknowledgedCount;
        for (SentFrame frame : unacknowledgedFrames) {
            if (sequence >= path.nextSequence) {
                byte[] copy = frame.bytes().copyBytes();
                System.arraycopy(createHeader(FrameType.DATA, sequence), 0, copy, 0, HEADER_BYTES);
                transmitFrame(path, copy);
            }
            sequence++;
        }
        path.nextSequence = sequence;
    }

    /** Sends a probe or its answer, which is only a header. */
    void sendHeader(Path path, FrameType type) {
        transmitFrame(path, createHeader(type, 0));
    }

    void sendNodeNames(Path path, FrameType type, Collection<String> nodeNames) {
        WireWriter frame = new WireWriter();
        frame.writeEnum(type);
        frame.writeList(nodeNames, WireWriter::writeString);
        transmitFrame(path, frame.toByteArray());
    }

    /** Returns whether this side has sent no frame for so long, and so recently, that a probe which arrives now may be the result. */
    boolean hasRecentlyFallenSilent() {
        long now = messenger.getClock().monotonicNanos();
        return isSuspiciousGap(now - lastSendTime)
                || lastGapEndTime > now - messenger.getTimeouts().getLongestRoundTripNanos();
    }

    private boolean isSuspiciousGap(long gapNanos) {
        return gapNanos > messenger.getTimeouts().getSuspicionNanos();
    }

    boolean wasLastFrameEmpty() {
        return wasLastFrameEmpty;
    }

    long getLastSendTime() {
        return lastSendTime;
    }

    long getBytesInFlight() {
        return bytesInFlight;
    }

    boolean hasFramesInFlight() {
        return !unacknowledgedFrames.isEmpty();
    }

    boolean hasCredit() {
        return bytesInFlight + body.size()
                < (long) messenger.getCreditBytes() * (stripes == null ? 1 : stripes.countConnections());
    }

    /** Releases the frames before the one whose number has the low bits {@code sequence}. Returns whether there was any. */
    boolean recordAcknowledgement(int sequence) {
        int frameCount = sequence - (int) acknowledgedCount;
        if (frameCount > unacknowledgedFrames.size()) {
            throw AustralisException.corrupt("the peer acknowledged " + frameCount + " frames, but "
                    + unacknowledgedFrames.size() + " are in flight");
        }
        for (int index = 0; index < frameCount; index++) {
            SentFrame frame = unacknowledgedFrames.remove();
            frame.bytes().release();
            bytesInFlight -= frame.bodyBytes();
            acknowledgedCount++;
        }
        return frameCount > 0;
    }

    /** Returns the sequence number of the data frame whose header continues at {@code reader}, after its type. */
    static int peekSequence(WireReader reader) {
        WireReader header = reader.duplicate();
        header.readSlice(HEADER_BYTES - 1 - Integer.BYTES);
        return header.readInt();
    }

    /** Returns the sequence number of the first data frame that has not been received. */
    int getExpectedSequence() {
        return (int) receivedCount;
    }

    /** Accounts for a received data frame, and returns false if it is a duplicate. */
    boolean recordReceipt(int sequence, int bodyBytes) {
        int skippedCount = sequence - (int) receivedCount;
        if (skippedCount > 0) {
            throw AustralisException.corrupt("the peer skipped " + skippedCount + " frames");
        }
        if (skippedCount == 0) {
            receivedCount++;
            bytesToAcknowledge += bodyBytes;
        }
        return skippedCount == 0;
    }

    boolean isAcknowledgementDue() {
        return bytesToAcknowledge >= messenger.getCreditBytes() / ACKNOWLEDGEMENTS_PER_CREDIT;
    }

    private byte[] createHeader(FrameType type, long sequence) {
        // Send times are unique, since they order the frames of different paths.
        lastHeaderTime = Math.max(lastHeaderTime + 1, messenger.getClock().monotonicNanos());
        WireWriter header = new WireWriter(HEADER_BYTES);
        header.writeEnum(type);
        header.writeLong(lastHeaderTime);
        header.writeLong(peerClock.createEcho(lastHeaderTime));
        header.writeBoolean(messenger.getReadDelayNanos() > 0);
        header.writeInt((int) receivedCount);
        header.writeInt((int) sequence);
        return header.array();
    }

    private void transmitFrame(Path path, byte[] frame) {
        if (!path.isClosed) {
            messenger.addWanSentBytes(crossesRegions ? frame.length : 0);
            path.connection.send(frame);
        }
    }

    private void beginRecord(RecordType type, long sessionId, int payloadBytes) {
        if (body.size() > 0 && body.size() + payloadBytes > maxBodyBytes) {
            sendFrame();
        }
        body.writeVarLong(type.createTag(sessionId));
    }
}
