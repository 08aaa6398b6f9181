package org.australis.core.storage;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/**
 * Identifies the content of an {@link ImmutableFile} on every node.
 *
 * @param hash the SHA-256 of the content in lower-case hexadecimal digits, which is also the name of the file
 * @param size the length of the content, without the header and checksums of the file
 */
public record FileId(String hash, long size) {
    private static final int HASH_BYTES = 32;

    public void write(WireWriter writer) {
        writer.writeRaw(HexFormat.of().parseHex(hash), 0, HASH_BYTES);
        writer.writeVarLong(size);
    }

    public static FileId read(WireReader reader) {
        return new FileId(HexFormat.of().formatHex(reader.readRaw(HASH_BYTES)), reader.readVarLong());
    }

    static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("the JDK has no SHA-256", exception);
        }
    }
}
