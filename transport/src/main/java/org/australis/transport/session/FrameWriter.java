package org.australis.transport.session;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.function.Supplier;
import org.australis.core.AustralisException;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/**
 * Packs the outgoing records of one link into numbered frames, keeps each until it is acknowledged, and accounts for credit
 * in both directions. Every path gets the unacknowledged frames in order and without a gap, so the peer needs only to
 * discard duplicates.
 */
final class FrameWriter {
    /** The type, the send time, the echo, whether the sender is behind in reading, the acknowledgement and the sequence number. */
    static final int HEADER_BYTES = 2 + 2 * Long.BYTES + 2 * Integer.BYTES;

    private static final int ACKNOWLEDGEMENTS_PER_CREDIT = 16;
    private static final int MAX_RETAINED_BYTES = 64 << 10;

    private static final int MAX_SPARE_BODY_COUNT = 4;

    /** The buffers over {@link #MAX_RETAINED_BYTES} that no link of a thread uses at present. */
    private static final ThreadLocal<ArrayDeque<WireWriter>> SPARE_BODIES = ThreadLocal.withInitial(ArrayDeque::new);

    private final SessionMessenger messenger;
    private final PeerClock peerClock;
    private final int maxBodyBytes;
    private final boolean crossesRegions;
    private final Supplier<Path> activePath;
    private final ArrayDeque<byte[]> unacknowledgedFrames = new ArrayDeque<>();
    private WireWriter body = new WireWriter();
    private long acknowledgedCount;
    private long receivedCount;
    private long bytesInFlight;
    private int bytesToAcknowledge;
    private long lastSendTime;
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

    void writeOpen(long sessionId, Service service) {
        beginRecord(RecordType.OPEN, sessionId, 1);
        body.writeEnum(service);
    }

    void writeClose(long sessionId) {
        beginRecord(RecordType.CLOSE, sessionId, 0);
    }

    void writeMessage(long sessionId, WireReader message) {
        do {
            writeNextPart(sessionId, message);
        } while (message.remaining() > 0);
    }

    /** Writes one record with as much of {@code message} as a frame holds. */
    void writeNextPart(long sessionId, WireReader message) {
        int partLength = Math.min(message.remaining(), maxBodyBytes);
        boolean isLast = partLength == message.remaining();
        beginRecord(isLast ? RecordType.MESSAGE : RecordType.CHUNK, sessionId, partLength);
        if (!isLast) {
            body.writeVarLong(message.remaining());
        }
        body.writeChunks(message.readSharedBytes(partLength));
    }

    /** Sends the queued records on the active path. With none, the frame is a heartbeat. */
    void sendFrame() {
        Path path = activePath.get();
        resendFrames(path);
        byte[] frame = new byte[HEADER_BYTES + body.size()];
        System.arraycopy(body.array(), 0, frame, HEADER_BYTES, body.size());
        unacknowledgedFrames.add(frame);
        bytesInFlight += body.size();
        bytesToAcknowledge = 0;
        body.clear();
        if (body.array().length > MAX_RETAINED_BYTES) {
            if (SPARE_BODIES.get().size() < MAX_SPARE_BODY_COUNT) {
                SPARE_BODIES.get().push(body);
            }
            body = new WireWriter();
        }
        transmitFrame(path, FrameType.DATA, path.nextSequence++, frame);
        lastSendTime = lastHeaderTime;
    }

    /** Sends the unacknowledged frames that {@code path} has not carried. */
    void resendFrames(Path path) {
        if (path.nextSequence == acknowledgedCount + unacknowledgedFrames.size()) {
            return;
        }
        long sequence = acknowledgedCount;
        for (byte[] frame : unacknowledgedFrames) {
            if (sequence >= path.nextSequence) {
                // Another connection may still hold the array.
                transmitFrame(path, FrameType.DATA, sequence, frame.clone());
            }
            sequence++;
        }
        path.nextSequence = sequence;
    }

    /** Sends a probe or its answer, which is only a header. */
    void sendHeader(Path path, FrameType type) {
        transmitFrame(path, type, 0, new byte[HEADER_BYTES]);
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
        return bytesInFlight + body.size() < messenger.getCreditBytes();
    }

    /** Releases the frames before the one whose number has the low bits {@code sequence}. Returns whether there was any. */
    boolean recordAcknowledgement(int sequence) {
        int frameCount = sequence - (int) acknowledgedCount;
        if (frameCount > unacknowledgedFrames.size()) {
            throw AustralisException.corrupt("the peer acknowledged " + frameCount + " frames, but "
                    + unacknowledgedFrames.size() + " are in flight");
        }
        for (int index = 0; index < frameCount; index++) {
            bytesInFlight -= unacknowledgedFrames.remove().length - HEADER_BYTES;
            acknowledgedCount++;
        }
        return frameCount > 0;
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

    private void transmitFrame(Path path, FrameType type, long sequence, byte[] frame) {
        // Send times are unique, since they order the frames of different paths.
        lastHeaderTime = Math.max(lastHeaderTime + 1, messenger.getClock().monotonicNanos());
        ByteBuffer.wrap(frame)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put((byte) type.ordinal())
                .putLong(lastHeaderTime)
                .putLong(peerClock.createEcho(lastHeaderTime))
                .put((byte) (messenger.getReadDelayNanos() > 0 ? 1 : 0))
                .putInt((int) receivedCount)
                .putInt((int) sequence);
        if (!path.isClosed) {
            messenger.addWanSentBytes(crossesRegions ? frame.length : 0);
            path.connection.send(frame);
        }
    }

    private void beginRecord(RecordType type, long sessionId, int payloadBytes) {
        if (body.size() > 0 && body.size() + payloadBytes > maxBodyBytes) {
            sendFrame();
        }
        int requiredBytes = body.size() + payloadBytes;
        if (requiredBytes > Math.max(body.array().length, MAX_RETAINED_BYTES / 8)
                && !SPARE_BODIES.get().isEmpty()) {
            WireWriter spare = SPARE_BODIES.get().pop();
            spare.writeRaw(body.array(), 0, body.size());
            body = spare;
        }
        body.writeVarLong(type.createTag(sessionId));
    }
}
