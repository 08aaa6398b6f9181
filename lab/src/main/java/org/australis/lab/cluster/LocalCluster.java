package org.australis.lab.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.australis.client.AustralisClient;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.core.wire.Json;
import org.australis.lab.wan.WanCommand;
import org.australis.lab.wan.WanControlClient;
import org.australis.lab.wan.WanProfile;
import org.australis.lab.wan.WanSettings;
import org.australis.lab.wan.WanStatistics;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.runtime.ClusterDirectory;
import org.australis.runtime.Directories;
import org.australis.runtime.NodeJvmOptions;

/**
 * A cluster of one JVM per node and one for the WAN emulator. All its state is in the cluster directory, so any process
 * can open it. The class path of the process that starts a node must contain the server module. It is thread-safe.
 */
public final class LocalCluster implements AutoCloseable {
    /** The process name of the WAN emulator. */
    public static final String EMULATOR_NAME = "wan";

    private static final String OPTIONS_FILE_NAME = "local-cluster.json";
    private static final int LOG_EXCERPT_LINE_COUNT = 15;

    /** From this size on, an {@link AotCache} pays at the first start, and the nodes can starve the emulator. */
    private static final int MIN_LARGE_NODE_COUNT = 24;

    /**
     * Starting JVMs inflate the first round trips, and queries with a tight bound would be refused. A large cluster gets this
     * much time per node to measure them again.
     */
    private static final Duration REMEASUREMENT_TIME_PER_NODE = Duration.ofMillis(60);

    private final ClusterDirectory directory;
    private final LocalClusterOptions options;
    private final ClusterConfig config;
    private final ProcessRegistry processes;
    private final Thread shutdownHook = new Thread(this::stopProcesses, "stop-local-cluster");
    private boolean stopped;

    private LocalCluster(ClusterDirectory directory, LocalClusterOptions options, Map<String, String> environment) {
        this.directory = directory;
        this.options = options;
        config = directory.readConfig();
        processes = new ProcessRegistry(directory.path(), environment);
    }

    /**
     * Starts a cluster and returns when it is ready. A stopped cluster of the same shape keeps its data. The processes
     * are killed by {@link #close} or when this JVM exits, unless {@link #detach} is called.
     */
    public static LocalCluster start(Path path, LocalClusterOptions options) throws IOException {
        return start(path, options, Map.of());
    }

    /** Also adds {@code environment} to the variables of the processes that the returned object starts. */
    public static LocalCluster start(Path path, LocalClusterOptions options, Map<String, String> environment)
            throws IOException {
        ClusterDirectory directory = new ClusterDirectory(path.toAbsolutePath().normalize());
        Files.createDirectories(directory.path());
        try (FileChannel lockFile = FileChannel.open(
                        directory.path().resolve("launcher.lock"),
                        StandardOpenOption.CREATE,
                        StandardOpenOption.WRITE);
                var _ = lockFile.lock()) {
            checkDirectoryIsReusable(directory, options);
            writeConfiguration(directory, options);
            LocalCluster cluster = new LocalCluster(directory, options, environment);
            Runtime.getRuntime().addShutdownHook(cluster.shutdownHook);
            try {
                cluster.startProcesses();
            } catch (IOException | RuntimeException exception) {
                cluster.close();
                throw exception;
            }
            return cluster;
        }
    }

    /** Opens a cluster that {@link #start} has created, whether or not it runs. */
    public static LocalCluster open(Path path) throws IOException {
        ClusterDirectory directory = new ClusterDirectory(path.toAbsolutePath().normalize());
        Path optionsFile = directory.path().resolve(OPTIONS_FILE_NAME);
        if (!Files.exists(optionsFile)) {
            throw new AustralisException(
                    AustralisException.Code.NOT_FOUND,
                    path + " is not the directory of a local cluster: it has no " + OPTIONS_FILE_NAME);
        }
        return new LocalCluster(
                directory, Json.decode(Files.readAllBytes(optionsFile), LocalClusterOptions.class), Map.of());
    }

