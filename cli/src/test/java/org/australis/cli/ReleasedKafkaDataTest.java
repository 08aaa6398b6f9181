package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.cli.ReleasedKafkaData.MARKER_SECOND;
import static org.australis.cli.ReleasedKafkaData.PRODUCED_SECOND;
import static org.australis.cli.ReleasedKafkaData.STABLE_SECOND;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.lab.cluster.LocalCluster;
import org.australis.lab.cluster.LocalClusterOptions;
import org.australis.lab.wan.WanProfile;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Continues from the committed offsets and the state topics that each release has left in a broker. */
@Timeout(300)
class ReleasedKafkaDataTest {
    private static final int END_SECOND = 30;
    private static final Pattern ROW_NUMBER = Pattern.compile("\"n\":(\\d+)");

    @TempDir
    Path directory;

    static List<Path> listArchives() throws IOException {
        return ReleasedDataTest.listFiles(ReleasedKafkaData.ARCHIVE_DIRECTORY);
    }

    @ParameterizedTest
    @MethodSource("listArchives")
    void neitherLosesNorRepeatsARecord(Path archive) throws Exception {
        ReleasedDataTest.extractArchive(archive, directory);
        try (KafkaBroker broker = ReleasedKafkaData.startBroker(directory);
                var _ = LocalCluster.start(
                        directory.resolve("cluster"), new LocalClusterOptions(1, 1, WanProfile.OFF))) {
            ReleasedKafkaData.sendRows(broker, PRODUCED_SECOND, END_SECOND);
            assertThat(runCommand(ReleasedKafkaData.createIngestCommand(broker, "--close"))
                            .errors())
                    .as("the group continues at its last marker")
                    .contains("acknowledged " + (END_SECOND - MARKER_SECOND) + " rows");
            runCommand("sql", "-e", "ALTER STREAM 'silent' INTO events CLOSE");

            runCommand(ReleasedKafkaData.createPublishCommand(broker, "rows"));
            runCommand(ReleasedKafkaData.createPublishCommand(broker, "changes"));

            List<Integer> allNumbers = IntStream.range(0, END_SECOND).boxed().toList();
            assertThat(listNumbers(ReleasedKafkaData.readValues(broker, "rows", END_SECOND), ""))
                    .isEqualTo(allNumbers);
            List<String> changes =
                    ReleasedKafkaData.readValues(broker, "changes", END_SECOND + MARKER_SECOND - STABLE_SECOND);
            // A tentative alert can precede the stable ones of an earlier span.
            assertThat(listNumbers(changes, "\"alert_type\":\"initial\""))
                    .containsExactlyInAnyOrderElementsOf(allNumbers);
            assertThat(listNumbers(changes, "\"type\":\"confirmed\"")).isEqualTo(allNumbers);
            assertThat(listNumbers(changes, "\"type\":\"withdrawn\"")).isEmpty();
        }
    }

    private static List<Integer> listNumbers(List<String> values, String requiredText) {
        return values.stream()
                .filter(value -> value.contains(requiredText))
                .map(value -> Integer.valueOf(ROW_NUMBER
                        .matcher(value)
                        .results()
                        .findFirst()
                        .orElseThrow()
                        .group(1)))
                .toList();
    }

    private CommandResult runCommand(Object... arguments) {
        return CommandResult.runCommand(
                        Stream.concat(Stream.of(arguments), Stream.of("--cluster", directory.resolve("cluster")))
                                .toArray())
                .assertSuccess();
    }
}
