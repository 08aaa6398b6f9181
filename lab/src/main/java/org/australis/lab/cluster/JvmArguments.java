package org.australis.lab.cluster;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.australis.lab.wan.WanEmulatorMain;
import org.australis.runtime.NodeJvmOptions;

/** The command lines of a local cluster's JVMs. */
final class JvmArguments {
    /** Named as text, because this module does not depend on the server. */
    private static final String NODE_MAIN_CLASS = "org.australis.server.NodeMain";

    private JvmArguments() {}

    /** Returns the name of a node's garbage collection log, in the log directory. */
    static String formatGcLogName(String nodeName) {
        return nodeName + ".gc.log";
    }

    static List<String> createForNode(
            Path clusterDirectory, String nodeName, LocalClusterOptions options, List<String> cacheOptions) {
        List<String> arguments = new ArrayList<>(
                NodeJvmOptions.listOptions(options.heapMebibytes(), options.regionCount() * options.nodesPerRegion()));
        // The working directory is the log directory.
        boolean usesZgc = arguments.contains(NodeJvmOptions.ZGC_OPTION);
        arguments.add("-Xlog:gc" + (usesZgc ? ",gc+phases" : "") + ":file=" + formatGcLogName(nodeName)
                + ":timemillis:filecount=2,filesize=8m");
        // The cache is recorded with compressed references, which ZGC lacks.
        arguments.addAll(usesZgc ? List.of() : cacheOptions);
        arguments.addAll(options.jvmOptions());
        arguments.addAll(List.of(NODE_MAIN_CLASS, "--cluster", clusterDirectory.toString(), "--name", nodeName));
        return arguments;
    }

    static List<String> createForEmulator(Path clusterDirectory) {
        List<String> arguments = new ArrayList<>(NodeJvmOptions.COMMON_OPTIONS);
        // A small young generation keeps pauses, which add to every emulated delay, at a few milliseconds.
        arguments.addAll(List.of("-XX:+UseSerialGC", "-Xmn32m", "-Xmx1g", "-XX:MaxDirectMemorySize=8g"));
        arguments.add("-Dorg.slf4j.simpleLogger.showDateTime=true");
        arguments.add("-Dorg.slf4j.simpleLogger.dateTimeFormat=yyyy-MM-dd'T'HH:mm:ss.SSSXXX");
        arguments.addAll(List.of(WanEmulatorMain.class.getName(), clusterDirectory.toString()));
        return arguments;
    }
}
