package org.australis.ingest.log;

import java.util.Arrays;
import java.util.BitSet;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A set of stream indexes, with the methods of {@link BitSet}. It stores only the words from its first element to its last, so the set of
 * one stream or one site takes constant memory and time however many streams the table has. An operation on two sets passes over the
 * words that they have in common, or those of the result.
 *
 * <p>A set is never modified once it is shared, and any thread may then read it. So the result of {@link #uniteSets}, {@link #intersectSets}
 * and {@link #subtractSet} may be one of the arguments, and must not be modified.
 */
public final class StreamSet {
    private static final int WORD_SHIFT = 6;
    private static final long[] NO_WORDS = {};

    public static final StreamSet EMPTY = new StreamSet();

    /** {@code words[0]} holds the indexes from {@code 64 * baseWord} on. It is zero outside {@code [startWord, endWord)}. */
    private long[] words = NO_WORDS;

    private int baseWord;

    /** The first and the last word of {@code [startWord, endWord)} are not zero. Both are 0 in an empty set. */
    private int startWord;

    private int endWord;

    public static StreamSet fromIndexes(int... indexes) {
        StreamSet set = new StreamSet();
        for (int index : indexes) {
            set.set(index);
        }
        return set;
    }

    public static StreamSet fromRange(int from, int to) {
        StreamSet set = new StreamSet();
        set.set(from, to);
        return set;
    }

    public static StreamSet fromBitSet(BitSet bits) {
        StreamSet set = new StreamSet();
        set.words = bits.toLongArray();
        set.endWord = set.words.length;
        set.trimWords();
        return set;
    }

    public static StreamSet uniteSets(StreamSet first, StreamSet second) {
        if (first.isEmpty() || second.isEmpty()) {
            return first.isEmpty() ? second : first;
        }
        StreamSet result =
                first.copyWords(Math.min(first.startWord, second.startWord), Math.max(first.endWord, second.endWord));
        result.or(second);
        return result;
    }

    public static StreamSet intersectSets(StreamSet first, StreamSet second) {
        if (!first.intersects(second)) {
            return EMPTY;
        }
        StreamSet result =
                first.copyWords(Math.max(first.startWord, second.startWord), Math.min(first.endWord, second.endWord));
        result.and(second);
        return result;
    }

    public static StreamSet subtractSet(StreamSet set, StreamSet removed) {
        if (!set.intersects(removed)) {
            return set;
        }
        StreamSet result = set.createCopy();
        result.andNot(removed);
        return result;
    }

    public static boolean isSubset(StreamSet subset, StreamSet set) {
        for (int word = subset.startWord; word < subset.endWord; word++) {
            if ((subset.words[word - subset.baseWord] & ~set.getWord(word)) != 0) {
                return false;
            }
        }
        return true;
    }

    public StreamSet createCopy() {
        return copyWords(startWord, endWord);
    }

    /** Returns a new set of {@code index + distance} for each element in {@code [from, to)}. No result may be negative. */
    public StreamSet shiftRange(int from, int to, int distance) {
        StreamSet result = new StreamSet();
        int first = nextSetBit(from);
        int end = Math.min(to, length());
        if (first < 0 || first >= end) {
            return result;
        }
        result.set(first + distance, end + distance);
        for (int word = result.startWord; word < result.endWord; word++) {
            int source = (word << WORD_SHIFT) - distance;
            int sourceWord = source >> WORD_SHIFT;
            // Two shifts, since one of 64 bits would be none.
            result.words[word - result.baseWord] &=
                    (getWord(sourceWord) >>> source) | (getWord(sourceWord + 1) << 1 << ~source);
        }
        result.trimWords();
        return result;
    }

    /** Returns the elements below {@code end}. The result may be this set. */
    public StreamSet selectBelow(int end) {
        return length() <= end ? this : shiftRange(0, end, 0);
    }

    public BitSet toBitSet() {
        long[] allWords = new long[endWord];
        for (int word = startWord; word < endWord; word++) {
            allWords[word] = words[word - baseWord];
        }
        return BitSet.valueOf(allWords);
    }

    public boolean isEmpty() {
        return startWord == endWord;
    }

    /** Returns the largest element plus 1, or 0. */
    public int length() {
        return isEmpty() ? 0 : (endWord << WORD_SHIFT) - Long.numberOfLeadingZeros(words[endWord - 1 - baseWord]);
    }

    /** Returns the number of bits in memory. */
    public int size() {
        return words.length << WORD_SHIFT;
    }

    public int cardinality() {
        int count = 0;
        for (int word = startWord; word < endWord; word++) {
            count += Long.bitCount(words[word - baseWord]);
        }
        return count;
    }

    public boolean get(int index) {
        return (getWord(requireIndex(index) >> WORD_SHIFT) & (1L << index)) != 0;
    }

    /** Returns the first element at or after {@code from}, or -1. */
    public int nextSetBit(int from) {
        int fromWord = requireIndex(from) >> WORD_SHIFT;
        for (int word = Math.max(fromWord, startWord); word < endWord; word++) {
            long bits = words[word - baseWord] & (word == fromWord ? -1L << from : -1L);
            if (bits != 0) {
                return (word << WORD_SHIFT) + Long.numberOfTrailingZeros(bits);
            }
        }
        return -1;
    }

    /** Returns the first index at or after {@code from} that is no element. */
    public int nextClearBit(int from) {
        int word = requireIndex(from) >> WORD_SHIFT;
        long bits = ~getWord(word) & (-1L << from);
        while (bits == 0) {
            bits = ~getWord(++word);
        }
        return (word << WORD_SHIFT) + Long.numberOfTrailingZeros(bits);
    }

    public IntStream stream() {
        return IntStream.iterate(nextSetBit(0), index -> index >= 0, index -> nextSetBit(index + 1));
    }

    public boolean intersects(StreamSet other) {
        for (int word = Math.max(startWord, other.startWord), end = Math.min(endWord, other.endWord);
                word < end;
                word++) {
            if ((words[word - baseWord] & other.words[word - other.baseWord]) != 0) {
                return true;
            }
        }
        return false;
    }

    public void set(int index) {
        set(index, index + 1);
    }

    public void set(int index, boolean isElement) {
        if (isElement) {
            set(index);
        } else {
            clear(index);
        }
    }

    /** Adds {@code [from, to)}. */
    public void set(int from, int to) {
        if (requireIndex(from) >= to) {
            return;
        }
        int firstWord = from >> WORD_SHIFT;
        int lastWord = (to - 1) >> WORD_SHIFT;
        extendWords(firstWord, lastWord + 1);
        for (int word = firstWord; word <= lastWord; word++) {
            words[word - baseWord] |= (word == firstWord ? -1L << from : -1L) & (word == lastWord ? -1L >>> -to : -1L);
        }
    }

    public void clear(int index) {
        if (get(index)) {
            words[(index >> WORD_SHIFT) - baseWord] &= ~(1L << index);
            trimWords();
        }
    }

    public void clear() {
        and(EMPTY);
    }

    public void or(StreamSet other) {
        if (!other.isEmpty()) {
            extendWords(other.startWord, other.endWord);
            for (int word = other.startWord; word < other.endWord; word++) {
                words[word - baseWord] |= other.words[word - other.baseWord];
            }
        }
    }

    public void and(StreamSet other) {
        for (int word = startWord; word < endWord; word++) {
            words[word - baseWord] &= other.getWord(word);
        }
        trimWords();
    }

    public void andNot(StreamSet other) {
        for (int word = Math.max(startWord, other.startWord), end = Math.min(endWord, other.endWord);
                word < end;
                word++) {
            words[word - baseWord] &= ~other.words[word - other.baseWord];
        }
        trimWords();
    }

    @Override
    public boolean equals(@Nullable Object object) {
        return object == this
                || (object instanceof StreamSet other
                        && startWord == other.startWord
                        && endWord == other.endWord
                        && (isEmpty()
                                || Arrays.equals(
                                        words,
                                        startWord - baseWord,
                                        endWord - baseWord,
                                        other.words,
                                        startWord - other.baseWord,
                                        endWord - other.baseWord)));
    }

    @Override
    public int hashCode() {
        int hash = startWord;
        for (int word = startWord; word < endWord; word++) {
            long bits = words[word - baseWord];
            // The first element tells the sets of single streams apart, and the hash of a full word is 0.
            hash = 67 * hash + Long.numberOfTrailingZeros(bits) + Long.hashCode(bits * 0x9E3779B97F4A7C15L);
        }
        return hash;
    }

    @Override
    public String toString() {
        StringJoiner text = new StringJoiner(", ", "{", "}");
        for (int start = nextSetBit(0), end; start >= 0; start = nextSetBit(end)) {
            end = nextClearBit(start);
            text.add(end == start + 1 ? Integer.toString(start) : start + " to " + (end - 1));
        }
        return text.toString();
    }

    private long getWord(int word) {
        return word >= startWord && word < endWord ? words[word - baseWord] : 0;
    }

    /** Returns a set with the elements in the words {@code [start, end)}, and capacity for all of those words. */
    private StreamSet copyWords(int start, int end) {
        StreamSet copy = new StreamSet();
        int first = Math.max(start, startWord);
        int limit = Math.min(end, endWord);
        if (first < limit) {
            copy.words = new long[end - start];
            copy.baseWord = start;
            System.arraycopy(words, first - baseWord, copy.words, first - start, limit - first);
            copy.startWord = first;
            copy.endWord = limit;
            copy.trimWords();
        }
        return copy;
    }

    /** Makes {@code [startWord, endWord)} contain {@code [start, end)}. The caller must set bits in the first and the last of those words. */
    @SuppressWarnings("ReferenceEquality")
    private void extendWords(int start, int end) {
        if (this == EMPTY) {
            throw new IllegalStateException("cannot modify StreamSet.EMPTY");
        }
        int newStart = isEmpty() ? start : Math.min(start, startWord);
        int newEnd = Math.max(end, endWord);
        if (newStart < baseWord || newEnd > baseWord + words.length) {
            int length = Math.max(newEnd - newStart, 2 * (endWord - startWord));
            int newBase = newStart < startWord ? Math.max(0, newEnd - length) : newStart;
            long[] newWords = new long[length];
            if (!isEmpty()) {
                System.arraycopy(words, startWord - baseWord, newWords, startWord - newBase, endWord - startWord);
            }
            words = newWords;
            baseWord = newBase;
        }
        startWord = newStart;
        endWord = newEnd;
    }

    private void trimWords() {
        while (endWord > startWord && words[endWord - 1 - baseWord] == 0) {
            endWord--;
        }
        while (startWord < endWord && words[startWord - baseWord] == 0) {
            startWord++;
        }
        if (startWord == endWord && endWord > 0) {
            startWord = 0;
            endWord = 0;
        }
    }

    private static int requireIndex(int index) {
        if (index < 0) {
            throw new IndexOutOfBoundsException("stream index " + index + " is negative");
        }
        return index;
    }
}
