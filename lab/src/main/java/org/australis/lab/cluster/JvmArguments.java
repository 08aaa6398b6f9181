package org.australis.lab.cluster;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.australis.lab.wan.WanEmulatorMain;

/** The command lines of a local cluster's JVMs. */
final class JvmArguments {
    /** Named as text, because this module does not depend on the server. */
    private static final String NODE_MAIN_CLASS = "org.australis.server.NodeMain";

    /**
     * The optimizing compiler takes over 20 CPU-seconds per node, during which the node runs slow profiled code. Where
     * nodes share fewer cores than this, they use the quick compiler only. See journal/cold-start-and-overload.md.
     */
    private static final int MIN_CORES_PER_OPTIMIZING_JVM = 2;

    private static final List<String> COMMON_OPTIONS = List.of(
            "-XX:+UseSerialGC",
            "-XX:+UseCompactObjectHeaders",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:CICompilerCount=2",
            "--enable-native-access=ALL-UNNAMED");

    private JvmArguments() {}

    /** Returns the name of a node's garbage collection log, in the log directory. */
    static String formatGcLogName(String nodeName) {
        return nodeName + ".gc.log";
    }

    static List<String> createForNode(
            Path clusterDirectory, String nodeName, LocalClusterOptions options, List<String> cacheOptions) {
        List<String> arguments = new ArrayList<>(COMMON_OPTIONS);
        arguments.add("-Xms" + options.heapMebibytes() + "m");
        arguments.add("-Xmx" + options.heapMebibytes() + "m");

        // -XX:+AlwaysPreTouch would delay a restart, and map the heaps of idle nodes.
        arguments.add("-Daustralis.preTouchMebibytes=" + options.heapMebibytes());
        // Caches and open panes live for seconds. Promoted, they would cause a full collection twice a minute.
        arguments.add("-Xmn" + options.heapMebibytes() * 7 / 16 + "m");
        arguments.addAll(List.of("-XX:SurvivorRatio=3", "-XX:TargetSurvivorRatio=90"));
        // Asynchronous, so that a busy disk does not extend a pause. The working directory is the log directory.
        arguments.add("-Xlog:async");
        arguments.add("-Xlog:gc:file=" + formatGcLogName(nodeName) + ":timemillis:filecount=2,filesize=8m");
        arguments.add("-XX:+PerfDisableSharedMem");
        arguments.addAll(List.of("-Dio.netty.allocator.type=pooled", "-Dio.netty.leakDetection.level=disabled"));
        // Loading and compiling the query classes would otherwise cause full collections.
        arguments.addAll(
                List.of("-XX:MetaspaceSize=128m", "-XX:ReservedCodeCacheSize=192m", "-XX:SweeperThreshold=50"));
        // Halves the collection pauses where the kernel offers huge pages.
        if (System.getProperty("os.name", "").equals("Linux")) {
            arguments.add("-XX:+UseTransparentHugePages");
        }
        if (options.regionCount() * options.nodesPerRegion() * MIN_CORES_PER_OPTIMIZING_JVM
                > Runtime.getRuntime().availableProcessors()) {
            arguments.add("-XX:TieredStopAtLevel=1");
        }
        arguments.addAll(cacheOptions);
        arguments.addAll(options.jvmOptions());
        arguments.addAll(List.of(NODE_MAIN_CLASS, "--cluster", clusterDirectory.toString(), "--name", nodeName));
        return arguments;
    }

    static List<String> createForEmulator(Path clusterDirectory) {
        List<String> arguments = new ArrayList<>(COMMON_OPTIONS);
        // A small young generation keeps pauses, which add to every emulated delay, at a few milliseconds.
        arguments.addAll(List.of("-Xmn32m", "-Xmx1g", "-XX:MaxDirectMemorySize=8g", "-XX:+PerfDisableSharedMem"));
        arguments.add("-Dorg.slf4j.simpleLogger.showDateTime=true");
        arguments.add("-Dorg.slf4j.simpleLogger.dateTimeFormat=yyyy-MM-dd'T'HH:mm:ss.SSSXXX");
        arguments.add("-Dio.netty.leakDetection.level=disabled");
        arguments.addAll(List.of(WanEmulatorMain.class.getName(), clusterDirectory.toString()));
        return arguments;
    }
}
