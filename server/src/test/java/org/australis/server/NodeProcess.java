package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.australis.client.AustralisClient;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.runtime.ClusterDirectory;
import org.australis.runtime.NodeJvmOptions;

/** One process, with the JVM options and the default heap of a local cluster's node. */
final class NodeProcess implements AutoCloseable {
    private static final int HEAP_MEBIBYTES = 256;
    private static final HttpClient HTTP = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();

    final AustralisClient client;
    final ClusterDirectory directory;
    final Process process;
    private final Path logFile;

    /** Creates a cluster of this node alone. */
    NodeProcess(Path path) throws IOException {
        this(path, TestCluster.createDirectory(path, 1), "n0");
    }

    NodeProcess(Path path, ClusterDirectory directory, String name) throws IOException {
        this(path, directory, name, NodeMain.class, List.of());
    }

    /** {@code mainClass} takes the arguments of {@link NodeMain}. */
    NodeProcess(Path path, ClusterDirectory directory, String name, Class<?> mainClass, List<String> jvmOptions)
            throws IOException {
        this.directory = directory;
        logFile = path.resolve(name + ".log");
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(NodeJvmOptions.listOptions(HEAP_MEBIBYTES, 1));
        command.add("-XX:+DisplayVMOutputToStderr");
        command.addAll(jvmOptions);
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass.getName()));
        command.addAll(List.of("--cluster", path.toString(), "--name", name));
        process = new ProcessBuilder(command).redirectError(logFile.toFile()).start();
        client = AustralisClient.connect(directory, "r01");
        // Otherwise the client's calls would wait for the node to return.
        Futures.addCallbacks(process.onExit(), _ -> client.close(), _ -> {});
    }

    void waitUntilReady() {
        TestCluster.waitUntil(() -> {
            assertThat(process.isAlive()).as("the node is running").isTrue();
            try {
                return client.getStatus().ready();
            } catch (AustralisException exception) {
                // The start of a JVM on a busy machine can outlast the timeout of one call.
                assertThat(exception.code()).isEqualTo(AustralisException.Code.UNAVAILABLE);
                return false;
            }
        });
    }

    HttpResponse<String> sendRequest(String method, String target, String body) {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(directory.readConfig().getNode("n0").url() + target))
                .header("Authorization", "Bearer " + directory.readToken())
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
        return HTTP.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
    }

    /** Kills the node, and fails if it had exited. */
    @Override
    public void close() throws IOException {
        boolean wasAlive = process.isAlive();
        process.destroyForcibly().onExit().join();
        if (Thread.currentThread().isInterrupted()) {
            // The test has timed out, and its directory is about to be deleted.
            System.err.println(logFile.getFileName() + ":\n" + Files.readString(logFile));
        }
        assertThat(Files.readString(logFile)).doesNotContain("OutOfMemoryError");
        assertThat(wasAlive).as(Files.readString(logFile)).isTrue();
    }
}
