package org.australis.lab.skywatch.run;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.australis.client.AustralisClient;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.lab.cluster.LocalCluster;
import org.australis.lab.skywatch.check.Outage;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;

/** Kills, pauses and restarts nodes. */
final class ProcessFaults {
    private static final Duration CRASH_PERIOD = Duration.ofSeconds(10);
    private static final Duration RESTART_PERIOD = Duration.ofSeconds(20);
    /** Longer than any max_delay, so that a query cannot meet its bound by waiting for the node. */
    private static final Duration DOWNTIME = Duration.ofSeconds(5);

    private enum Fault {
        KILL,
        KILL_AND_ERASE,
        PAUSE
    }

    /** The part that a node plays for the {@code detections} table or the catalog. */
    private enum Role {
        INGEST_PRIMARY,
        HOME_BACKUP,
        REMOTE_MEMBER,
        CATALOG_VOTER,
        FRAGMENTS_ONLY
    }

    private final LocalCluster cluster;
    private final WallClock clock;
    private final RunListener listener;

    ProcessFaults(LocalCluster cluster, WallClock clock, RunListener listener) {
        this.cluster = cluster;
        this.clock = clock;
        this.listener = listener;
    }

    void runRandomCrashes(Duration duration, long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        List<String> nodes = cluster.listNodeNames();
        long endTime = clock.getTime() + duration.toNanos();
        while (clock.getTime() < endTime) {
            Fault fault = Fault.values()[random.nextInt(Fault.values().length)];
            injectFault(nodes.get(random.nextInt(nodes.size())), "", fault, CRASH_PERIOD);
        }
    }

    void restartNodes(List<String> nodes) throws IOException {
        for (String node : nodes) {
            injectFault(node, "", Fault.KILL, RESTART_PERIOD);
        }
    }

    /** No source reaches a node until the nodes listen again, so this is an outage. */
    Outage restartAllNodes(RunOptions options) throws IOException {
        long killStart = clock.getTime();
        cluster.killNodes(cluster.listNodeNames());
        long killEnd = clock.getTime();
        listener.onProgress("killed every node");
        clock.sleepUntil(killEnd + options.faultDuration().toNanos());
        cluster.restartNodes(cluster.listNodeNames());
        long listenTime = clock.getTime();
        listener.onProgress("every node listens again");
        return options.createOutage(killStart, killEnd, listenTime, listenTime);
    }

    /** Each role is looked up when its turn comes, since the earlier faults change the replica sets. */
    void restartEachRole(AustralisClient client, Placement placement) throws IOException {
        for (Role role : Role.values()) {
            String description = role.name().toLowerCase(Locale.ROOT).replace('_', ' ');
            Optional<String> node = listNodes(role, client).max(Comparator.comparingLong(placement::countReplicas));
            if (node.isPresent()) {
                injectFault(node.get(), " (" + description + ")", Fault.KILL, RESTART_PERIOD);
            } else {
                listener.onProgress("no node has the role '" + description + "'");
            }
        }
    }

    private Stream<String> listNodes(Role role, AustralisClient client) {
        ClusterConfig config = cluster.getConfig();
        Map<String, List<String>> membersByRegion = new TreeMap<>(
                client.describeTable(SkyWatchWorkload.DETECTIONS_TABLE).membersByRegion());
        Predicate<Map.Entry<String, String>> isAtHome =
                member -> config.getNode(member.getValue()).region().equals(member.getKey());
        Stream<Map.Entry<String, String>> backups = membersByRegion.entrySet().stream()
                .flatMap(partition ->
                        partition.getValue().stream().skip(1).map(node -> Map.entry(partition.getKey(), node)));
        return switch (role) {
            case INGEST_PRIMARY -> membersByRegion.values().stream().map(List::getFirst);
            case HOME_BACKUP -> backups.filter(isAtHome).map(Map.Entry::getValue);
            case REMOTE_MEMBER -> backups.filter(isAtHome.negate()).map(Map.Entry::getValue);
            case CATALOG_VOTER -> config.catalogVoters().stream();
            case FRAGMENTS_ONLY ->
                cluster.listNodeNames().stream()
                        .filter(node -> !config.catalogVoters().contains(node))
                        .filter(node -> membersByRegion.values().stream().noneMatch(members -> members.contains(node)));
        };
    }

    /** Returns when the node is back and {@code period} has passed. */
    private void injectFault(String node, String description, Fault fault, Duration period) throws IOException {
        if (cluster.findProcess(node).isEmpty()) {
            throw new AustralisException(
                    AustralisException.Code.INTERNAL, node + " has exited by itself; see " + cluster.getLogFile(node));
        }
        long startTime = clock.getTime();
        switch (fault) {
            case KILL -> cluster.killNode(node);
            case KILL_AND_ERASE -> cluster.eraseNode(node);
            case PAUSE -> cluster.pauseNode(node);
        }
        listener.onProgress((fault == Fault.PAUSE ? "paused " : "killed ") + node + description);
        clock.sleepUntil(startTime + DOWNTIME.toNanos());
        if (fault == Fault.PAUSE) {
            cluster.resumeNode(node);
            listener.onProgress("resumed " + node);
        } else {
            cluster.restartNode(node);
            listener.onProgress("restarted " + node + (fault == Fault.KILL_AND_ERASE ? " with an empty disk" : ""));
            cluster.waitUntilNodeListens(node);
        }
        clock.sleepUntil(startTime + period.toNanos());
    }
}
