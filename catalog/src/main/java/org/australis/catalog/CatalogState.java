package org.australis.catalog;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** The content of the catalog at one version. Applying a change returns a new state that shares the other entries. */
public final class CatalogState implements CatalogSnapshot {
    /** The state of a node that has no copy. */
    public static final CatalogState EMPTY = new CatalogState(0, 0, new TreeMap<>(), HashChain.EMPTY);

    /** A node of {@link #entriesByKey}, and one of its copy in {@link #statesByOmittedKind}. */
    private static final long INDEX_BYTES_PER_ENTRY = 80;

    private final long version;
    private final long lastDeleteVersion;
    private final NavigableMap<String, CatalogEntry> entriesByKey;
    private final HashChain hashes;
    private @Nullable Map<CatalogKind<?>, CatalogState> statesByOmittedKind;

    private CatalogState(
            long version, long lastDeleteVersion, NavigableMap<String, CatalogEntry> entriesByKey, HashChain hashes) {
        this.version = version;
        this.lastDeleteVersion = lastDeleteVersion;
        this.entriesByKey = entriesByKey;
        this.hashes = hashes;
    }

    @Override
    public long getVersion() {
        return version;
    }

    @Override
    public <T> @Nullable T find(CatalogKind<T> kind, String name) {
        CatalogEntry entry = entriesByKey.get(kind.toKey(name));
        return entry == null ? null : entry.decodeValue(kind, this);
    }

    @Override
    public <T> List<T> list(CatalogKind<T> kind) {
        return selectEntries(entriesByKey, kind).values().stream()
                .map(entry -> entry.decodeValue(kind, this))
                .toList();
    }

    @Override
    public long getEntryVersion(CatalogKind<?> kind, String name) {
        return getEntryVersion(kind.toKey(name));
    }

    @Override
    public CatalogSnapshot retainEntries(CatalogKind<?> kind, Collection<String> names) {
        Map<String, CatalogEntry> entriesOfKind = selectEntries(entriesByKey, kind);
        NavigableMap<String, CatalogEntry> retained = new TreeMap<>();
        names.forEach(name -> retained.compute(kind.toKey(name), (key, _) -> entriesByKey.get(key)));
        return retained.size() == entriesOfKind.size()
                ? this
                : new PartialSnapshot(omitKind(kind), kind, withEntries(retained));
    }

    /** All partial snapshots of this state share the result. */
    private synchronized CatalogState omitKind(CatalogKind<?> kind) {
        if (statesByOmittedKind == null) {
            statesByOmittedKind = new HashMap<>();
        }
        return statesByOmittedKind.computeIfAbsent(kind, _ -> {
            NavigableMap<String, CatalogEntry> entries = new TreeMap<>(entriesByKey);
            selectEntries(entries, kind).clear();
            return withEntries(entries);
        });
    }

    private CatalogState withEntries(NavigableMap<String, CatalogEntry> entries) {
        return new CatalogState(version, lastDeleteVersion, entries, HashChain.EMPTY);
    }

    private static Map<String, CatalogEntry> selectEntries(
            NavigableMap<String, CatalogEntry> entries, CatalogKind<?> kind) {
        // '0' is the character after the separator '/'.
        return entries.subMap(kind.toKey(""), kind.prefix() + "0");
    }

    /** Like {@link #apply}, and adds the new version to the hash chain. {@code transaction} is encoded.
     * {@code startsTerm} is whether it may be the first of a leader. */
    public @Nullable CatalogState commit(byte[] transaction, boolean startsTerm) {
        CatalogState next = apply(Transaction.read(new WireReader(transaction)));
        return next == null || next.version == version
                ? next
                : new CatalogState(
                        next.version,
                        next.lastDeleteVersion,
                        next.entriesByKey,
                        hashes.appendVersion(next.version, transaction, startsTerm));
    }

