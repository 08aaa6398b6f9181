package org.australis.catalog;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/**
 * The hashes of consecutive catalog versions. Each covers the previous hash and its transaction, so two states that have
 * the same hash for a version share all history up to it. Immutable. Versions from format 3 have no hash.
 *
 * <p>Beyond the last {@link #MAX_LENGTH} versions, only checkpoint hashes are kept: of the first version of each Raft term, since a
 * fork begins with a new leader, and of every version that is a multiple of that length.
 */
final class HashChain {
    private static final int FIRST_FORMAT_WITH_HASHES = 4;
    private static final int FIRST_FORMAT_WITH_CHECKPOINTS = 5;

    static final int MAX_LENGTH = 4096;
    static final HashChain EMPTY = new HashChain(0, new long[0], new TreeMap<>());

    private final long firstVersion;
    private final long[] hashes;
    private final NavigableMap<Long, Long> checkpointHashes;

    private HashChain(long firstVersion, long[] hashes, NavigableMap<Long, Long> checkpointHashes) {
        this.checkpointHashes = checkpointHashes;
        int excessCount = Math.max(0, hashes.length - MAX_LENGTH);
        this.firstVersion = firstVersion + excessCount;
        this.hashes = excessCount == 0 ? hashes : Arrays.copyOfRange(hashes, excessCount, hashes.length);
    }

    static HashChain read(WireReader reader, int formatVersion) {
        if (formatVersion < FIRST_FORMAT_WITH_HASHES) {
            return EMPTY;
        }
        long firstVersion = reader.readVarLong();
        long[] hashes = new long[reader.readCount(MAX_LENGTH)];
        Arrays.setAll(hashes, _ -> reader.readLong());
        NavigableMap<Long, Long> checkpointHashes = new TreeMap<>();
        if (formatVersion >= FIRST_FORMAT_WITH_CHECKPOINTS) {
            reader.readList(entryReader -> Map.entry(entryReader.readVarLong(), entryReader.readLong()))
                    .forEach(entry -> checkpointHashes.put(entry.getKey(), entry.getValue()));
        }
        return new HashChain(firstVersion, hashes, checkpointHashes);
    }

    void write(WireWriter writer) {
        writer.writeVarLong(firstVersion);
        writer.writeVarLong(hashes.length);
        Arrays.stream(hashes).forEach(writer::writeLong);
        writer.writeList(checkpointHashes.entrySet(), (entryWriter, entry) -> {
            entryWriter.writeVarLong(entry.getKey());
            entryWriter.writeLong(entry.getValue());
        });
    }

    /** Returns this chain with the hash of {@code version}, which the encoded {@code transaction} has created. */
    HashChain appendVersion(long version, byte[] transaction, boolean startsTerm) {
        MessageDigest digest = createDigest();
        digest.update(ByteBuffer.allocate(Long.BYTES)
                .putLong(contains(version - 1) ? getHash(version - 1) : 0)
                .array());
        long hash = ByteBuffer.wrap(digest.digest(transaction)).getLong();
        return extend(new HashChain(
                version,
                new long[] {hash},
                new TreeMap<>(startsTerm || version % MAX_LENGTH == 0 ? Map.of(version, hash) : Map.of())));
    }

    /** Returns {@code later}, preceded by the hashes of this chain that adjoin it. */
    HashChain extend(HashChain later) {
        if (!contains(later.firstVersion - 1)) {
            return later;
        }
        NavigableMap<Long, Long> joinedCheckpoints = checkpointHashes;
        if (!later.checkpointHashes.isEmpty()) {
            joinedCheckpoints = new TreeMap<>(checkpointHashes);
            joinedCheckpoints.putAll(later.checkpointHashes);
        }

        int keptCount = (int) (later.firstVersion - firstVersion);
        long[] joined = Arrays.copyOf(hashes, keptCount + later.hashes.length);
        System.arraycopy(later.hashes, 0, joined, keptCount, later.hashes.length);
        return new HashChain(firstVersion, joined, joinedCheckpoints);
    }

    /** Returns the hashes from {@code version} on, and at least the last one. */
    HashChain sliceFrom(long version) {
        int startIndex = Math.clamp(version - firstVersion, 0, Math.max(0, hashes.length - 1));
        return new HashChain(
                firstVersion + startIndex,
                Arrays.copyOfRange(hashes, startIndex, hashes.length),
                checkpointHashes.tailMap(version, true));
    }

    /** Returns whether the chain has hashes, but only of later versions. */
    boolean startsAfter(long version) {
        return hashes.length > 0 && firstVersion > version;
    }

    /** Returns whether the last version of both chains, or a checkpoint of {@code other}, has two different hashes. */
    boolean conflictsWith(HashChain other) {
        long version = Math.min(firstVersion + hashes.length, other.firstVersion + other.hashes.length) - 1;
        return (contains(version) && other.contains(version))
                ? getHash(version) != other.getHash(version)
                : other.checkpointHashes.entrySet().stream()
                        .anyMatch(entry -> contains(entry.getKey()) && getHash(entry.getKey()) != entry.getValue());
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
