package org.australis.ingest.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.australis.ingest.log.StreamSet;
import org.junit.jupiter.api.Test;

class StreamNamesTest {
    @Test
    void cachedListsEqualSingleLookupsWhileNamesAreAddedAndReused() {
        Random random = new Random(1);
        StreamNames names = new StreamNames();
        Map<String, Integer> expectedIndexes = new HashMap<>();
        for (int index = 0; index < 300; index++) {
            String addedName = "s" + random.nextInt(40);
            names.addStream(addedName, index);
            expectedIndexes.put(addedName, index);
            for (int lookup = 0; lookup < 20; lookup++) {
                int first = 10 * random.nextInt(3);
                List<String> list = IntStream.range(first, first + 7 + random.nextInt(3))
                        .mapToObj(number -> "s" + number)
                        .toList();

                StreamSet actual = names.findIndexes(list);

                if (actual == null) {
                    assertThat(expectedIndexes.keySet().containsAll(list)).isFalse();
                } else {
                    assertThat(actual.stream().boxed())
                            .containsExactlyInAnyOrderElementsOf(
                                    list.stream().map(expectedIndexes::get).toList());
                    actual.set(1000);
                }
            }
        }
    }
}
