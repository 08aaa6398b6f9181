package org.australis.ingest.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.BitSet;
import java.util.Random;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

class StreamSetTest {
    private static final int MAX_INDEX = 700;

    private final Random random = new Random(1);

    @Test
    void randomChangesEqualThoseOfABitSet() {
        for (int round = 0; round < 2000; round++) {
            StreamSet set = new StreamSet();
            BitSet expected = new BitSet();
            for (int step = 0; step < 12; step++) {
                applyRandomChange(set, expected);
                assertEqualSets(set, expected);
            }
        }
    }

    @Test
    void operationsOnTwoSetsEqualThoseOfBitSetsAndChangeNeither() {
        for (int round = 0; round < 10_000; round++) {
            BitSet firstBits = drawBits();
            BitSet secondBits = drawBits();
            StreamSet first = StreamSet.fromBitSet(firstBits);
            StreamSet second = StreamSet.fromIndexes(secondBits.stream().toArray());
            int from = random.nextInt(MAX_INDEX);
            int to = from + random.nextInt(MAX_INDEX);
            int distance = random.nextInt(MAX_INDEX) - from;

            assertEqualSets(StreamSet.uniteSets(first, second), combineBits(firstBits, secondBits, BitSet::or));
            assertEqualSets(StreamSet.intersectSets(first, second), combineBits(firstBits, secondBits, BitSet::and));
            BitSet difference = combineBits(firstBits, secondBits, BitSet::andNot);
            assertEqualSets(StreamSet.subtractSet(first, second), difference);
            assertThat(StreamSet.isSubset(first, second)).isEqualTo(difference.isEmpty());
            assertThat(first.intersects(second)).isEqualTo(firstBits.intersects(secondBits));
            assertThat(first.equals(second)).isEqualTo(firstBits.equals(secondBits));
            assertEqualSets(first.selectBelow(from), firstBits.get(0, from));
            assertEqualSets(
                    first.shiftRange(from, to, distance),
                    firstBits.stream()
                            .filter(index -> index >= from && index < to)
                            .map(index -> index + distance)
                            .collect(BitSet::new, BitSet::set, BitSet::or));
            assertEqualSets(first, firstBits);
            assertEqualSets(second, secondBits);
        }
    }

    @Test
    void memoryOfASetDoesNotDependOnItsLargestIndex() {
        StreamSet allStreams = StreamSet.fromRange(0, 60_000);
        StreamSet lastStream = StreamSet.fromIndexes(59_999);

        assertThat(lastStream.size()).isEqualTo(Long.SIZE);
        assertThat(StreamSet.intersectSets(allStreams, lastStream).size()).isEqualTo(Long.SIZE);
    }

    @Test
    void sharedEmptySetRefusesElements() {
        assertThatIllegalStateException().isThrownBy(() -> StreamSet.EMPTY.set(1));
    }

    private void applyRandomChange(StreamSet set, BitSet expected) {
        int index = random.nextInt(MAX_INDEX);
        BitSet other = drawBits();
        switch (random.nextInt(7)) {
            case 0 -> {
                int end = index + random.nextInt(150);
                set.set(index, end);
                expected.set(index, end);
            }
            case 1 -> {
                int element = Math.max(0, expected.nextSetBit(index));
                boolean isElement = random.nextBoolean();
                set.set(element, isElement);
                expected.set(element, isElement);
            }
            case 2, 3 -> {
                set.or(StreamSet.fromBitSet(other));
                expected.or(other);
            }
            case 4 -> {
                set.and(StreamSet.fromBitSet(other));
                expected.and(other);
            }
            case 5 -> {
                set.andNot(StreamSet.fromBitSet(other));
                expected.andNot(other);
            }
            default -> {
                set.clear();
                expected.clear();
            }
        }
    }

    private BitSet drawBits() {
        BitSet bits = new BitSet();
        for (int runCount = random.nextInt(4); runCount > 0; runCount--) {
            int start = random.nextBoolean() ? random.nextInt(MAX_INDEX) : Long.SIZE * random.nextInt(10);
            bits.set(start, start + (random.nextBoolean() ? 1 : random.nextInt(MAX_INDEX / 2)));
        }
        return bits;
    }

    private static BitSet combineBits(BitSet first, BitSet second, BiConsumer<BitSet, BitSet> operation) {
        BitSet result = (BitSet) first.clone();
        operation.accept(result, second);
        return result;
    }

    private void assertEqualSets(StreamSet set, BitSet expected) {
        int index = random.nextInt(2 * MAX_INDEX);
        assertThat(set.toBitSet()).isEqualTo(expected);
        assertThat(set.stream().toArray()).isEqualTo(expected.stream().toArray());
        assertThat(set.createCopy()).isEqualTo(StreamSet.fromBitSet(expected)).hasSameHashCodeAs(set);
        assertThat(set.isEmpty()).isEqualTo(expected.isEmpty());
        assertThat(set.length()).isEqualTo(expected.length());
        assertThat(set.cardinality()).isEqualTo(expected.cardinality());
        assertThat(set.get(index)).isEqualTo(expected.get(index));
        assertThat(set.nextSetBit(index)).isEqualTo(expected.nextSetBit(index));
        assertThat(set.nextClearBit(index)).isEqualTo(expected.nextClearBit(index));
    }
}
