package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.australis.client.AustralisClient;
import org.australis.lab.cluster.LocalCluster;
import org.australis.protocol.security.Role;
import org.australis.runtime.ClusterDirectory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class ClusterCommandTest {
    @TempDir
    Path directory;

    private final StringWriter errors = new StringWriter();

    private int runCommand(String arguments) {
        errors.getBuffer().setLength(0);
        return Main.createCommandLine()
                .setErr(new PrintWriter(errors))
                .execute(Stream.concat(
                                Arrays.stream(("cluster " + arguments).split(" ")),
                                Stream.of("--cluster", directory.toString()))
                        .toArray(String[]::new));
    }

    private void assertSucceeds(String arguments) {
        assertThat(runCommand(arguments)).as(errors::toString).isZero();
    }

    private void assertFails(String arguments, String expectedMessage) {
        assertThat(runCommand(arguments)).isNotZero();
        assertThat(errors.toString()).contains(expectedMessage);
    }

    private List<ProcessHandle> listProcesses() throws IOException {
        LocalCluster cluster = LocalCluster.open(directory);
        return Stream.concat(cluster.listNodeNames().stream(), Stream.of(LocalCluster.EMULATOR_NAME))
                .flatMap(name -> cluster.findProcess(name).stream())
                .toList();
    }

    @AfterEach
    void stopCluster() {
        runCommand("down");
    }

    @Test
    void injectsFaultsAndKeepsDataAcrossDownAndUp() throws IOException {
        assertSucceeds("up --regions 3 --nodes-per-region 1");
        assertThat(listProcesses()).hasSize(4);
        assertFails("up --regions 3 --nodes-per-region 1", "is running");
        try (AustralisClient client = AustralisClient.connect(new ClusterDirectory(directory), "r01")) {
            client.executeSql("CREATE TABLE events (ts TIMESTAMP(6) NOT NULL) WITH (time_column = 'ts')");
        }

        assertSucceeds("link r01 r02 --rtt 30ms --jitter 3ms --loss 1% --bandwidth 100Mbit");
        assertSucceeds("split r01,r02 r03 --one-way");
        assertFails("split r01 r09", "no region 'r09'");
        assertSucceeds("heal");
        assertSucceeds("pause r01-n01");
        assertSucceeds("resume r01-n01");
        assertFails("kill r02-n01 r09-n01", "no node 'r09-n01'");
        assertThat(listProcesses()).hasSize(4);
        assertSucceeds("kill r02-n01");
        assertThat(listProcesses()).hasSize(3);
        assertFails("pause r02-n01", "r02-n01 is not running");
        Path marker = Files.createFile(directory.resolve("nodes/r02-n01/marker"));
        assertSucceeds("restart r02-n01 --empty-disk");
        assertThat(marker).doesNotExist();
        assertThat(listProcesses()).hasSize(4);

        assertSucceeds("down");
        assertThat(listProcesses()).isEmpty();
        assertFails("up --regions 2 --nodes-per-region 1", "holds a cluster of 3 regions");
        assertSucceeds("up --regions 3 --nodes-per-region 1 --wan off");
        assertFails("heal", "no WAN emulator");
        try (AustralisClient client = AustralisClient.connect(new ClusterDirectory(directory), "r03")) {
            assertThat(client.describeTable("events").definition().name()).isEqualTo("events");
        }
    }

    @Test
    void startsAlthoughTheAdminTokenIsRevoked() throws IOException {
        String command = "up --regions 1 --nodes-per-region 1 --wan off";
        assertSucceeds(command);
        ClusterDirectory clusterDirectory = new ClusterDirectory(directory);
        String token;
        try (AustralisClient client = AustralisClient.connect(clusterDirectory, "r01")) {
            token = client.createToken("operator", Role.ADMIN, List.of());
        }
        try (AustralisClient client = AustralisClient.connect(clusterDirectory, "r01", "client", token)) {
            client.revokeToken("admin");
        }
        assertSucceeds("down");

        assertSucceeds(command);

        assertThat(listProcesses()).hasSize(1);
    }

    @Test
    void showsTheLogAndStopsEverythingIfANodeDoesNotStart() throws IOException {
        assertFails("up --regions 1 --nodes-per-region 1 --jvm-option=-XX:+NoSuchOption", "Unrecognized VM option");
        assertThat(listProcesses()).isEmpty();
    }
}
