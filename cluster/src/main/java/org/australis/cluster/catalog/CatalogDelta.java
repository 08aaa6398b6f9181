package org.australis.cluster.catalog;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/** The difference between two versions of the catalog. It applies to any version from the first to the second. */
public final class CatalogDelta {
    private final long fromVersion;
    private final long toVersion;
    private final long lastDeleteVersion;
    private final List<CatalogEntry> changedEntries;
    private final List<String> liveKeys;

    /** {@code liveKeys} lists every key of {@code toVersion} if one was deleted after {@code fromVersion}. */
    CatalogDelta(
            long fromVersion,
            long toVersion,
            long lastDeleteVersion,
            List<CatalogEntry> changedEntries,
            List<String> liveKeys) {
        this.fromVersion = fromVersion;
        this.toVersion = toVersion;
        this.lastDeleteVersion = lastDeleteVersion;
        this.changedEntries = changedEntries;
        this.liveKeys = liveKeys;
    }

    public static CatalogDelta read(WireReader reader) {
        return new CatalogDelta(
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readList(CatalogEntry::read),
                reader.readList(WireReader::readString));
    }

    public void write(WireWriter writer) {
        writer.writeVarLong(fromVersion);
        writer.writeVarLong(toVersion);
        writer.writeVarLong(lastDeleteVersion);
        writer.writeList(changedEntries, CatalogEntry::write);
        writer.writeList(liveKeys, WireWriter::writeString);
    }

    /** Returns whether the delta leads from {@code version} to a later one. */
    boolean isApplicable(long version) {
        return fromVersion <= version && version < toVersion;
    }

    long getToVersion() {
        return toVersion;
    }

    long getLastDeleteVersion() {
        return lastDeleteVersion;
    }

    /** Updates the entries. Those that are already current keep their identity. */
    void applyTo(Map<String, CatalogEntry> entriesByKey) {
        if (lastDeleteVersion > fromVersion) {
            entriesByKey.keySet().retainAll(new HashSet<>(liveKeys));
        }
        for (CatalogEntry entry : changedEntries) {
            entriesByKey.merge(
                    entry.getKey(),
                    entry,
                    (current, next) -> current.getVersion() == next.getVersion() ? current : next);
        }
    }
}