    private static void checkDirectoryIsReusable(ClusterDirectory directory, LocalClusterOptions options)
            throws IOException {
        if (!directory.exists()) {
            return;
        }
        LocalCluster existing = open(directory.path());
        if (!existing.processes.listRunningNames().isEmpty()) {
            throw new AustralisException(
                    AustralisException.Code.CONFLICT,
                    "the cluster in " + directory.path() + " is running; stop it with 'australis cluster down'");
        }
        if (existing.options.regionCount() != options.regionCount()
                || existing.options.nodesPerRegion() != options.nodesPerRegion()) {
            throw new AustralisException(
                    AustralisException.Code.CONFLICT,
                    directory.path() + " holds a cluster of " + existing.options.regionCount() + " regions of "
                            + existing.options.nodesPerRegion()
                            + " nodes; request the same shape, delete the directory or use another one");
        }
    }

    private static void writeConfiguration(ClusterDirectory directory, LocalClusterOptions options) throws IOException {
        Iterator<Integer> ports = new PortAllocator()
                .reservePorts(directory.path(), options.countPorts())
                .iterator();
        new WanSettings(options.wanProfile(), options.uplinkBitsPerSecond(), ports.next()).write(directory.path());
        Files.write(directory.path().resolve(OPTIONS_FILE_NAME), Json.encode(options));
        int coreCount = NodeJvmOptions.computeCoreShare(options.regionCount() * options.nodesPerRegion());
        directory.write(
                options.createConfig(ports).mapNodes(node -> node.withCapacity(options.heapMebibytes(), coreCount)));
    }

    private void startProcesses() throws IOException {
        if (isLarge()) {
            AotCache.createIfMissing();
        }

        if (options.wanProfile() != WanProfile.OFF) {
            startJvm(EMULATOR_NAME, JvmArguments.createForEmulator(directory.path()));
            waitUntilListening(EMULATOR_NAME, WanSettings.read(directory.path()).controlPort());
        }
        for (String name : listNodeNames()) {
            startJvm(name, JvmArguments.createForNode(directory.path(), name, options, AotCache.listJvmOptions()));
        }
        listNodeNames().forEach(this::waitUntilNodeListens);
        waitUntilReady();
        if (isLarge()) {
            var _ = Polling.tryWaitUntil(
                    () -> false,
                    REMEASUREMENT_TIME_PER_NODE.multipliedBy(config.nodes().size()));
        }
    }

    private synchronized void startJvm(String name, List<String> arguments) throws IOException {
        if (stopped) {
            throw new AustralisException(AustralisException.Code.UNAVAILABLE, "the cluster has been stopped");
        }
        // The emulator stands for a network, which does not slow down when the nodes are busy.
        processes.startJvm(name, arguments, isLarge() && !name.equals(EMULATOR_NAME));
    }

    private boolean isLarge() {
        return config.nodes().size() >= MIN_LARGE_NODE_COUNT;
    }

    /** Waits until every node that is not removed has a copy of the catalog and the catalog accepts changes. */
    private void waitUntilReady() {
        try (AustralisClient client =
                AustralisClient.connect(directory, config.listRegions().getFirst())) {
            String[] obstacle = {""};
            Polling.waitUntil(
                    () -> {
                        listNodeNames().forEach(this::checkIsRunning);
                        obstacle[0] = describeObstacle(client);
                        return obstacle[0].isEmpty();
                    },
                    computeStartTimeout(),
                    () -> obstacle[0] + "; the logs are in "
                            + getLogFile(EMULATOR_NAME).getParent());
        }
    }

    /** Returns why the cluster is not ready, or an empty string. */
    private static String describeObstacle(AustralisClient client) {
        try {
            ClusterStatus status = client.getStatus();
            if (!status.catalogAvailable()) {
                return "the catalog has no leader";
            }
            List<String> removedNodes = NodeOperations.listRemovedNodes(client);
            List<String> unreadyNodes = status.nodes().stream()
                    .filter(node -> !node.ready() && !removedNodes.contains(node.name()))
                    .map(ClusterStatus.NodeStatus::name)
                    .toList();
            return unreadyNodes.isEmpty() ? "" : "these nodes are not ready: " + String.join(", ", unreadyNodes);
        } catch (AustralisException exception) {
            // Only a node that has the catalog refuses a revoked admin.token, and another token can then use the
            // cluster.
            return exception.code() == AustralisException.Code.UNAUTHORIZED
                    ? ""
                    : "the status request failed: " + exception.getMessage();
        }
    }

