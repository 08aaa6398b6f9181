package org.australis.engine.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ValueIndexTest {
    @Test
    void lookupsEqualThoseOfATreeMapWhileItGrowsAndShrinks() {
        SplittableRandom random = new SplittableRandom(1);
        TreeMap<Long, Integer> expected = new TreeMap<>();
        ValueIndex index = new ValueIndex();
        for (int step = 0; step < 60_000; step++) {
            long code = random.nextLong(-500, 500);
            assertThat(index.findBelow(code, true)).isEqualTo(convertEntry(expected.floorEntry(code)));
            assertThat(index.findBelow(code, false)).isEqualTo(convertEntry(expected.lowerEntry(code)));
            assertThat(index.findAbove(code)).isEqualTo(convertEntry(expected.higherEntry(code)));
            if (step % 20_000 < 8000 && random.nextInt(3) > 0) {
                assertThat(index.putRow(code, step)).isEqualTo(expected.put(code, step) == null);
            } else if (expected.remove(code) != null) {
                index.removeCode(code);
            }
        }
    }

    private static ValueIndex.Entry convertEntry(Map.Entry<Long, Integer> entry) {
        return entry == null ? null : new ValueIndex.Entry(entry.getKey(), entry.getValue());
    }
}
