package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.australis.runtime.NodeJvmOptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code node --print-jvm-options} in a JVM of its own, as the launcher does. */
@Timeout(120)
class NodeJvmOptionsTest {
    @TempDir
    Path directory;

    /** No node starts, and no address is contacted. */
    @BeforeEach
    void createCluster() throws IOException {
        Path inventory = Files.writeString(directory.resolve("inventory.yaml"), """
                nodes:
                - {name: alone, region: east, host: 127.0.0.2}
                - {name: first, region: west, host: 127.0.0.1, port: 7400}
                - {name: second, region: west, host: 127.0.0.1, port: 7500}
                - {name: declared, region: west, host: 127.0.0.3, heap_mib: 512, cores: 1, roles: query}
                """);
        CommandResult.runCommand("init", "--inventory", inventory, "--cluster", directory.resolve("cluster"))
                .assertSuccess();
    }

    @Test
    void nodesOfAHostShareItsMemory() throws IOException, InterruptedException {
        List<String> aloneOptions = printOptions("alone", "-Dunrelated=1");
        long heapMebibytes = aloneOptions.stream()
                .filter(option -> option.startsWith("-Xmx"))
                .mapToLong(option -> Long.parseLong(option.replaceAll("\\D", "")))
                .sum();

        assertThat(aloneOptions).isEqualTo(NodeJvmOptions.listOptions(heapMebibytes, 1));
        assertThat(printOptions("first", "-Dunrelated=1")).isEqualTo(NodeJvmOptions.listOptions(heapMebibytes / 2, 2));
    }

    @Test
    void heapOptionOfTheUserSizesBothGenerations() throws IOException, InterruptedException {
        assertThat(printOptions("first", "-Xmx256m")).contains("-Xms256m", "-Xmx256m", "-Xmn72m");
    }

    @Test
    void declaredCapacitySelectsTheHeapAndTheCompiler() throws IOException, InterruptedException {
        assertThat(printOptions("declared", "-Dunrelated=1")).contains("-Xmx512m", "-XX:TieredStopAtLevel=1");
    }

    private List<String> printOptions(String nodeName, String jvmOption) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        jvmOption,
                        "-cp",
                        System.getProperty("java.class.path"),
                        Main.class.getName(),
                        "node",
                        "--cluster=" + directory.resolve("cluster/deploy/nodes/" + nodeName),
                        "--name=" + nodeName,
                        "--print-jvm-options")
                .redirectErrorStream(true)
                .start();
        List<String> lines = process.inputReader().lines().toList();
        assertThat(process.waitFor()).as("%s", lines).isZero();
        return lines;
    }
}
