package org.australis.protocol.session;

import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/**
 * A message of a BRIDGE_OFFER session.
 *
 * @param targetName the node to connect to, in a connection's first message; otherwise empty
 * @param packet of a {@link SealedConnection}, or empty to close the connection
 */
record BridgeMessage(long connectionId, String targetName, byte[] packet) {
    static BridgeMessage createClose(long connectionId) {
        return new BridgeMessage(connectionId, "", new byte[0]);
    }

    static BridgeMessage read(WireReader reader) {
        return new BridgeMessage(reader.readVarLong(), reader.readString(), reader.readBytes());
    }

    void write(WireWriter writer) {
        writer.writeVarLong(connectionId);
        writer.writeString(targetName);
        writer.writeBytes(packet);
    }
}
