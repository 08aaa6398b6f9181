package org.australis.catalog;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/**
 * The hashes of consecutive catalog versions. Each covers the previous hash and its transaction, so two states that have
 * the same hash for a version share all history up to it. Immutable. Versions from format 3 have no hash.
 */
final class HashChain {
    static final int MAX_LENGTH = 4096;
    static final HashChain EMPTY = new HashChain(0, new long[0]);

    private final long firstVersion;
    private final long[] hashes;

    private HashChain(long firstVersion, long[] hashes) {
        int excessCount = Math.max(0, hashes.length - MAX_LENGTH);
        this.firstVersion = firstVersion + excessCount;
        this.hashes = excessCount == 0 ? hashes : Arrays.copyOfRange(hashes, excessCount, hashes.length);
    }

    static HashChain read(WireReader reader) {
        long firstVersion = reader.readVarLong();
        long[] hashes = new long[reader.readCount(MAX_LENGTH)];
        Arrays.setAll(hashes, _ -> reader.readLong());
        return new HashChain(firstVersion, hashes);
    }

    void write(WireWriter writer) {
        writer.writeVarLong(firstVersion);
        writer.writeVarLong(hashes.length);
        Arrays.stream(hashes).forEach(writer::writeLong);
    }

    /** Returns this chain with the hash of {@code version}, which the encoded {@code transaction} has created. */
    HashChain appendVersion(long version, byte[] transaction) {
        MessageDigest digest = createDigest();
        digest.update(ByteBuffer.allocate(Long.BYTES)
                .putLong(contains(version - 1) ? getHash(version - 1) : 0)
                .array());
        return extend(new HashChain(
                version, new long[] {ByteBuffer.wrap(digest.digest(transaction)).getLong()}));
    }

    /** Returns {@code later}, preceded by the hashes of this chain that adjoin it. */
    HashChain extend(HashChain later) {
        if (!contains(later.firstVersion - 1)) {
            return later;
        }
        int keptCount = (int) (later.firstVersion - firstVersion);
        long[] joined = Arrays.copyOf(hashes, keptCount + later.hashes.length);
        System.arraycopy(later.hashes, 0, joined, keptCount, later.hashes.length);
        return new HashChain(firstVersion, joined);
    }

    /** Returns the hashes from {@code version} on, and at least the last one. */
    HashChain sliceFrom(long version) {
        int startIndex = Math.clamp(version - firstVersion, 0, Math.max(0, hashes.length - 1));
        return new HashChain(firstVersion + startIndex, Arrays.copyOfRange(hashes, startIndex, hashes.length));
    }

    /** Returns whether the chain has hashes, but only of later versions. */
    boolean startsAfter(long version) {
        return hashes.length > 0 && firstVersion > version;
    }

    /** Returns whether the last version that both chains contain has two different hashes. */
    boolean conflictsWith(HashChain other) {
        long version = Math.min(firstVersion + hashes.length, other.firstVersion + other.hashes.length) - 1;
        return contains(version) && other.contains(version) && getHash(version) != other.getHash(version);
    }

    private boolean contains(long version) {
        return version >= firstVersion && version - firstVersion < hashes.length;
    }

    private long getHash(long version) {
        return hashes[(int) (version - firstVersion)];
    }

    private static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("the JDK has no SHA-256", exception);
        }
    }
}
