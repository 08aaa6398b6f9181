package org.australis.engine.store;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.nio.ByteOrder;
import java.util.List;
import org.australis.core.storage.ImmutableFile;
import org.australis.core.storage.ImmutableFileWriter;

/**
 * The first hash, first time and position of each block of a {@link Run}, and a Bloom filter of its hashes. A large one of a file is outside
 * the heap until it is unreachable. It is immutable once its run has it.
 */
final class RunIndex {
    static final int WORDS_PER_BLOCK = 3;

    private static final Cleaner CLEANER = Cleaner.create();
    private static final ValueLayout.OfLong WORD = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final int MAX_HEAP_BYTES = 32 << 10;
    private static final int COPY_BYTES = 64 << 10;

    /** With 5 bits per hash in one word, about 1.2% of other hashes pass. */
    private static final int FILTER_BITS_PER_HASH = 12;

    private final long filterWordCount;
    private final MemorySegment filter;
    private MemorySegment blocks = MemorySegment.NULL;
    private int blockCount;
    private final boolean allowsNativeMemory;

    RunIndex(long filterWordCount, boolean allowsNativeMemory) {
        this.filterWordCount = filterWordCount;
        this.allowsNativeMemory = allowsNativeMemory;
        filter = allocateWords(filterWordCount);
    }

    static long countFilterWords(long hashCount) {
        return hashCount * FILTER_BITS_PER_HASH / Long.SIZE + 1;
    }

    /** Reads what {@link #writeTo} has written at {@code position}. */
    static RunIndex read(ImmutableFile file, long position, int blockCount) {
        long blockWordCount = (long) WORDS_PER_BLOCK * blockCount;
        RunIndex index = new RunIndex((file.getId().size() - position) / Long.BYTES - blockWordCount, true);
        index.blockCount = blockCount;
        index.blocks = index.allocateWords(blockWordCount);
        long nextPosition = position;
        for (MemorySegment segment : List.of(index.blocks, index.filter)) {
            for (long offset = 0; offset < segment.byteSize(); offset += COPY_BYTES) {
                byte[] bytes = file.readBytes(nextPosition, (int) Math.min(COPY_BYTES, segment.byteSize() - offset));
                MemorySegment.copy(bytes, 0, segment, ValueLayout.JAVA_BYTE, offset, bytes.length);
                nextPosition += bytes.length;
            }
        }
        return index;
    }

    void writeTo(ImmutableFileWriter writer) {
        try {
            for (MemorySegment segment : List.of(blocks, filter)) {
                for (long offset = 0; offset < segment.byteSize(); offset += COPY_BYTES) {
                    byte[] bytes = segment.asSlice(offset, Math.min(COPY_BYTES, segment.byteSize() - offset))
                            .toArray(ValueLayout.JAVA_BYTE);
                    writer.appendBytes(bytes, 0, bytes.length);
                }
            }
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    void setBlocks(LongArrayList words) {
        blockCount = words.size() / WORDS_PER_BLOCK;
        blocks = allocateWords(words.size());
        MemorySegment.copy(words.elements(), 0, blocks, WORD, 0, words.size());
    }

    void addHash(long hash) {
        long word = findFilterWord(hash);
        filter.setAtIndex(WORD, word, filter.getAtIndex(WORD, word) | computeFilterMask(hash));
    }

    boolean mayContain(long hash) {
        long mask = computeFilterMask(hash);
        return (getWord(filter, findFilterWord(hash)) & mask) == mask;
    }

    /** Returns the first block that can have an entry with {@code hash} and a time before {@code to}. It searches outwards from {@code guess}. */
    int findBlock(long hash, long to, int guess) {
        int low = guess;
        int high = guess + 1;
        for (int stride = 1; !startsBefore(low, hash, to); stride *= 2) {
            high = low;
            low = Math.max(0, low - stride);
        }
        for (int stride = 1; high < blockCount && startsBefore(high, hash, to); stride *= 2) {
            low = high;
            high = Math.min(blockCount, high + stride);
        }
        while (high - low > 1) {
            int middle = (low + high) >>> 1;
            if (startsBefore(middle, hash, to)) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private boolean startsBefore(int block, long hash, long to) {
        long firstHash = getFirstHash(block);
        return block == 0 || firstHash < hash || (firstHash == hash && getFirstTime(block) >= to);
    }

    long getFirstHash(int block) {
        return getWord(blocks, (long) WORDS_PER_BLOCK * block);
    }

    long getFirstTime(int block) {
        return getWord(blocks, (long) WORDS_PER_BLOCK * block + 1);
    }

    long getPosition(int block) {
        return getWord(blocks, (long) WORDS_PER_BLOCK * block + 2);
    }

    long getByteCount() {
        return blocks.byteSize() + filter.byteSize();
    }

    private long getWord(MemorySegment segment, long index) {
        try {
            return segment.getAtIndex(WORD, index);
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    /** It ascends with the hash, so sorted hashes read and write the filter in order. */
    private long findFilterWord(long hash) {
        return Math.unsignedMultiplyHigh(hash ^ Long.MIN_VALUE, filterWordCount);
    }

    private static long computeFilterMask(long hash) {
        return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18) | 1L << (hash >>> 24);
    }

    /** An automatic arena would count towards the limit of direct buffers, which the network and the write queue need. */
    @SuppressWarnings("MustBeClosedChecker") // The cleaner closes the arena.
    private MemorySegment allocateWords(long wordCount) {
        if (!allowsNativeMemory || wordCount * Long.BYTES <= MAX_HEAP_BYTES) {
            return MemorySegment.ofArray(new long[Math.toIntExact(wordCount)]);
        }
        Arena arena = Arena.ofShared();
        CLEANER.register(this, arena::close);
        return arena.allocate(wordCount * Long.BYTES, Long.BYTES);
    }
}