    /** Returns the state after the transaction, without hashes, or null if a condition of it does not hold. */
    public @Nullable CatalogState apply(Transaction transaction) {
        for (Map.Entry<String, Long> condition : transaction.expectedVersions().entrySet()) {
            if (getEntryVersion(condition.getKey()) != condition.getValue()) {
                return null;
            }
        }
        // Each starting node submits an empty transaction, and a new version would be sent to every other node.
        if (transaction.puts().isEmpty() && transaction.deletes().isEmpty()) {
            return this;
        }
        NavigableMap<String, CatalogEntry> nextEntries = new TreeMap<>(entriesByKey);
        transaction.deletes().forEach(nextEntries::remove);
        transaction.puts().forEach((key, value) -> nextEntries.put(key, new CatalogEntry(key, version + 1, value)));
        discardStaleConversions(nextEntries);
        return new CatalogState(
                version + 1,
                transaction.deletes().isEmpty() ? lastDeleteVersion : version + 1,
                nextEntries,
                HashChain.EMPTY);
    }

    /**
     * Returns the changes after {@code knownVersion}. That is the whole state from version 0, and also if the receiver
     * could not verify its version against the hash chain.
     */
    public CatalogDelta createDelta(long knownVersion) {
        long fromVersion = hashes.startsAfter(knownVersion) ? 0 : knownVersion;
        return new CatalogDelta(
                fromVersion,
                version,
                lastDeleteVersion,
                entriesByKey.values().stream()
                        .filter(entry -> entry.getVersion() > fromVersion)
                        .toList(),
                lastDeleteVersion > fromVersion ? List.copyOf(entriesByKey.keySet()) : List.of(),
                hashes.sliceFrom(fromVersion));
    }

    /** Returns the state after the delta, or this state if the delta is old or begins after this version. */
    public CatalogState applyDelta(CatalogDelta delta) {
        if (!delta.isApplicable(version)) {
            return this;
        }
        NavigableMap<String, CatalogEntry> nextEntries = new TreeMap<>(entriesByKey);
        delta.applyTo(nextEntries);
        discardStaleConversions(nextEntries);
        return new CatalogState(
                delta.getToVersion(), delta.getLastDeleteVersion(), nextEntries, hashes.extend(delta.getHashes()));
    }

    /** A transaction of an earlier release can change the sources of a converted value, without changing its own entry. */
    private void discardStaleConversions(NavigableMap<String, CatalogEntry> nextEntries) {
        if (Objects.requireNonNull(QueryEntry.KIND.migration()).listSourceKinds().stream()
                .anyMatch(source -> !selectEntries(entriesByKey, source).equals(selectEntries(nextEntries, source)))) {
            selectEntries(nextEntries, QueryEntry.KIND).replaceAll((_, entry) -> entry.discardConvertedValue());
        }
    }

    /** Returns the size of the keys and the encoded values. */
    public long getSizeBytes() {
        return entriesByKey.values().stream()
                .mapToLong(CatalogEntry::getSizeBytes)
                .sum();
    }

    /** Returns the size of the inflated values, to which their heap size is roughly proportional. */
    public long computeJsonBytes() {
        return entriesByKey.values().stream()
                .mapToLong(CatalogEntry::computeJsonBytes)
                .sum();
    }

    /** Returns the heap that the entries take now, without softly cached values. A decoded value takes twice its JSON. */
    public long estimateHeapBytes() {
        return estimateChangedBytes(Long.MIN_VALUE);
    }

    @Override
    public long estimateAddedBytes(long baseVersion) {
        return INDEX_BYTES_PER_ENTRY * entriesByKey.size() + estimateChangedBytes(baseVersion);
    }

    private long estimateChangedBytes(long baseVersion) {
        return entriesByKey.values().stream()
                .filter(entry -> entry.getVersion() > baseVersion)
                .mapToLong(entry -> entry.getSizeBytes() + 2L * entry.getDecodedJsonBytes())
                .sum();
    }

    /** Returns the version of each key, apart from those of {@code omittedKinds}. */
    Map<String, Long> listEntryVersions(List<CatalogKind<?>> omittedKinds) {
        return entriesByKey.values().stream()
                .filter(entry ->
                        omittedKinds.stream().noneMatch(kind -> entry.getKey().startsWith(kind.toKey(""))))
                .collect(Collectors.toMap(CatalogEntry::getKey, CatalogEntry::getVersion));
    }

    /** Returns whether {@code delta} comes from a state with another history. */
    boolean conflictsWith(CatalogDelta delta) {
        return hashes.conflictsWith(delta.getHashes());
    }

    private long getEntryVersion(String key) {
        CatalogEntry entry = entriesByKey.get(key);
        return entry == null ? 0 : entry.getVersion();
    }
}
