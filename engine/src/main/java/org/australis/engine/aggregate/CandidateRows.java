package org.australis.engine.aggregate;

import it.unimi.dsi.fastutil.chars.CharArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.engine.sharing.TableView;
import org.australis.engine.state.RowCollector;
import org.australis.engine.state.RowSelection;

/**
 * The rows of some keys among the batches that several scans retain for one window. The first scan copies them, and a scan that needs
 * no other key reads that copy instead of the whole window. A miss changes only the speed. It is immutable.
 */
final class CandidateRows {
    /** A copy is made only if it drops at least half of the rows. It is attempted if the number of hashes falls by as much. */
    private static final int MIN_REDUCTION_FACTOR = 2;

    private final List<HashedRows> sources;
    private final KeyFilter keys = new KeyFilter(KeyFilter.HASH_COUNT, 1);
    private final int hashCount;
    private final List<HashedRows> parts;

    /** {@code superset} has all rows of {@code keyHashes} among {@code sources}. */
    private CandidateRows(
            List<HashedRows> sources, List<HashedRows> superset, CharArrayList keyHashes, TableView view) {
        this.sources = sources;
        keyHashes.forEach(keys::addKey);
        hashCount = keyHashes.size();
        parts = copyRows(superset, view);
    }

    /** Returns a subset of a window's {@code parts} with all rows of the keys in {@code keyHashes}. */
    static List<HashedRows> narrowParts(List<HashedRows> parts, CharArrayList keyHashes, TableView view) {
        List<HashedRows> sources = new ArrayList<>();
        List<HashedRows> result = new ArrayList<>();
        parts.forEach(part -> (part.getTableRows() == null ? result : sources).add(part));
        if (sources.isEmpty()) {
            return parts;
        }
        CandidateRows smallest = null;
        for (WeakReference<CandidateRows> reference : sources.getFirst().getCandidates()) {
            CandidateRows other = reference.get();
            if (other != null
                    && (smallest == null || other.hashCount < smallest.hashCount)
                    && other.sources.equals(sources)
                    && other.keys.containsAll(keyHashes.elements(), keyHashes.size())) {
                smallest = other;
            }
        }
        if (smallest == null || keyHashes.size() < smallest.hashCount / MIN_REDUCTION_FACTOR) {
            smallest = new CandidateRows(sources, smallest == null ? sources : smallest.parts, keyHashes, view);
            sources.getFirst().getCandidates().add(new WeakReference<>(smallest));
        }
        result.addAll(smallest.parts);
        return result;
    }

    private List<HashedRows> copyRows(List<HashedRows> superset, TableView view) {
        List<IntArrayList> rowsBySource = new ArrayList<>();
        for (HashedRows source : superset) {
            IntArrayList sourceRows = new IntArrayList();
            RowSelection.forEachBlock(
                    source.getKeyHashes().length,
                    (from, to, rows) -> keys.selectRows(source.getKeyHashes(), from, to, rows),
                    block -> sourceRows.addElements(sourceRows.size(), block.rows(), 0, block.count()));
            rowsBySource.add(sourceRows);
        }
        int rowCount = rowsBySource.stream().mapToInt(IntArrayList::size).sum();
        if (rowCount > HashedRows.countRows(superset) / MIN_REDUCTION_FACTOR) {
            return superset;
        }
        Batch template = Objects.requireNonNull(superset.getFirst().getTableRows());
        int[] columns = IntStream.range(0, template.columns().length)
                .filter(column -> template.getColumn(column) != null)
                .toArray();
        RowCollector collector = new RowCollector(template, columns, rowCount);
        char[] hashes = new char[rowCount];
        for (int index = 0; index < superset.size(); index++) {
            HashedRows source = superset.get(index);
            int[] rows = rowsBySource.get(index).elements();
            int count = rowsBySource.get(index).size();
            char[] sourceHashes = source.getKeyHashes();
            for (int position = 0, first = collector.getRowCount(); position < count; position++) {
                hashes[first + position] = sourceHashes[rows[position]];
            }
            collector.appendRows(Objects.requireNonNull(source.getTableRows()), rows, count);
        }
        Batch tableRows = new Batch(rowCount, Batch.EMPTY.times(), collector.buildColumns());
        return List.of(new HashedRows(view.projectRows(tableRows), hashes, tableRows));
    }
}
