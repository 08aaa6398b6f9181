package org.australis.core.wire;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Pages of direct memory for the payloads that do not fit in the heap. A file would refuse them just when they are needed, because a
 * correction saturates the disk. The memory is allocated on demand, and then reused.
 */
public final class SpillMemory {
    private static final int PAGE_BYTES = 1024;
    private static final int PAGES_PER_SLAB = 256;

    /** A stored payload. */
    public record Location(List<ByteBuffer> slabs, int[] pages, int length) {
        /** Any thread may call it until the payload is released. */
        public ChunkedBytes readPayload() {
            byte[] bytes = new byte[length];
            for (int offset = 0; offset < length; offset += PAGE_BYTES) {
                int page = pages[offset / PAGE_BYTES];
                slabs.get(page / PAGES_PER_SLAB)
                        .get(page % PAGES_PER_SLAB * PAGE_BYTES, bytes, offset, Math.min(PAGE_BYTES, length - offset));
            }
            return ChunkedBytes.wrapArray(bytes);
        }
    }

    private final long maxPageCount;
    private final List<ByteBuffer> slabs = new CopyOnWriteArrayList<>();
    private final IntArrayList freePages = new IntArrayList();
    private int usedPageCount;

    public SpillMemory(long maxBytes) {
        maxPageCount = maxBytes / PAGE_BYTES;
    }

    public long getByteCount() {
        return (long) usedPageCount * PAGE_BYTES;
    }

    /** Returns null if too few pages are free. */
    public @Nullable Location tryWritePayload(ChunkedBytes payload) {
        int pageCount = Math.ceilDiv(payload.getSize(), PAGE_BYTES);
        if (pageCount > maxPageCount - usedPageCount) {
            return null;
        }
        int[] pages = new int[pageCount];
        Arrays.setAll(pages, _ -> allocatePage());
        int[] position = {0};
        payload.forEachChunk((array, offset, length) -> {
            for (int copiedBytes = 0, count; copiedBytes < length; copiedBytes += count, position[0] += count) {
                int page = pages[position[0] / PAGE_BYTES];
                int pageOffset = position[0] % PAGE_BYTES;
                count = Math.min(PAGE_BYTES - pageOffset, length - copiedBytes);
                slabs.get(page / PAGES_PER_SLAB)
                        .put(page % PAGES_PER_SLAB * PAGE_BYTES + pageOffset, array, offset + copiedBytes, count);
            }
        });
        return new Location(slabs, pages, payload.getSize());
    }

    public void releasePayload(Location location) {
        freePages.addElements(freePages.size(), location.pages());
        usedPageCount -= location.pages().length;
    }

    private int allocatePage() {
        int page = freePages.isEmpty() ? usedPageCount : freePages.popInt();
        if (page / PAGES_PER_SLAB == slabs.size()) {
            slabs.add(ByteBuffer.allocateDirect(PAGES_PER_SLAB * PAGE_BYTES));
        }
        usedPageCount++;
        return page;
    }
}
