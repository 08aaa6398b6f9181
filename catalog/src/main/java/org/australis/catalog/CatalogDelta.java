package org.australis.catalog;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/** The difference between two versions of the catalog. It applies to any version from the first to the second. */
public final class CatalogDelta {
    public static final int FORMAT_VERSION = 5;

    private final long fromVersion;
    private final long toVersion;
    private final long lastDeleteVersion;
    private final List<CatalogEntry> changedEntries;
    private final List<String> liveKeys;
    private final HashChain hashes;

    /** {@code liveKeys} lists every key of {@code toVersion} if one was deleted after {@code fromVersion}. */
    CatalogDelta(
            long fromVersion,
            long toVersion,
            long lastDeleteVersion,
            List<CatalogEntry> changedEntries,
            List<String> liveKeys,
            HashChain hashes) {
        this.fromVersion = fromVersion;
        this.toVersion = toVersion;
        this.lastDeleteVersion = lastDeleteVersion;
        this.changedEntries = changedEntries;
        this.liveKeys = liveKeys;
        this.hashes = hashes;
    }

    public static CatalogDelta read(WireReader reader) {
        return read(reader, FORMAT_VERSION);
    }

    /** {@code formatVersion} is that of the catalog copy or Raft snapshot that contains the delta. */
    public static CatalogDelta read(WireReader reader, int formatVersion) {
        return new CatalogDelta(
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readList(CatalogEntry::read),
                reader.readList(WireReader::readString),
                HashChain.read(reader, formatVersion));
    }

    public void write(WireWriter writer) {
        writer.writeVarLong(fromVersion);
        writer.writeVarLong(toVersion);
        writer.writeVarLong(lastDeleteVersion);
        writer.writeList(changedEntries, CatalogEntry::write);
        writer.writeList(liveKeys, WireWriter::writeString);
        hashes.write(writer);
    }

    /** Returns whether the delta leads from {@code version} to a later one. */
    boolean isApplicable(long version) {
        return fromVersion <= version && version < toVersion;
    }

    long getToVersion() {
        return toVersion;
    }

    HashChain getHashes() {
        return hashes;
    }

    long getLastDeleteVersion() {
        return lastDeleteVersion;
    }

    /** Updates the entries. Those that are already current keep their identity. */
    void applyTo(Map<String, CatalogEntry> entriesByKey) {
        if (fromVersion == 0) {
            entriesByKey
                    .keySet()
                    .retainAll(changedEntries.stream().map(CatalogEntry::getKey).collect(Collectors.toSet()));
        } else if (lastDeleteVersion > fromVersion) {
            entriesByKey.keySet().retainAll(new HashSet<>(liveKeys));
        }
        for (CatalogEntry entry : changedEntries) {
            entriesByKey.merge(entry.getKey(), entry, (current, next) -> current.hasSameContent(next) ? current : next);
        }
    }
}
