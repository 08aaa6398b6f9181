package org.australis.connectors.ingest;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.connectors.ingest.ContinuityOptions.Overlap;
import org.australis.connectors.input.RowSorter;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** The rows that wait for a boundary: those of this run's input, and those that earlier inputs have left in their spools. */
final class HeldRows {
    /** The rows of one input. {@code overlap} relates them to those of the earlier inputs, or is null if unknown. An input {@code isUnverified} if it has repeated committed rows that no run has compared. */
    private record Layer(
            RowSorter sorter,
            @Nullable Overlap overlap,
            boolean isReplaceable,
            boolean isUnverified,
            boolean hasMarkers) {}

    /** The rows of this run's input, including those of its earlier runs. */
    final RowSorter ownRows = new RowSorter(RowSorter.MAX_BYTES);

    /** By input id, and so oldest first. The spools of earlier releases have no row in common, and share the empty id. */
    private final NavigableMap<String, Layer> earlierLayers = new TreeMap<>();

    private final TableDefinition table;
    private final Set<String> unverifiedInputIds = new HashSet<>();
    private final Continuity continuity;
    private final Consumer<Batch> replacedRows;
    private long resumeBoundary = Timestamps.END;

    /** {@code replacedRows} durably stores the rows of a failed input that its correction lacks. */
    HeldRows(TableDefinition table, Continuity continuity, Consumer<Batch> replacedRows) {
        this.table = table;
        this.continuity = continuity;
        this.replacedRows = replacedRows;
    }

    /** Adds the rows from {@code boundary} on of the spool of an ended run. Call it for the older spools first. */
    void addRecoveredRows(
            RunDirectory.InputState input,
            @Nullable Overlap overlap,
            Batch spooledRows,
            long boundary,
            boolean hasUncomparedRows) {
        Batch rows = spooledRows.conformTo(table.schema());
        resumeBoundary = Math.min(resumeBoundary, boundary);
        String inputId = Objects.requireNonNullElse(input.inputId(), "");
        if (inputId.equals(continuity.getInputId())) {
            ownRows.addRows(rows);
            return;
        }
        if (hasUncomparedRows) {
            unverifiedInputIds.add(inputId);
        }
        Layer earlier = earlierLayers.get(inputId);
        RowSorter sorter = earlier == null ? new RowSorter(RowSorter.MAX_BYTES) : earlier.sorter();
        sorter.addRows(rows);
        if (sorter.getAddedRowCount() > 0) {
            boolean isReplaceable = input.validity() == RunDirectory.Validity.REPLACEABLE;
            earlierLayers.put(
                    inputId,
                    new Layer(
                            sorter, overlap, isReplaceable, unverifiedInputIds.contains(inputId), input.hasMarkers()));
        }
    }

    /** Returns the time of the earliest remaining row, or END. */
    long getNextTime() {
        return earlierLayers.values().stream()
                .mapToLong(layer -> layer.sorter().getNextTime())
                .reduce(ownRows.getNextTime(), Math::min);
    }

    /** Returns the nanosecond after the latest remaining row of the earlier inputs, or BEGINNING. */
    long getRecoveredRowsEnd() {
        return earlierLayers.values().stream()
                .mapToLong(layer -> layer.sorter().getRowsEnd())
                .reduce(Timestamps.BEGINNING, Math::max);
    }

    /** Returns whether rows of an earlier input wait for the marker of their block. */
    boolean hasIncompleteBlock() {
        return earlierLayers.values().stream().anyMatch(Layer::hasMarkers);
    }

