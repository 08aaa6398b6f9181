package org.australis.engine.aggregate;

import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchCodec;
import org.australis.core.batch.Column;
import org.australis.core.wire.ChunkedBytes;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.state.BatchChunks;
import org.australis.engine.state.RowSelection;
import org.australis.engine.state.ScratchArrays;

/**
 * The immutable, encoded states of a pane or of a block of panes. A state without a value beyond an {@link AggregateCall#cutoff} is
 * <em>dependent</em>: a window needs it only if another pane has such a value for its key. It is decoded only then.
 */
final class SealedStates {
    private static final int PART_OVERHEAD_BYTES = 96;
    private static final char[] NO_HASHES = {};

    /** The form of a checkpoint: the lengths of the parts, the required states, and the dependent ones. */
    private final byte[] encoding;

    /** Has no hashes if the aggregation has no cutoff. */
    private final Part requiredPart;

    /** Their cutoff column is a constant INT, which takes no space. */
    private final List<Part> dependentParts;

    /** A range of {@link #encoding}, with the {@link KeyFilter} hash of each state in it. */
    private record Part(int offset, int length, char[] keyHashes) {}

    /** Returns the key hashes of the part with the given index, of which the required part has 0. */
    private interface HashSource {
        char[] getHashes(int partIndex, WireReader part);
    }

    private SealedStates(byte[] encoding, HashSource hashSource) {
        this.encoding = encoding;
        WireReader reader = new WireReader(encoding);
        List<Part> parts = new ArrayList<>();
        for (int length : readPartLengths(reader)) {
            parts.add(
                    new Part(reader.position(), length, hashSource.getHashes(parts.size(), reader.readSlice(length))));
        }
        requiredPart = parts.removeFirst();
        dependentParts = List.copyOf(parts);
    }

    static SealedStates encodeStates(Batch states, Aggregation aggregation) {
        int cutoffColumn = aggregation.findCutoffColumn();
        boolean[] isDependent = cutoffColumn < 0 || states.columns().length > BatchCodec.MAX_COLUMN_COUNT
                ? null
                : states.getColumn(cutoffColumn).nulls();
        Batch requiredStates = isDependent == null ? states : BatchChunks.filterRows(states, row -> !isDependent[row]);
        WireWriter requiredWriter = WireWriter.createChunked(Math.toIntExact(requiredStates.estimateBytes()));
        BatchChunks.writeBatch(requiredWriter, requiredStates);
        List<ChunkedBytes> parts = new ArrayList<>(List.of(requiredWriter.toChunks()));
        List<char[]> hashes = new ArrayList<>(List.of(hashKeys(requiredStates, aggregation)));
        if (isDependent != null) {
            RowSelection.forEachBlock(
                    states.rowCount(),
                    (from, to, rows) -> selectFlaggedRows(isDependent, from, to, rows),
                    selection -> encodeDependentStates(states, selection, aggregation, parts, hashes));
        }
        return new SealedStates(joinParts(parts), (index, _) -> hashes.get(index));
    }

    private static int selectFlaggedRows(boolean[] flags, int from, int to, int[] rows) {
        int count = 0;
        for (int row = from; row < to; row++) {
            if (flags[row]) {
                rows[count++] = row;
            }
        }
        return count;
    }

    private static void encodeDependentStates(
            Batch states,
            RowSelection selection,
            Aggregation aggregation,
            List<ChunkedBytes> parts,
            List<char[]> hashes) {
        try (ScratchArrays scratch = new ScratchArrays(selection.count(), false)) {
            int[] zeros = scratch.acquireInts();
            Arrays.fill(zeros, 0, selection.count(), 0);
            int cutoffColumn = aggregation.findCutoffColumn();
            Column[] columns = new Column[states.columns().length];
            for (int index = 0; index < columns.length; index++) {
                columns[index] = index == cutoffColumn
                        ? new Column.Ints(zeros, null)
                        : scratch.gatherColumn(states.getColumn(index), selection.rows());
            }
            // A merge reads no result times. With the pane starts as times, the encoding has no array for them.
            BatchChunks.emitChunks(
                    new Batch(selection.count(), ((Column.Longs) columns[0]).values(), columns), part -> {
                        // Most integer columns of states are constant or small, so the buffer has half of the decoded
                        // size.
                        WireWriter writer = new WireWriter(Math.toIntExact(part.estimateBytes() / 2));
                        BatchCodec.write(writer, part);
                        parts.add(writer.toChunks());
                        hashes.add(hashKeys(part, aggregation));
                    });
        }
    }

    /** Returns the encoding of the required part and the dependent parts that follow it in {@code parts}. */
    private static byte[] joinParts(List<ChunkedBytes> parts) {
        WireWriter header = new WireWriter();
        header.writeVarLong(parts.getFirst().getSize());
        header.writeList(parts.subList(1, parts.size()), (writer, part) -> writer.writeVarLong(part.getSize()));
        return ChunkedBytes.concatenateParts(List.of(header.toChunks(), ChunkedBytes.concatenateParts(parts)))
                .toByteArray();
    }

