package org.australis.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.australis.catalog.CatalogImage;
import org.australis.catalog.CatalogState;
import org.australis.catalog.metadata.PartitionId;
import org.australis.protocol.source.LogOutline;
import org.australis.protocol.source.LogPosition;
import org.australis.protocol.source.Term;
import org.australis.server.backup.BackupMethods.PartitionLog;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LineageCheckTest {
    private static final PartitionId PARTITION = new PartitionId("t", "r1");
    private static final CatalogImage CATALOG = new CatalogImage(1, CatalogState.EMPTY);
    private static final LogPosition FIRST_TERM_START = new LogPosition(new Term(1, 1, 0), 1);

    /** The previous backup has 10 entries, of which 6 were committed. */
    @ParameterizedTest
    @CsvSource({"6, true", "7, false", "11, false"})
    void laterTermMayReplaceOnlyUncommittedEntries(long termStartIndex, boolean isRefused, @TempDir Path directory) {
        PartitionLog earlier = new PartitionLog(
                PARTITION, new LogOutline(List.of(FIRST_TERM_START), 10), new LogPosition(FIRST_TERM_START.term(), 6));
        Manifest previous = new Manifest(
                0,
                1,
                2,
                Map.of(),
                List.of(),
                List.of(LineageCheck.createLogEnd(earlier, CATALOG)),
                new Manifest.StoredFile("catalog", 0, "", List.of()),
                List.of());
        LogOutline outline =
                new LogOutline(List.of(FIRST_TERM_START, new LogPosition(new Term(1, 2, 0), termStartIndex)), 20);

        Throwable error = catchThrowable(() -> new LineageCheck(directory, new BlockStore(directory), previous)
                .checkLogs(List.of(new PartitionLog(PARTITION, outline, outline.getLastPosition())), CATALOG));

        assertThat(error == null ? "" : error.getMessage()).matches(isRefused ? ".*that the cluster has lost.*" : "");
    }
}
