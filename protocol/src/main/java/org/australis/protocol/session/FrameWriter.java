package org.australis.protocol.session;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.australis.core.AustralisException;
import org.australis.core.io.Clock;
import org.australis.core.io.Transport;
import org.australis.core.wire.WireWriter;

/** Packs the outgoing records of one connection into frames, and accounts for credit in both directions. */
final class FrameWriter {
    static final int DATA_FRAME = 0;
    static final int REFUSAL_FRAME = 1;

    private static final int HEADER_BYTES = 1 + 2 * Long.BYTES + Integer.BYTES;
    private static final int ACKNOWLEDGEMENTS_PER_CREDIT = 16;
    private static final int MAX_RETAINED_BYTES = 64 << 10;

    private final Transport.Connection connection;
    private final Clock clock;
    private final PeerClock peerClock;
    private final int creditBytes;
    private final int maxBodyBytes;
    private WireWriter body = new WireWriter();
    private long bytesInFlight;
    private int bytesToAcknowledge;
    private long lastSendTime;

    FrameWriter(
            Transport.Connection connection,
            Clock clock,
            PeerClock peerClock,
            int creditBytes,
            TrafficClass trafficClass) {
        this.connection = connection;
        this.clock = clock;
        this.peerClock = peerClock;
        this.creditBytes = creditBytes;
        maxBodyBytes = trafficClass.getMaxBodyBytes();
    }

    /** {@code isDialerRemoved} tells a node that it has been removed, which it can no longer learn from the catalog. */
    static byte[] encodeRefusal(AustralisException cause, boolean isDialerRemoved) {
        WireWriter refusal = new WireWriter();
        refusal.writeByte(REFUSAL_FRAME);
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

    void writeMessage(long sessionId, byte[] bytes, int length) {
        int offset = 0;
        do {
            int partLength = Math.min(length - offset, maxBodyBytes);
            beginRecord(offset + partLength < length ? RecordType.CHUNK : RecordType.MESSAGE, sessionId, partLength);
            body.writeVarLong(partLength);
            body.writeRaw(bytes, offset, partLength);
            offset += partLength;
        } while (offset < length);
    }

    /** Sends the queued records. With none, the frame is a heartbeat. */
    void sendFrame() {
        lastSendTime = clock.monotonicNanos();
        ByteBuffer frame = ByteBuffer.allocate(HEADER_BYTES + body.size()).order(ByteOrder.LITTLE_ENDIAN);
        frame.put((byte) DATA_FRAME).putLong(lastSendTime).putLong(peerClock.createEcho(lastSendTime));
        frame.putInt(bytesToAcknowledge).put(body.array(), 0, body.size());
        bytesToAcknowledge = 0;
        bytesInFlight += body.size();
        if (body.array().length > MAX_RETAINED_BYTES) {
            body = new WireWriter();
        }
        body.clear();
        connection.send(frame.array());
    }

    long getLastSendTime() {
        return lastSendTime;
    }

    boolean hasBytesInFlight() {
        return bytesInFlight > 0;
    }

    boolean hasCredit() {
        return bytesInFlight + body.size() < creditBytes;
    }

    /** Accounts for a received frame, and returns whether the peer needs an acknowledgement now. */
    boolean recordReceipt(int acknowledgedBytes, int bodyBytes) {
        if (acknowledgedBytes < 0 || acknowledgedBytes > bytesInFlight) {
            throw AustralisException.corrupt(
                    "the peer acknowledged " + acknowledgedBytes + " bytes, but " + bytesInFlight + " are in flight");
        }
        bytesInFlight -= acknowledgedBytes;
        bytesToAcknowledge += bodyBytes;
        return bytesToAcknowledge >= creditBytes / ACKNOWLEDGEMENTS_PER_CREDIT;
    }

    private void beginRecord(RecordType type, long sessionId, int payloadBytes) {
        if (body.size() > 0 && body.size() + payloadBytes > maxBodyBytes) {
            sendFrame();
        }
        body.writeVarLong(type.createTag(sessionId));
    }
}