    private static List<Integer> readPartLengths(WireReader reader) {
        List<Integer> lengths = new ArrayList<>(List.of(reader.readVarInt()));
        lengths.addAll(reader.readList(WireReader::readVarInt));
        return lengths;
    }

    private static char[] hashKeys(Batch states, Aggregation aggregation) {
        return aggregation.findCutoffColumn() < 0 || states.isEmpty()
                ? NO_HASHES
                : KeyFilter.hashKeys(states, aggregation.stateKeys());
    }

    /** Returns the keys for which a window over {@code blocks} needs dependent states. */
    static KeyFilter findRequiredKeys(Collection<SealedStates> blocks) {
        long dependentCount = 0;
        for (SealedStates block : blocks) {
            dependentCount += block.countDependentStates();
        }
        KeyFilter keys = new KeyFilter(dependentCount, 1);
        if (dependentCount > 0) {
            for (SealedStates block : blocks) {
                for (char hash : block.requiredPart.keyHashes()) {
                    keys.addKey(hash);
                }
            }
        }
        return keys;
    }

    /** Merges the required states, and the dependent ones that pass {@code keys}, into {@code target}. */
    void mergeStates(KeyFilter keys, Aggregation aggregation, AggregationTable target) {
        target.importState(BatchChunks.readBatch(openPart(requiredPart)));
        for (Part part : keys.isEmpty() ? List.<Part>of() : dependentParts) {
            RowSelection.forEachBlock(
                    part.keyHashes().length,
                    (from, to, rows) -> keys.selectRows(part.keyHashes(), from, to, rows),
                    selection -> mergeDependentStates(
                            BatchCodec.decodeRows(openPart(part), selection.rows(), selection.count()),
                            aggregation,
                            target));
        }
    }

    /** Merges all states into {@code target}. */
    void mergeAllStates(Aggregation aggregation, AggregationTable target) {
        target.importState(BatchChunks.readBatch(openPart(requiredPart)));
        dependentParts.forEach(part -> mergeDependentStates(BatchCodec.read(openPart(part)), aggregation, target));
    }

    /** Returns the form that {@link #readStates} reads. The caller must not modify it. */
    byte[] getEncoding() {
        return encoding;
    }

    /** Returns the key hashes for {@link #wrapEncoding}. */
    byte[] encodeHashes() {
        WireWriter writer =
                new WireWriter(Character.BYTES * countHashes() + Integer.BYTES * (1 + dependentParts.size()));
        writeHashes(writer, requiredPart);
        dependentParts.forEach(part -> writeHashes(writer, part));
        return writer.array();
    }

    private static void writeHashes(WireWriter writer, Part part) {
        writer.writeInt(part.keyHashes().length);
        writer.reserve(Character.BYTES * part.keyHashes().length).asCharBuffer().put(part.keyHashes());
    }

    /** Retains {@code encoding} without decoding a state. {@code hashes} has the result of {@link #encodeHashes}. */
    static SealedStates wrapEncoding(byte[] encoding, WireReader hashes) {
        return new SealedStates(encoding, (_, _) -> {
            CharBuffer view =
                    hashes.readView((long) Character.BYTES * hashes.readInt()).asCharBuffer();
            char[] keyHashes = new char[view.remaining()];
            view.get(keyHashes);
            return keyHashes;
        });
    }

    static SealedStates readStates(WireReader reader, Aggregation aggregation) {
        WireReader header = reader.duplicate();
        long bodyLength =
                readPartLengths(header).stream().mapToLong(Integer::longValue).sum();
        return indexEncoding(
                reader.readRaw(Math.toIntExact(header.position() - reader.position() + bodyLength)), aggregation);
    }

    /** Reads a pane of checkpoint version 3, which has no dependent states. */
    static SealedStates readUndividedStates(WireReader reader, Aggregation aggregation) {
        return indexEncoding(joinParts(List.of(reader.readChunks())), aggregation);
    }

    private static SealedStates indexEncoding(byte[] encoding, Aggregation aggregation) {
        return new SealedStates(
                encoding,
                (index, part) -> aggregation.findCutoffColumn() < 0
                        ? NO_HASHES
                        : hashKeys(index == 0 ? BatchChunks.readBatch(part) : BatchCodec.read(part), aggregation));
    }

    /** Returns the number of states, or 0 if the aggregation has no cutoff. */
    int countHashes() {
        return requiredPart.keyHashes().length + countDependentStates();
    }

    long estimateBytes() {
        return encoding.length
                + (long) Character.BYTES * countHashes()
                + PART_OVERHEAD_BYTES * (1L + dependentParts.size());
    }

    private int countDependentStates() {
        int count = 0;
        for (int index = 0; index < dependentParts.size(); index++) {
            count += dependentParts.get(index).keyHashes().length;
        }
        return count;
    }

    private WireReader openPart(Part part) {
        return new WireReader(encoding, part.offset(), part.length());
    }

    private static void mergeDependentStates(Batch states, Aggregation aggregation, AggregationTable target) {
        boolean[] nulls = new boolean[states.rowCount()];
        Arrays.fill(nulls, true);
        states.columns()[aggregation.findCutoffColumn()] = new Column.Doubles(new double[nulls.length], nulls);
        target.importState(states);
    }
}
