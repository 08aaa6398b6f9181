package org.australis.core.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SpanSetTest {
    @Test
    void matchesABitSetUnderRandomUpdates() {
        SplittableRandom random = new SplittableRandom(1);
        SpanSet spans = new SpanSet();
        BitSet expected = new BitSet();
        for (int step = 0; step < 20_000; step++) {
            int from = random.nextInt(60);
            int to = from + random.nextInt(12);
            boolean adds = random.nextBoolean();
            expected.set(from, to, adds);
            if (adds) {
                spans.add(from, to);
            } else {
                spans.remove(from, to);
            }
            int probe = random.nextInt(70);
            assertThat(spans.findContiguousEnd(probe)).isEqualTo(expected.nextClearBit(probe));
            BitSet actual = new BitSet();
            actual.set(0, 80);
            spans.findGaps(0, 80).forEach(gap -> actual.clear((int) gap.from(), (int) gap.to()));
            assertThat(actual).isEqualTo(expected);
        }
    }

    @Test
    void sentinelsAbsorbDurations() {
        assertThat(Timestamps.add(Timestamps.BEGINNING, 5)).isEqualTo(Timestamps.BEGINNING);
        assertThat(Timestamps.subtract(Timestamps.END, 5)).isEqualTo(Timestamps.END);
        assertThat(Timestamps.subtract(7, Timestamps.END)).isEqualTo(Timestamps.BEGINNING);
        assertThat(Timestamps.add(Timestamps.END - 1, 5)).isEqualTo(Timestamps.END);
    }
}
