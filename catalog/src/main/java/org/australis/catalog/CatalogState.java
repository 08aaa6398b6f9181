package org.australis.catalog;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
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

    private static final long UNKNOWN_TOTAL = -1;

    private final long version;
    private final long lastDeleteVersion;
    private final NavigableMap<String, CatalogEntry> entriesByKey;
    private final HashChain hashes;
    private volatile long sizeBytes = UNKNOWN_TOTAL;
    private volatile long jsonBytes = UNKNOWN_TOTAL;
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
    public <T> List<T> list(CatalogKind<T> kind, String namePrefix) {
        String keyPrefix = kind.toKey(namePrefix);
        List<T> values = new ArrayList<>();
        for (CatalogEntry entry : entriesByKey.tailMap(keyPrefix).values()) {
            if (!entry.getKey().startsWith(keyPrefix)) {
                break;
            }
            values.add(entry.decodeValue(kind, this));
        }
        return values;
    }

    @Override
    public <T, R> R deriveValue(CatalogKind<T> kind, String name, Object key, Function<T, R> function) {
        T value = get(kind, name);
        return Objects.requireNonNull(entriesByKey.get(kind.toKey(name))).deriveValue(key, () -> function.apply(value));
    }

    /** Returns whether more than {@code maxCount} entries of {@code kind} have a name that passes {@code filter}. It decodes none. */
    public boolean exceedsCount(CatalogKind<?> kind, Predicate<String> filter, int maxCount) {
        int nameIndex = kind.toKey("").length();
        return entriesByKey.size() > maxCount
                && selectEntries(entriesByKey, kind).keySet().stream()
                                .filter(key -> filter.test(key.substring(nameIndex)))
                                .count()
                        > maxCount;
    }

    /** Returns the keys of the entries that were added, changed or deleted between {@code previous} and this state. */
    public List<String> listChangedKeys(CatalogState previous) {
        List<String> keys = new ArrayList<>();
        Iterator<CatalogEntry> oldEntries = previous.entriesByKey.values().iterator();
        Iterator<CatalogEntry> newEntries = entriesByKey.values().iterator();
        CatalogEntry oldEntry = takeNext(oldEntries);
        CatalogEntry newEntry = takeNext(newEntries);
        while (oldEntry != null && newEntry != null) {
            boolean isSame = oldEntry.equals(newEntry);
            int order = isSame ? 0 : oldEntry.getKey().compareTo(newEntry.getKey());
            if (!isSame) {
                keys.add((order < 0 ? oldEntry : newEntry).getKey());
            }
            oldEntry = order <= 0 ? takeNext(oldEntries) : oldEntry;
            newEntry = order >= 0 ? takeNext(newEntries) : newEntry;
        }
        for (; oldEntry != null; oldEntry = takeNext(oldEntries)) {
            keys.add(oldEntry.getKey());
        }
        for (; newEntry != null; newEntry = takeNext(newEntries)) {
            keys.add(newEntry.getKey());
        }
        return keys;
    }

    private static @Nullable CatalogEntry takeNext(Iterator<CatalogEntry> entries) {
        return entries.hasNext() ? entries.next() : null;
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
        CatalogState next = new CatalogState(
                version + 1,
                transaction.deletes().isEmpty() ? lastDeleteVersion : version + 1,
                nextEntries,
                HashChain.EMPTY);
        Set<String> changedKeys = new HashSet<>(transaction.deletes());
        changedKeys.addAll(transaction.puts().keySet());
        next.sizeBytes = adjustTotal(sizeBytes, next, changedKeys, CatalogEntry::getSizeBytes);
        next.jsonBytes = adjustTotal(jsonBytes, next, changedKeys, CatalogEntry::computeJsonBytes);
        return next;
    }

    /** Returns the sum of {@code measure} in {@code next}, if that in this state is the known {@code total}. */
    private long adjustTotal(
            long total, CatalogState next, Set<String> changedKeys, ToLongFunction<CatalogEntry> measure) {
        return total == UNKNOWN_TOTAL
                ? total
                : total + next.sumEntries(changedKeys, measure) - sumEntries(changedKeys, measure);
    }

    private long sumEntries(Set<String> keys, ToLongFunction<CatalogEntry> measure) {
        return keys.stream()
                .map(entriesByKey::get)
                .filter(Objects::nonNull)
                .mapToLong(measure)
                .sum();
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
        if (sizeBytes == UNKNOWN_TOTAL) {
            sizeBytes = entriesByKey.values().stream()
                    .mapToLong(CatalogEntry::getSizeBytes)
                    .sum();
        }
        return sizeBytes;
    }

    /** Returns the size of the inflated values, to which their heap size is roughly proportional. */
    public long computeJsonBytes() {
        if (jsonBytes == UNKNOWN_TOTAL) {
            jsonBytes = entriesByKey.values().stream()
                    .mapToLong(CatalogEntry::computeJsonBytes)
                    .sum();
        }
        return jsonBytes;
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
