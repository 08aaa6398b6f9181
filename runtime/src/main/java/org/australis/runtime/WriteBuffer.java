package org.australis.runtime;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The unwritten and the most recently written bytes of all files, in write order. They are outside the heap, where they
 * would be promoted and cause full collections. It grows while the disk is behind, and then keeps its size as cache.
 *
 * <p>Invariant: a page is reused only after all of its bytes have been written, and then leaves every {@link Index}.
 */
final class WriteBuffer {
    static final int PAGE_BYTES = 256 << 10;

    /** A range of a file that starts at {@code position}, and is at {@code pageOffset} of {@code page}. */
    record Extent(Index index, long position, Page page, int pageOffset, int length) {
        long getEnd() {
            return position + length;
        }

        /** Copies the file's bytes from {@code from} on. The writer may call it until the extent has been written. */
        void copyTo(long from, byte[] target, int offset, int byteCount) {
            page.bytes.get(pageOffset + (int) (from - position), target, offset, byteCount);
        }
    }

    /** A queued append, which the event loop may extend until the writer has started it. */
    static final class PendingAppend {
        private Extent extent;
        private boolean isSealed;

        PendingAppend(Extent extent) {
            this.extent = extent;
        }

        /** {@code next} must continue the same file. */
        synchronized boolean tryExtend(Extent next) {
            if (isSealed
                    || !next.page().equals(extent.page())
                    || next.pageOffset() != extent.pageOffset() + extent.length()) {
                return false;
            }
            extent = new Extent(
                    extent.index(),
                    extent.position(),
                    extent.page(),
                    extent.pageOffset(),
                    extent.length() + next.length());
            return true;
        }

        synchronized Extent sealExtent() {
            isSealed = true;
            return extent;
        }
    }

    /** A unit of allocation and of eviction. */
    static final class Page {
        private final ByteBuffer bytes = ByteBuffer.allocateDirect(PAGE_BYTES);
        private final List<Extent> extents = new ArrayList<>();
        private int usedBytes;
        /** The offset in the {@link WriteQueue} at which the page has been written, or MAX_VALUE while it is filled. */
        private long writtenOffset;
    }

    /** Reads a range of a file that is not in the buffer. */
    interface GapReader {
        void read(long position, byte[] target, int offset, int length);
    }

    /** The extents of one file. They do not overlap, and each has the current content of its range. */
    static final class Index {
        private final NavigableMap<Long, Extent> extentsByPosition = new TreeMap<>();

        void read(long position, byte[] target, int offset, int length, GapReader gapReader) {
            long end = position + length;
            for (long from = position; from < end; ) {
                Map.Entry<Long, Extent> entry = extentsByPosition.floorEntry(from);
                int targetOffset = offset + (int) (from - position);
                long to;
                if (entry != null && entry.getValue().getEnd() > from) {
                    to = Math.min(end, entry.getValue().getEnd());
                    entry.getValue().copyTo(from, target, targetOffset, (int) (to - from));
                } else {
                    Long nextPosition = extentsByPosition.higherKey(from);
                    to = nextPosition == null ? end : Math.min(end, nextPosition);
                    gapReader.read(from, target, targetOffset, (int) (to - from));
                }
                from = to;
            }
        }

        boolean contains(long from, long to) {
            for (long position = from; position < to; ) {
                Map.Entry<Long, Extent> entry = extentsByPosition.floorEntry(position);
                if (entry == null || entry.getValue().getEnd() <= position) {
                    return false;
                }
                position = entry.getValue().getEnd();
            }
            return true;
        }

        boolean intersects(long from, long to) {
            Map.Entry<Long, Extent> entry = extentsByPosition.lowerEntry(to);
            return entry != null && entry.getValue().getEnd() > from;
        }

        void removeRange(long from, long to) {
            splitAt(from);
            splitAt(to);
            extentsByPosition.subMap(from, to).clear();
        }

        private void splitAt(long position) {
            Map.Entry<Long, Extent> entry = extentsByPosition.lowerEntry(position);
            if (entry != null && entry.getValue().getEnd() > position) {
                Extent extent = entry.getValue();
                int length = (int) (position - extent.position());
                add(new Extent(this, extent.position(), extent.page(), extent.pageOffset(), length));
                add(new Extent(this, position, extent.page(), extent.pageOffset() + length, extent.length() - length));
            }
        }

        private void add(Extent extent) {
            extentsByPosition.put(extent.position(), extent);
            extent.page().extents.add(extent);
        }
    }

    private final WriteQueue queue;
    private final int cachePageCount;
    private final List<Page> pages = new ArrayList<>();

    /** {@code cacheBytes} of written data stay readable, however much is unwritten. */
    WriteBuffer(WriteQueue queue, long cacheBytes) {
        this.queue = queue;
        cachePageCount = Math.toIntExact(cacheBytes / PAGE_BYTES);
    }

    /** Stores as many of the bytes as fit in one page. Queue the write of the result before the next call. */
    Extent store(Index index, long position, byte[] bytes, int offset, int length) {
        Page page = pages.isEmpty() || pages.getLast().usedBytes >= PAGE_BYTES ? startPage() : pages.getLast();
        Extent extent =
                new Extent(index, position, page, page.usedBytes, Math.min(length, PAGE_BYTES - page.usedBytes));
        page.bytes.put(page.usedBytes, bytes, offset, extent.length());
        // The minimum bounds the number of extents, which are on the heap.
        page.usedBytes += Math.max(extent.length(), WriteQueue.OPERATION_OVERHEAD_BYTES);
        index.removeRange(position, extent.getEnd());
        index.add(extent);
        return extent;
    }

    private Page startPage() {
        if (!pages.isEmpty()) {
            pages.getLast().writtenOffset = queue.getSubmittedOffset();
            queue.wakeWriter();
        }
        boolean isCacheFull =
                pages.size() > cachePageCount && pages.get(cachePageCount).writtenOffset <= queue.getCompletedOffset();
        Page page = isCacheFull ? pages.removeFirst() : new Page();
        page.extents.forEach(extent -> extent.index().extentsByPosition.remove(extent.position(), extent));
        page.extents.clear();
        page.usedBytes = 0;
        page.writtenOffset = Long.MAX_VALUE;
        pages.add(page);
        return page;
    }
}