    /**
     * Removes and merges the rows before {@code limit}, or before an earlier time if those of one input exceed about {@code targetBytes}.
     * {@code ownRowsListener} gets those of this run's input first.
     */
    RowSorter.Release releaseRows(long limit, long targetBytes, Consumer<Batch> ownRowsListener) {
        List<RowSorter> sorters = Stream.concat(earlierLayers.values().stream().map(Layer::sorter), Stream.of(ownRows))
                .toList();
        List<RowSorter.Release> releases = new ArrayList<>();
        sorters.forEach(sorter -> releases.add(sorter.releaseRows(limit, targetBytes)));
        long to = releases.stream().mapToLong(RowSorter.Release::to).min().orElseThrow();
        List<Batch> batches = new ArrayList<>();
        for (RowSorter.Release release : releases) {
            if (release.to() > to) {
                sorters.get(batches.size()).addRows(release.rows().slice(to, Timestamps.END));
            }
            batches.add(release.to() > to ? release.rows().slice(Timestamps.BEGINNING, to) : release.rows());
        }
        ownRowsListener.accept(batches.getLast());
        Batch rows = earlierLayers.isEmpty() ? batches.getLast() : mergeLayers(batches);
        earlierLayers.values().removeIf(layer -> layer.sorter().getNextTime() == Timestamps.END);
        return new RowSorter.Release(rows, to);
    }

    /** Call it when the input has ended and has extended its streams. If it is a correction, the failed input has no later row either. */
    void replaceRemainingRows() {
        if (findOwnOverlap() == Overlap.REPEAT) {
            earlierLayers.values().stream()
                    .filter(Layer::isReplaceable)
                    .forEach(layer -> replacedRows.accept(layer.sorter().releaseAllRows()));
            earlierLayers.values().removeIf(Layer::isReplaceable);
        }
    }

    /** Equal rows have equal times, so each release is merged by itself, and a crash leaves no state to restore. */
    private Batch mergeLayers(List<Batch> batches) {
        List<Layer> layers = new ArrayList<>(earlierLayers.values());
        layers.add(new Layer(ownRows, findOwnOverlap(), false, false, false));
        for (int later = 1; later < layers.size(); later++) {
            Overlap overlap = layers.get(later).overlap();
            Long2IntOpenHashMap countsByHash = new Long2IntOpenHashMap();
            Arrays.stream(hashRows(batches.get(later))).forEach(hash -> countsByHash.addTo(hash, 1));
            for (int earlier = 0; earlier < later && overlap != Overlap.CONTINUE; earlier++) {
                Batch otherRows = removeCountedRows(batches.get(earlier), countsByHash);
                if (overlap == null
                        && otherRows.rowCount() < batches.get(earlier).rowCount()) {
                    throw new AmbiguousOverlapException(batches.get(later).times()[0]);
                } else if (overlap != null && layers.get(earlier).isReplaceable()) {
                    replacedRows.accept(otherRows);
                    otherRows = Batch.EMPTY;
                }
                batches.set(earlier, otherRows);
            }
        }
        for (int layer = 0; layer < layers.size(); layer++) {
            if (layers.get(layer).isUnverified() && !batches.get(layer).isEmpty()) {
                batches.set(layer, resolveUnverifiedRows(batches.get(layer)));
            }
        }
        return Batch.concatenate(batches);
    }

    /** Their input may contradict the record, and another input cannot complete its comparison, so only the user can accept them. */
    private Batch resolveUnverifiedRows(Batch rows) {
        return switch (continuity.getOverlap()) {
            case null -> throw AmbiguousOverlapException.forUnverifiedRows(rows.times()[0]);
            case CONTINUE -> rows;
            case REPEAT -> {
                replacedRows.accept(rows);
                yield Batch.EMPTY;
            }
        };
    }

    /** Input without a new row, such as a backfill, neither repeats nor corrects held rows. */
    private @Nullable Overlap findOwnOverlap() {
        return ownRows.getRowsEnd() <= resumeBoundary ? Overlap.CONTINUE : continuity.getOverlap();
    }

    /** Each count cancels one row with its hash. */
    private Batch removeCountedRows(Batch rows, Long2IntOpenHashMap countsByHash) {
        long[] hashes = hashRows(rows);
        IntStream indexes = IntStream.range(0, rows.rowCount()).filter(row -> countsByHash.addTo(hashes[row], -1) <= 0);
        return SegmentCutter.selectRows(rows, IntArrayList.toList(indexes));
    }

    /** An input can repeat a row with a value for a column that was added after the earlier input had read it. */
    private long[] hashRows(Batch rows) {
        return RowHash.hashKeys(
                rows, IntStream.range(0, table.countInitialColumns()).boxed().toList());
    }
}
