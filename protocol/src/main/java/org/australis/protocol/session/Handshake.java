package org.australis.protocol.session;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import org.australis.core.AustralisException;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/** The first frame of a connection, which the connecting side sends. */
record Handshake(String name, String token, TrafficClass trafficClass) {
    static final int PROTOCOL_VERSION = 1;
    static final int MAX_BYTES = 1024;

    /** "AUST" in little-endian order. */
    private static final int MAGIC = 0x54535541;

    byte[] encode() {
        WireWriter writer = new WireWriter();
        writer.writeInt(MAGIC);
        writer.writeVarLong(PROTOCOL_VERSION);
        writer.writeString(name);
        writer.writeString(token);
        writer.writeEnum(trafficClass);
        return writer.toByteArray();
    }

    /** Decodes a handshake, and throws unless its version is supported and its token is {@code expectedToken}. */
    static Handshake authenticate(byte[] frame, String expectedToken) {
        if (frame.length > MAX_BYTES) {
            throw AustralisException.corrupt(
                    "the handshake has " + frame.length + " bytes, but the limit is " + MAX_BYTES);
        }
        WireReader reader = new WireReader(frame);
        if (reader.readInt() != MAGIC) {
            throw reader.createError("the first frame is not an Australis handshake");
        }
        long version = reader.readVarLong();
        if (version != PROTOCOL_VERSION) {
            throw AustralisException.invalid(
                    "protocol version " + version + " is not supported; the node uses version " + PROTOCOL_VERSION);
        }
        String name = reader.readString();
        if (!MessageDigest.isEqual(reader.readBytes(), expectedToken.getBytes(StandardCharsets.UTF_8))) {
            throw new AustralisException(AustralisException.Code.UNAUTHORIZED, "the token is not valid");
        }
        return new Handshake(name, expectedToken, reader.readEnum(TrafficClass.values()));
    }

    @Override
    public String toString() {
        return "Handshake[" + name + ", " + trafficClass + "]";
    }
}
