package org.australis.server;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Collectors;
import org.australis.core.io.HeapBudget;
import org.australis.runtime.ClusterDirectory;

/** Runs a node. For each byte of its input, it prints the live heap and the counted bytes of each holder, as of one instant. */
final class MeasuredNodeMain {
    private MeasuredNodeMain() {}

    public static void main(String[] arguments) throws IOException {
        NodeServer server = NodeServer.start(new ClusterDirectory(Path.of(arguments[1])), arguments[3]);
        HeapBudget heap = server.getEndpoint().heap();
        while (System.in.read() >= 0) {
            System.out.println(
                    server.getProcess().compute(() -> measureHeap(heap)).join());
        }
        Runtime.getRuntime().halt(0);
    }

    private static String measureHeap(HeapBudget heap) {
        // The second collection clears the soft references that were used just before the first.
        System.gc();
        System.gc();
        return NodeMetrics.getHeapUsedBytes() + " "
                + Arrays.stream(HeapBudget.Holder.values())
                        .map(holder -> String.valueOf(heap.getBytes(holder)))
                        .collect(Collectors.joining(" "));
    }
}
