package org.australis.connectors.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DigestSetTest {
    @Test
    void aMappedTableHasExactlyTheAddedTextsAndLeavesNoFile(@TempDir Path directory) {
        DigestSet set = new DigestSet(directory);
        IntStream.range(0, 500_000).forEach(index -> set.addText("text " + 2 * index));

        assertThat(IntStream.range(0, 1_000_000).filter(index -> set.containsText("text " + index) != (index % 2 == 0)))
                .isEmpty();
        assertThat(directory).isEmptyDirectory();
    }
}
