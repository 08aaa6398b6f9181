package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.cli.ReleasedKafkaData.MARKER_SECOND;
import static org.australis.cli.ReleasedKafkaData.PRODUCED_SECOND;
import static org.australis.cli.ReleasedKafkaData.STABLE_SECOND;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Writes the archive of a release for {@link ReleasedKafkaDataTest}: a stopped broker, and a stopped cluster of one node.
 *
 * <pre>
 * mvn -pl cli -am test -Dtest=ReleasedKafkaDataGenerator -Drelease.launcher=/PATH/australis -Drelease.name=COMMIT
 * </pre>
 */
@Timeout(300)
class ReleasedKafkaDataGenerator {
    @TempDir
    Path directory;

    @Test
    void writeArchive() throws Exception {
        runCommand("cluster", "up", "--regions=1", "--nodes-per-region=1");
        try (KafkaBroker broker = ReleasedKafkaData.startBroker(directory)) {
            runCommand("sql", "-e", ReleasedKafkaData.SCHEMA);
            broker.createTopic("events", 2);
            broker.createTopic("rows", 1);
            broker.createTopic("changes", 1);
            publishRows(broker);
            broker.shutDown();
        } finally {
            runCommand("cluster", "down");
        }
        Path archive = Files.createDirectories(ReleasedKafkaData.ARCHIVE_DIRECTORY)
                .resolve(System.getProperty("release.name") + ".zip");
        try (FileSystem zip = FileSystems.newFileSystem(archive, Map.of("create", "true"))) {
            for (String name : List.of(
                    "kafka/data",
                    "cluster/nodes",
                    "cluster/spool",
                    "cluster/boundaries",
                    "cluster/cluster.yaml",
                    "cluster/local-cluster.json")) {
                copyFiles(directory.resolve(name), zip);
            }
        }
    }

    private void publishRows(KafkaBroker broker) throws Exception {
        ReleasedKafkaData.sendRows(broker, 0, STABLE_SECOND);
        ReleasedKafkaData.sendMarkers(broker, STABLE_SECOND);
        runCommand(ReleasedKafkaData.createIngestCommand(broker));
        runCommand("ingest", "events", "--stream=silent", "--until", ReleasedKafkaData.formatTime(STABLE_SECOND));
        List<Process> publishers = List.of(
                startCommand(ReleasedKafkaData.createPublishCommand(broker, "rows")),
                startCommand(ReleasedKafkaData.createPublishCommand(broker, "changes")));
        try {
            assertThat(ReleasedKafkaData.readValues(broker, "rows", STABLE_SECOND))
                    .hasSize(STABLE_SECOND);
            assertThat(ReleasedKafkaData.readValues(broker, "changes", STABLE_SECOND))
                    .hasSize(STABLE_SECOND);
            ReleasedKafkaData.sendRows(broker, STABLE_SECOND, MARKER_SECOND);
            ReleasedKafkaData.sendMarkers(broker, MARKER_SECOND);
            ReleasedKafkaData.sendRows(broker, MARKER_SECOND, PRODUCED_SECOND);
            runCommand(ReleasedKafkaData.createIngestCommand(broker));
            assertThat(ReleasedKafkaData.readValues(broker, "changes", MARKER_SECOND))
                    .hasSize(MARKER_SECOND)
                    .last()
                    .asString()
                    .contains("\"stable\":false");
        } finally {
            publishers.forEach(publisher -> publisher.destroyForcibly().onExit().join());
        }
    }

    /** Omits each node's identity file, which names its own inode. With it, an extracted archive would be a restored copy. */
    private void copyFiles(Path source, FileSystem zip) throws IOException {
        if (!Files.exists(source)) {
            return;
        }
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Path target = zip.getPath("/" + directory.relativize(path));
                if (Files.isDirectory(path)) {
                    Files.createDirectories(target);
                } else if (!path.getParent().endsWith("identity")) {
                    Files.copy(path, target);
                }
            }
        }
    }

    private void runCommand(Object... arguments) throws IOException, InterruptedException {
        Process process = startCommand(arguments);
        process.getOutputStream().close();
        assertThat(process.waitFor())
                .as(Files.readString(directory.resolve("commands.log")))
                .isZero();
    }

    private Process startCommand(Object... arguments) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(System.getProperty("release.launcher"));
        Stream.of(arguments).map(String::valueOf).forEach(builder.command()::add);
        builder.command().add("--cluster=" + directory.resolve("cluster"));
        return builder.redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.resolve("commands.log").toFile()))
                .start();
    }
}
