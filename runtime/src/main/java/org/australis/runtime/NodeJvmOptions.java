package org.australis.runtime;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.australis.core.config.ClusterConfig;

/** The JVM options of every node, whether {@code australis node} or a local cluster starts it. */
public final class NodeJvmOptions {
    public static final int MIN_HEAP_MEBIBYTES = 64;

    /** The options of any JVM for which short pauses and a quick start matter more than peak throughput, except for its collector. */
    public static final List<String> COMMON_OPTIONS = List.of(
            "-XX:+UseCompactObjectHeaders",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:CICompilerCount=2",
            "-XX:+PerfDisableSharedMem",
            "-Dio.netty.leakDetection.level=disabled",
            "--enable-native-access=ALL-UNNAMED");

    public static final String ZGC_OPTION = "-XX:+UseZGC";

    /**
     * From this size on, the Serial collector's pauses can exceed the timeout after which a peer counts as silent. See
     * journal/placement-by-capacity.md.
     */
    private static final long MIN_ZGC_HEAP_MEBIBYTES = 2048;

    /** ZGC's threads run beside the node's. */
    private static final int MIN_ZGC_HOST_CORE_COUNT = 4;

    /**
     * The optimizing compiler takes over 20 CPU-seconds per node, during which the node runs slow profiled code. Where
     * nodes share fewer cores than this, they use the quick compiler only. See journal/cold-start-and-overload.md.
     */
    private static final int MIN_CORES_PER_OPTIMIZING_JVM = 2;

    /** The largest young generation that has been measured. More heap holds more state. */
    private static final long MAX_YOUNG_MEBIBYTES = 896;

    private static final Pattern HEAP_OPTION = Pattern.compile("-Xmx.*|-XX:(MaxHeapSize|MaxRAM\\w*)=.*");

    private NodeJvmOptions() {}

    /**
     * Returns the options of a node of {@code config} on this machine. Its heap is as large as this JVM's if an option has set
     * that, or else {@code heap_mib}. Otherwise the nodes with the same {@code host} share half of the memory equally.
     */
    public static List<String> listOptions(ClusterConfig config, String nodeName) {
        ClusterConfig.Node node = config.getNode(nodeName);
        int hostNodeCount = (int) config.nodes().stream()
                .filter(other -> other.host().equalsIgnoreCase(node.host()))
                .count();
        boolean hasHeapOption = ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .anyMatch(HEAP_OPTION.asMatchPredicate());
        long heapMebibytes = hasHeapOption
                ? readOwnHeapBytes() >> 20
                : node.heapMib() != null
                        ? node.heapMib()
                        : Math.max(MIN_HEAP_MEBIBYTES, (readMemoryBytes() >> 20) / 2 / hostNodeCount);
        return createOptions(
                heapMebibytes,
                Objects.requireNonNullElse(node.cores(), computeCoreShare(hostNodeCount)),
                Runtime.getRuntime().availableProcessors());
    }

    /** Returns the options of one of the {@code hostNodeCount} nodes on this machine. */
    public static List<String> listOptions(long heapMebibytes, int hostNodeCount) {
        return createOptions(
                heapMebibytes,
                computeCoreShare(hostNodeCount),
                Runtime.getRuntime().availableProcessors());
    }

    /** Returns the cores of each of the {@code hostNodeCount} nodes on this machine, at least 1. */
    public static int computeCoreShare(int hostNodeCount) {
        return Math.max(1, Runtime.getRuntime().availableProcessors() / hostNodeCount);
    }

    static List<String> createOptions(long heapMebibytes, int nodeCoreCount, int hostCoreCount) {
        List<String> options = new ArrayList<>(COMMON_OPTIONS);
        options.add("-Xmx" + heapMebibytes + "m");
        options.addAll(
                heapMebibytes >= MIN_ZGC_HEAP_MEBIBYTES && hostCoreCount >= MIN_ZGC_HOST_CORE_COUNT
                        ? listZgcOptions()
                        : listSerialOptions(heapMebibytes));
        // The default equals the heap size, which the write queue alone may take.
        options.add("-XX:MaxDirectMemorySize=" + 2 * heapMebibytes + "m");
        // A busy disk must not extend a pause.
        options.add("-Xlog:async");
        options.add("-Dio.netty.allocator.type=pooled");
        // Loading and compiling the query classes would otherwise cause full collections.
        options.addAll(List.of("-XX:MetaspaceSize=128m", "-XX:ReservedCodeCacheSize=192m", "-XX:SweeperThreshold=50"));
        if (nodeCoreCount < MIN_CORES_PER_OPTIMIZING_JVM) {
            options.add("-XX:TieredStopAtLevel=1");
        }
        return options;
    }

    /** ZGC allocates the memory of its initial heap before the node starts, so a large one would delay a restart. */
    private static List<String> listZgcOptions() {
        return List.of(ZGC_OPTION, "-Xms64m", "-XX:-ZUncommit");
    }

    private static List<String> listSerialOptions(long heapMebibytes) {
        List<String> options = new ArrayList<>(List.of("-XX:+UseSerialGC"));
        // A heap that grows on demand does so in full collections.
        options.add("-Xms" + heapMebibytes + "m");
        // -XX:+AlwaysPreTouch would delay a restart, and map the heaps of idle nodes.
        options.add("-Daustralis.preTouchMebibytes=" + heapMebibytes);
        // Open panes should die young, but every collection is a full one once live data exceeds the old generation.
        options.add("-Xmn" + Math.min(MAX_YOUNG_MEBIBYTES, heapMebibytes * 9 / 32) + "m");
        options.addAll(List.of("-XX:SurvivorRatio=3", "-XX:TargetSurvivorRatio=90"));
        // Halves the collection pauses where the kernel offers huge pages.
        if (System.getProperty("os.name", "").equals("Linux")) {
            options.add("-XX:+UseTransparentHugePages");
        }
        return options;
    }

    /** Returns the machine's memory, or the container's limit. */
    private static long readMemoryBytes() {
        return Objects.requireNonNull(ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class))
                .getTotalMemorySize();
    }

    /** Unlike {@code Runtime.maxMemory}, it includes both survivor spaces. */
    private static long readOwnHeapBytes() {
        return Long.parseLong(Objects.requireNonNull(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class))
                .getVMOption("MaxHeapSize")
                .getValue());
    }
}
