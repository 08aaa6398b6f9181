package org.australis.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartialSnapshotTest {
    private static final CatalogKind<String> LARGE = new CatalogKind<>("large", String.class);
    private static final CatalogKind<String> SMALL = new CatalogKind<>("small", String.class);

    @Test
    void partialSnapshotsShareTheOtherEntries() {
        Transaction transaction = Transaction.create();
        transaction.put(LARGE, "a", "first");
        transaction.put(LARGE, "b", "second");
        for (int index = 0; index < 2_000; index++) {
            transaction.put(SMALL, "name" + index, "value");
        }
        CatalogState state = Objects.requireNonNull(CatalogState.EMPTY.apply(transaction));
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long initialBytes = threads.getCurrentThreadAllocatedBytes();

        List<CatalogSnapshot> snapshots = IntStream.range(0, 1_000)
                .mapToObj(_ -> state.retainEntries(LARGE, List.of("a", "absent")))
                .toList();

        // A copy of the entries for each would take over 60 MB.
        assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes).isLessThan(10_000_000);
        CatalogSnapshot snapshot = snapshots.getLast();
        assertThat(snapshot.list(LARGE)).containsExactly("first");
        assertThat(snapshot.find(LARGE, "b")).isNull();
        assertThat(snapshot.getEntryVersion(LARGE, "a")).isEqualTo(state.getVersion());
        assertThat(snapshot.list(SMALL)).hasSize(2_000);
    }
}
