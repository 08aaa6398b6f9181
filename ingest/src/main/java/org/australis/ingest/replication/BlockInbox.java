package org.australis.ingest.replication;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.australis.core.io.Capacities;
import org.australis.ingest.log.RecordBlock;
import org.jspecify.annotations.Nullable;

/**
 * The blocks that a backup has received and not yet appended. The window of their transfer bounds them. They are outside
 * the heap, where they would be promoted and cause full collections.
 */
final class BlockInbox {
    private static final int PAGES_PER_BUFFER = 4;

    private record StoredBlock(int length, int rawLength, List<ByteBuffer> pages) {}

    private final Map<Long, StoredBlock> blocksByFirstIndex = new HashMap<>();
    private final Deque<ByteBuffer> freePages = new ArrayDeque<>();
    private final byte[] buffer;

    private final TransferMemory memory;
    private long allocatedBytes;

    BlockInbox(Capacities capacities, TransferMemory memory) {
        this.memory = memory;
        buffer = new byte[EntryBlock.getBufferBytes(capacities)];
    }

    boolean isEmpty() {
        return blocksByFirstIndex.isEmpty();
    }

    /** Copies the bytes of {@code block}. Throws like {@link TransferMemory#reserveInboxBytes}. */
    void addBlock(EntryBlock block) {
        List<ByteBuffer> pages = new ArrayList<>();
        block.bytes().forEachChunk((bytes, offset, length) -> {
            for (int copiedCount = 0; copiedCount < length; ) {
                if (pages.isEmpty() || !pages.getLast().hasRemaining()) {
                    pages.add(allocatePage());
                }
                int count = Math.min(length - copiedCount, pages.getLast().remaining());
                pages.getLast().put(bytes, offset + copiedCount, count);
                copiedCount += count;
            }
        });
        blocksByFirstIndex.put(block.firstIndex(), new StoredBlock(block.bytes().getSize(), block.rawLength(), pages));
    }

    /** Returns the block at {@code firstIndex}, which is valid until the next call, or null if it is absent. Throws CORRUPT. */
    @Nullable
    RecordBlock takeBlock(long firstIndex) {
        StoredBlock block = blocksByFirstIndex.remove(firstIndex);
        if (block == null) {
            return null;
        }
        byte[] bytes = block.length() <= buffer.length ? buffer : new byte[block.length()];
        int offset = 0;
        for (ByteBuffer page : block.pages()) {
            page.get(0, bytes, offset, page.position());
            offset += page.position();
            freePages.push(page.clear());
        }
        return EntryBlock.decodeRecords(bytes, block.length(), block.rawLength());
    }

    void close() {
        memory.releaseInboxBytes(allocatedBytes);
    }

    private ByteBuffer allocatePage() {
        if (!freePages.isEmpty()) {
            return freePages.pop();
        }
        int pageBytes = Math.ceilDiv(buffer.length, PAGES_PER_BUFFER);
        memory.reserveInboxBytes(pageBytes);
        allocatedBytes += pageBytes;
        return ByteBuffer.allocateDirect(pageBytes);
    }
}
