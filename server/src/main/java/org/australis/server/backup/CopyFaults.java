package org.australis.server.backup;

import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** What the earlier attempts of one backup have found wrong with nodes and their files. Thread-safe. */
final class CopyFaults {
    /** {@code path} is that in a restored data directory. */
    private record DamagedFile(String node, String path) {}

    private final Map<String, Integer> failureCountsByNode = new ConcurrentHashMap<>();
    private final Set<DamagedFile> damagedFiles = ConcurrentHashMap.newKeySet();

    void recordFailure(String node) {
        failureCountsByNode.merge(node, 1, Integer::sum);
    }

    void recordDamage(String node, String path) {
        damagedFiles.add(new DamagedFile(node, path));
    }

    /** Orders the nodes that have a copy of {@code directory}: intact copies first, and then by the failures of their nodes. */
    Comparator<String> createNodeOrder(String directory) {
        return Comparator.<String, Boolean>comparing(node -> hasDamage(node, directory))
                .thenComparing(node -> failureCountsByNode.getOrDefault(node, 0));
    }

    boolean hasDamage(String node, String directory) {
        return damagedFiles.stream()
                .anyMatch(file -> file.node().equals(node) && file.path().startsWith(directory + "/"));
    }
}
