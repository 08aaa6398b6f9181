package org.australis.catalog.raft;

import io.microraft.model.log.SnapshotChunk;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.australis.catalog.ByteSlices;
import org.jspecify.annotations.Nullable;

/** Converts between the chunks in which a snapshot travels and the single chunk in which it is stored. */
final class SnapshotChunks {
    /** MicroRaft can take a snapshot of its own while it receives a later one. */
    private final NavigableMap<Long, NavigableMap<Integer, byte[]>> slicesBySnapshotIndex = new TreeMap<>();

    static List<byte[]> splitBytes(byte[] snapshot) {
        return ByteSlices.splitBytes(snapshot, RaftMessageCodec.MAX_PAYLOAD_BYTES);
    }

    static List<SnapshotChunk> splitSnapshot(SnapshotChunk snapshot) {
        List<byte[]> slices = splitBytes((byte[]) snapshot.getOperation());
        return IntStream.range(0, slices.size())
                .mapToObj(index -> createChunk(snapshot, slices.get(index), index, slices.size()))
                .toList();
    }

    /** Returns the whole snapshot if {@code chunk} completes it, and otherwise null. */
    @Nullable
    SnapshotChunk addChunk(SnapshotChunk chunk) {
        NavigableMap<Integer, byte[]> slices =
                slicesBySnapshotIndex.computeIfAbsent(chunk.getIndex(), _ -> new TreeMap<>());
        slices.put(chunk.getSnapshotChunkIndex(), (byte[]) chunk.getOperation());
        if (slices.size() < chunk.getSnapshotChunkCount()) {
            return null;
        }
        slicesBySnapshotIndex.headMap(chunk.getIndex(), true).clear();
        return createChunk(chunk, ByteSlices.joinSlices(List.copyOf(slices.values())), 0, 1);
    }

    void deleteChunks(long snapshotIndex) {
        slicesBySnapshotIndex.remove(snapshotIndex);
    }

    void clear() {
        slicesBySnapshotIndex.clear();
    }

    private static SnapshotChunk createChunk(SnapshotChunk template, byte[] bytes, int chunkIndex, int chunkCount) {
        return RaftLogCodec.MODELS
                .createSnapshotChunkBuilder()
                .setIndex(template.getIndex())
                .setTerm(template.getTerm())
                .setGroupMembersView(template.getGroupMembersView())
                .setOperation(bytes)
                .setSnapshotChunkIndex(chunkIndex)
                .setSnapshotChunkCount(chunkCount)
                .build();
    }
}
