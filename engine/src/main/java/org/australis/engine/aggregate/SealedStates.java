package org.australis.engine.aggregate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchCodec;
import org.australis.core.batch.Column;
import org.australis.core.wire.ChunkedBytes;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.state.BatchChunks;
import org.australis.engine.state.RowSelection;

/**
 * The immutable, encoded states of a pane or of a block of panes. A state without a value beyond an {@link AggregateCall#cutoff} is
 * <em>dependent</em>: a window needs it only if another pane has such a value for its key. It is decoded only then.
 */
final class SealedStates {
    private static final int PART_OVERHEAD_BYTES = 96;

    private final byte[] requiredStates;
    private final List<DependentStates> dependentParts;

    /** In {@code encodedStates}, the cutoff column is a constant INT, which takes no space. */
    private record DependentStates(byte[] encodedStates, char[] keyHashes) {}

    private SealedStates(byte[] requiredStates, List<DependentStates> dependentParts) {
        this.requiredStates = requiredStates;
        this.dependentParts = dependentParts;
    }

    static SealedStates encodeStates(Batch states, Aggregation aggregation) {
        int cutoffColumn = aggregation.findCutoffColumn();
        if (cutoffColumn < 0 || states.columns().length > BatchCodec.MAX_COLUMN_COUNT) {
            return new SealedStates(encodeBatch(states), List.of());
        }
        Column extrema = states.getColumn(cutoffColumn);
        Column[] columns = states.columns().clone();
        columns[cutoffColumn] = new Column.Ints(new int[states.rowCount()], null);
        List<DependentStates> parts = new ArrayList<>();
        BatchChunks.emitChunks(
                BatchChunks.filterRows(new Batch(states.rowCount(), states.times(), columns), extrema::isNull),
                part -> parts.add(new DependentStates(
                        BatchCodec.encode(part), KeyFilter.hashKeys(part, aggregation.stateKeys()))));
        return new SealedStates(encodeBatch(BatchChunks.filterRows(states, row -> !extrema.isNull(row))), parts);
    }

    /** Merges all states into {@code target}. */
    void mergeAllStates(Aggregation aggregation, AggregationTable target) {
        target.importState(decodeRequiredStates());
        dependentParts.forEach(
                part -> mergeDependentStates(BatchCodec.decode(part.encodedStates()), aggregation, target));
    }

    /** Merges at least the groups of a window that have a value beyond the cutoff into {@code target}. */
    static void mergeWindow(List<SealedStates> blocks, Aggregation aggregation, AggregationTable target) {
        List<DependentStates> parts =
                blocks.stream().flatMap(block -> block.dependentParts.stream()).toList();
        KeyFilter keys = new KeyFilter(
                parts.stream().mapToLong(part -> part.keyHashes().length).sum(), 1);
        for (SealedStates block : blocks) {
            Batch states = block.decodeRequiredStates();
            target.importState(states);
            if (!parts.isEmpty()) {
                for (char hash : KeyFilter.hashKeys(states, aggregation.stateKeys())) {
                    keys.addKey(hash);
                }
            }
        }
        for (int index = 0; index < parts.size() && target.getGroupCount() > 0; index++) {
            DependentStates part = parts.get(index);
            RowSelection.forEachBlock(
                    part.keyHashes().length,
                    (from, to, rows) -> keys.selectRows(part.keyHashes(), from, to, rows),
                    selection -> mergeDependentStates(
                            BatchCodec.decodeRows(part.encodedStates(), selection.rows(), selection.count()),
                            aggregation,
                            target));
        }
    }

    /** Appends the encoded form to {@code output}, without copying the states. */
    void appendEncoding(List<ChunkedBytes> output) {
        WireWriter header = new WireWriter();
        header.writeVarLong(requiredStates.length);
        header.writeList(dependentParts, (writer, part) -> writer.writeVarLong(part.encodedStates().length));
        output.add(header.toChunks());
        output.add(ChunkedBytes.wrapArray(requiredStates));
        dependentParts.forEach(part -> output.add(ChunkedBytes.wrapArray(part.encodedStates())));
    }

    static SealedStates readStates(WireReader reader, Aggregation aggregation) {
        int requiredLength = reader.readVarInt();
        List<Integer> dependentLengths = reader.readList(WireReader::readVarInt);
        byte[] requiredStates = reader.readRaw(requiredLength);
        List<DependentStates> parts = new ArrayList<>();
        for (int length : dependentLengths) {
            byte[] encodedStates = reader.readRaw(length);
            parts.add(new DependentStates(
                    encodedStates, KeyFilter.hashKeys(BatchCodec.decode(encodedStates), aggregation.stateKeys())));
        }
        return new SealedStates(requiredStates, parts);
    }

    /** Reads a pane of checkpoint version 3, which has no dependent states. */
    static SealedStates readUndividedStates(WireReader reader) {
        return new SealedStates(reader.readBytes(), List.of());
    }

    long estimateBytes() {
        long total = (long) requiredStates.length + PART_OVERHEAD_BYTES;
        for (DependentStates part : dependentParts) {
            total += part.encodedStates().length
                    + (long) Character.BYTES * part.keyHashes().length
                    + PART_OVERHEAD_BYTES;
        }
        return total;
    }

    private Batch decodeRequiredStates() {
        return BatchChunks.readBatch(new WireReader(requiredStates));
    }

    private static void mergeDependentStates(Batch states, Aggregation aggregation, AggregationTable target) {
        boolean[] nulls = new boolean[states.rowCount()];
        Arrays.fill(nulls, true);
        states.columns()[aggregation.findCutoffColumn()] = new Column.Doubles(new double[nulls.length], nulls);
        target.importState(states);
    }

    private static byte[] encodeBatch(Batch states) {
        WireWriter writer = new WireWriter(Math.toIntExact(states.estimateBytes()));
        BatchChunks.writeBatch(writer, states);
        return writer.toByteArray();
    }
}
