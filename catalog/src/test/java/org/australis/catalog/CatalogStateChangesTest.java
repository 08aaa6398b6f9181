package org.australis.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class CatalogStateChangesTest {
    private static final CatalogKind<String> KIND = new CatalogKind<>("text", String.class);

    @Test
    void incrementalResultsEqualThoseOfAFullPass() {
        SplittableRandom random = new SplittableRandom(1);
        CatalogState state = CatalogState.EMPTY;
        for (int round = 0; round < 300; round++) {
            Transaction transaction = Transaction.create();
            Set<String> expectedKeys = new TreeSet<>();
            for (int number : random.ints(3, 0, 30).distinct().toArray()) {
                String name = "n" + number;
                if (random.nextBoolean()) {
                    transaction.put(KIND, name, name + "x".repeat(random.nextInt(50)));
                    expectedKeys.add(KIND.toKey(name));
                } else if (state.find(KIND, name) != null) {
                    transaction.delete(KIND, name);
                    expectedKeys.add(KIND.toKey(name));
                }
            }
            CatalogState next = Objects.requireNonNull(state.apply(transaction));
            CatalogState copy = CatalogState.EMPTY.applyDelta(next.createDelta(0));

            assertThat(next.listChangedKeys(state)).containsExactlyElementsOf(expectedKeys);
            assertThat(next.getSizeBytes()).isEqualTo(copy.getSizeBytes());
            assertThat(next.computeJsonBytes()).isEqualTo(copy.computeJsonBytes());
            assertThat(next.list(KIND, "n1"))
                    .isEqualTo(next.list(KIND).stream()
                            .filter(value -> value.startsWith("n1"))
                            .toList());
            if (next.find(KIND, "n7") != null) {
                assertThat(next.deriveValue(KIND, "n7", "length", String::length))
                        .isEqualTo(next.get(KIND, "n7").length());
            }
            state = next;
        }
    }
}
