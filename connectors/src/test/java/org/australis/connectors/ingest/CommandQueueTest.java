package org.australis.connectors.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.australis.connectors.input.RejectionLog;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods.StreamDescription;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommandQueueTest {
    private static final StreamDescription OWN_STREAM = new StreamDescription("own", "site", "r01", 0);
    private static final StreamDescription OTHER_STREAM = new StreamDescription("other", "site", "r01", 0);

    @TempDir
    Path directory;

    @Test
    void leavingCommandReservesNoFurtherStream() throws Exception {
        try (CommandQueue older = joinQueue()) {
            older.limitToStreams(List.of(OTHER_STREAM));
            Path olderFile = findSelectionFile();
            try (CommandQueue later = joinQueue()) {
                assertThat(later.isReserved(OTHER_STREAM)).isTrue();

                // The first step of leaveQueue, which still holds the lock.
                Files.delete(olderFile);
                Thread.sleep(StreamLocks.POLL_INTERVAL.multipliedBy(2));

                assertThat(later.isReserved(OWN_STREAM)).isFalse();
            }
        }
    }

    @Test
    void joiningCommandReservesEveryStream() throws Exception {
        try (CommandQueue _ = joinQueue()) {
            Files.delete(findSelectionFile());
            try (CommandQueue later = joinQueue()) {
                assertThat(later.isReserved(OWN_STREAM)).isTrue();
            }
        }
    }

    private Path findSelectionFile() throws Exception {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(path -> path.endsWith("v1.json")).findFirst().orElseThrow();
        }
    }

    /** Commands are ordered by the millisecond of their start. */
    private CommandQueue joinQueue() throws Exception {
        Thread.sleep(2);
        IngestOptions options = new IngestOptions(
                Map.of(),
                new StreamSelection(List.of(), List.of(), false),
                IngestOptions.Mode.FOLLOWED_FILE,
                new BoundaryOptions(null, null, 1),
                new ContinuityOptions(null, null, Timestamps.END, false, false),
                RejectionLog.ErrorPolicy.SKIP,
                1,
                Timestamps.BEGINNING,
                directory,
                true,
                null,
                List.of(directory));
        return new CommandQueue(options, "t");
    }
}
