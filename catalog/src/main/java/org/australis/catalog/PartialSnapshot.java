package org.australis.catalog;

import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Has the entries of {@code partialKind} from {@code retained}, and all others from {@code shared}. */
record PartialSnapshot(CatalogSnapshot shared, CatalogKind<?> partialKind, CatalogSnapshot retained)
        implements CatalogSnapshot {
    @Override
    public long getVersion() {
        return shared.getVersion();
    }

    @Override
    public <T> @Nullable T find(CatalogKind<T> kind, String name) {
        return selectSource(kind).find(kind, name);
    }

    @Override
    public <T> List<T> list(CatalogKind<T> kind) {
        return selectSource(kind).list(kind);
    }

    @Override
    public <T> List<T> list(CatalogKind<T> kind, String namePrefix) {
        return selectSource(kind).list(kind, namePrefix);
    }

    @Override
    public <T, R> R deriveValue(CatalogKind<T> kind, String name, Object key, Function<T, R> function) {
        return selectSource(kind).deriveValue(kind, name, key, function);
    }

    @Override
    public long getEntryVersion(CatalogKind<?> kind, String name) {
        return selectSource(kind).getEntryVersion(kind, name);
    }

    @Override
    public CatalogSnapshot retainEntries(CatalogKind<?> kind, Collection<String> names) {
        return new PartialSnapshot(shared.retainEntries(kind, names), partialKind, retained.retainEntries(kind, names));
    }

    @Override
    public long estimateAddedBytes(long baseVersion) {
        return shared.estimateAddedBytes(baseVersion) + retained.estimateAddedBytes(baseVersion);
    }

    private CatalogSnapshot selectSource(CatalogKind<?> kind) {
        return kind.equals(partialKind) ? retained : shared;
    }
}
