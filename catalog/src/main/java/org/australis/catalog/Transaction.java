package org.australis.catalog;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/**
 * An atomic compare-and-set of catalog entries.
 *
 * @param expectedVersions the entry version that each key must have; 0 for an absent key
 */
public record Transaction(Map<String, Long> expectedVersions, Map<String, byte[]> puts, Set<String> deletes) {
    /** The limit of the encoded size. It is above that of the whole catalog. */
    public static final int MAX_BYTES = 32 << 20;

    public static Transaction create() {
        return new Transaction(new TreeMap<>(), new TreeMap<>(), new TreeSet<>());
    }

    /** Requires the entry to be as it is in {@code snapshot}. */
    public void requireUnchanged(CatalogSnapshot snapshot, CatalogKind<?> kind, String name) {
        expectedVersions.put(kind.toKey(name), snapshot.getEntryVersion(kind, name));
    }

    public <T> void put(CatalogKind<T> kind, String name, T value) {
        puts.put(kind.toKey(name), CatalogEntry.encodeValue(value));
    }

    public void delete(CatalogKind<?> kind, String name) {
        deletes.add(kind.toKey(name));
    }

    public static Transaction read(WireReader reader) {
        Transaction transaction = create();
        reader.readList(entryReader -> Map.entry(entryReader.readString(), entryReader.readVarLong()))
                .forEach(condition -> transaction.expectedVersions.put(condition.getKey(), condition.getValue()));
        reader.readList(entryReader -> Map.entry(entryReader.readString(), entryReader.readBytes()))
                .forEach(put -> transaction.puts.put(put.getKey(), put.getValue()));
        transaction.deletes.addAll(reader.readList(WireReader::readString));
        return transaction;
    }

    public void write(WireWriter writer) {
        writer.writeList(expectedVersions.entrySet(), (entryWriter, condition) -> {
            entryWriter.writeString(condition.getKey());
            entryWriter.writeVarLong(condition.getValue());
        });
        writer.writeList(puts.entrySet(), (entryWriter, put) -> {
            entryWriter.writeString(put.getKey());
            entryWriter.writeBytes(put.getValue());
        });
        writer.writeList(deletes, WireWriter::writeString);
    }

    /** Returns the size of the encoded values. */
    public long getSizeBytes() {
        return puts.values().stream().mapToLong(value -> value.length).sum();
    }
}