    private Duration computeStartTimeout() {
        return Duration.ofSeconds(90L + config.nodes().size());
    }

    /** Waits until a node that has been started accepts HTTP connections. It may still be catching up. */
    public void waitUntilNodeListens(String name) {
        waitUntilListening(name, URI.create(config.getNode(name).url()).getPort());
    }

    private void waitUntilListening(String name, int port) {
        Polling.waitUntil(
                () -> {
                    checkIsRunning(name);
                    try (var _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
                        return true;
                    } catch (IOException exception) {
                        return false;
                    }
                },
                computeStartTimeout(),
                () -> name + " does not listen on port " + port + "; see " + getLogFile(name));
    }

    private void checkIsRunning(String name) {
        if (findProcess(name).isPresent()) {
            return;
        }
        try {
            List<String> lines = new String(Files.readAllBytes(getLogFile(name)), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
            List<String> excerpt = lines.subList(Math.max(0, lines.size() - LOG_EXCERPT_LINE_COUNT), lines.size());
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE,
                    name + " has exited. The end of " + getLogFile(name) + ":\n" + String.join("\n", excerpt));
        } catch (IOException exception) {
            throw new UncheckedIOException(name + " has exited", exception);
        }
    }

    public ClusterDirectory getDirectory() {
        return directory;
    }

    public ClusterConfig getConfig() {
        return config;
    }

    public List<String> listNodeNames() {
        return config.nodes().stream().map(ClusterConfig.Node::name).toList();
    }

    /** Returns the process of a node or of {@link #EMULATOR_NAME}, unless it has exited. */
    public Optional<ProcessHandle> findProcess(String name) {
        return processes.findProcess(name);
    }

    public Path getLogFile(String name) {
        return processes.getLogFile(name);
    }

    /** Returns the garbage collection log of a node's latest process. */
    public Path getGcLogFile(String name) {
        return getLogFile(name).resolveSibling(JvmArguments.formatGcLogName(name));
    }

    /** Returns when the command is in effect. */
    public WanStatistics sendWanCommand(WanCommand command) throws IOException {
        if (options.wanProfile() == WanProfile.OFF) {
            throw AustralisException.invalid("the cluster was started with '--wan off', so it has no WAN emulator");
        }
        int controlPort = WanSettings.read(directory.path()).controlPort();
        return new WanControlClient(controlPort, directory.readToken()).sendCommand(command);
    }

    /** Sends SIGKILL and waits for the exit. It does nothing if the node is not running. */
    public void killNode(String name) {
        killNodes(List.of(name));
    }

    /** Signals all of the nodes before it waits for their exits. */
    public void killNodes(List<String> names) {
        names.forEach(config::getNode);
        processes.killProcesses(names);
    }

    public void pauseNode(String name) throws IOException {
        processes.sendSignal(config.getNode(name).name(), "STOP");
    }

    public void resumeNode(String name) throws IOException {
        processes.sendSignal(config.getNode(name).name(), "CONT");
    }

    /** Kills the node if it is running, and deletes its data. */
    public void eraseNode(String name) {
        killNode(name);
        Directories.deleteRecursively(directory.getDataDirectory(name));
    }

    /** Kills the node if it is running, and starts it again. It does not wait until the node listens. */
    public void restartNode(String name) throws IOException {
        restartNode(name, AotCache.listJvmOptions());
    }

    /** Kills those of the nodes that run, starts all of them, and returns when they listen. */
    public void restartNodes(List<String> names) throws IOException {
        killNodes(names);
        for (String name : names) {
            restartNode(name);
        }
        names.forEach(this::waitUntilNodeListens);
    }

    void restartNode(String name, List<String> cacheOptions) throws IOException {
        killNode(name);
        startJvm(name, JvmArguments.createForNode(directory.path(), name, options, cacheOptions));
    }

    /** Lets the processes outlive this JVM. */
    public void detach() {
        try {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        } catch (IllegalStateException exception) {
            // The JVM is shutting down, so the hook is already running.
        }
    }

    /** Kills every process. The data stays: whatever a node has acknowledged is on its disk. */
    @Override
    public void close() {
        stopProcesses();
        detach();
    }

    private synchronized void stopProcesses() {
        stopped = true;
        processes.killProcesses(processes.listRunningNames());
    }
}
