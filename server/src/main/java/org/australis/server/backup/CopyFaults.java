package org.australis.server.backup;

import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** What the earlier attempts of one backup have found wrong with nodes and their files. Thread-safe. */
final class CopyFaults {
    /** {@code path} is that in a restored data directory. */
    private record DamagedFile(String node, String path) {}

    private final Map<String, Integer> failureCountsByNode = new ConcurrentHashMap<>();
    private final Queue<DamagedFile> failedReads = new ConcurrentLinkedQueue<>();
    private final Set<DamagedFile> damagedFiles = ConcurrentHashMap.newKeySet();
    private final Set<DamagedFile> logsWithGaps = ConcurrentHashMap.newKeySet();

    void recordFailure(String node) {
        failureCountsByNode.merge(node, 1, Integer::sum);
    }

    void recordFailedRead(String node, String path) {
        failedReads.add(new DamagedFile(node, path));
    }

    void recordDamage(String node, String path) {
        damagedFiles.add(new DamagedFile(node, path));
    }

    /** Records that the output log at {@code path} lacks a span although all its files are intact. Such a gap may be permanent. */
    void recordGap(String node, String path) {
        logsWithGaps.add(new DamagedFile(node, path));
    }

    /** Orders the nodes that have a copy of {@code directory}: intact copies first, then by their failed reads, and then by the failures of their nodes. */
    Comparator<String> createNodeOrder(String directory) {
        return Comparator.<String, Boolean>comparing(node -> hasDamage(node, directory))
                .thenComparingLong(node -> countFiles(failedReads, node, directory))
                .thenComparing(node -> failureCountsByNode.getOrDefault(node, 0));
    }

    boolean hasDamage(String node, String directory) {
        return countFiles(damagedFiles, node, directory) > 0;
    }

    boolean hasGapOrDamage(String node, String directory) {
        return countFiles(logsWithGaps, node, directory) > 0 || hasDamage(node, directory);
    }

    private static long countFiles(Collection<DamagedFile> files, String node, String directory) {
        return files.stream()
                .filter(file -> file.node().equals(node) && file.path().startsWith(directory + "/"))
                .count();
    }
}
