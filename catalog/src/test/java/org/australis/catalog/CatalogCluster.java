package org.australis.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.catalog.RingCluster.SECOND;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.raft.CatalogVoter;
import org.australis.testkit.SimulatedWorld;
import org.australis.transport.Endpoint;

/** A cluster whose nodes run only the catalog. It checks that each version has the same content on every node. */
final class CatalogCluster {
    record Counter(long value) {}

    static final CatalogKind<Counter> COUNTERS = new CatalogKind<>("counter", Counter.class);

    final RingCluster ring;
    final SimulatedWorld world;
    final List<String> voterNames;
    final Map<String, ReplicatedCatalog> catalogs = new TreeMap<>();
    final Map<String, CatalogVoter> voters = new TreeMap<>();
    final Map<String, Endpoint> endpoints = new TreeMap<>();
    private final Map<Long, List<Counter>> contentsByVersion = new HashMap<>();

    CatalogCluster(long seed, int regionCount, int nodesPerRegion) {
        this(new RingCluster(seed, regionCount, nodesPerRegion));
    }

    CatalogCluster(RingCluster ring) {
        this.ring = ring;
        world = ring.world;
        voterNames = ring.config.catalogVoters();
    }

    CatalogCluster start() {
        ring.startNodes(this::runNode);
        world.runUntil(() -> catalogs.values().stream().allMatch(ReplicatedCatalog::isAvailable), 10 * SECOND);
        return this;
    }

    void runNode(Endpoint endpoint) {
        ReplicatedCatalog catalog = new ReplicatedCatalog(endpoint);
        if (voterNames.contains(endpoint.name())) {
            voters.put(endpoint.name(), new CatalogVoter(endpoint, catalog));
            voters.get(endpoint.name()).start();
        }
        catalog.addListener(snapshot -> {
            List<Counter> content = snapshot.list(COUNTERS);
            if (!contentsByVersion
                    .computeIfAbsent(snapshot.getVersion(), version -> content)
                    .equals(content)) {
                world.fail(new AssertionError(
                        "version " + snapshot.getVersion() + " has a second value on " + endpoint.name()));
            }
        });
        catalog.start(() -> voterNames.stream()
                .sorted(Comparator.comparingLong(voter -> world.getNetwork()
                        .getRoundTrip(
                                endpoint.region(), ring.config.getNode(voter).region())))
                .toList());
        endpoints.put(endpoint.name(), endpoint);
        catalogs.put(endpoint.name(), catalog);
    }

    /** Lets the versions seen so far take other values, after a fault that loses commits. */
    void forgetVersions() {
        contentsByVersion.clear();
    }

    /** Submits a compare-and-set against the node's own copy. */
    CompletableFuture<Boolean> submitValue(String node, String name, long value) {
        Transaction transaction = Transaction.create();
        transaction.requireUnchanged(catalogs.get(node).getSnapshot(), COUNTERS, name);
        transaction.put(COUNTERS, name, new Counter(value));
        return catalogs.get(node).submit(transaction);
    }

    void writeValue(String node, String name, long value) {
        assertThat(world.await(submitValue(node, name, value), 20 * SECOND)).isTrue();
    }

    long readValue(String node, String name) {
        Counter counter = catalogs.get(node).getSnapshot().find(COUNTERS, name);
        return counter == null ? 0 : counter.value();
    }

    void waitUntilAllNodesHave(String name, long value) {
        world.runUntil(() -> catalogs.keySet().stream().allMatch(node -> readValue(node, name) == value), 20 * SECOND);
    }

    void waitUntilAllVote() {
        world.runUntil(() -> voters.values().stream().allMatch(CatalogVoter::isVoting), 60 * SECOND);
    }

    String getLeader() {
        return voterNames.stream()
                .filter(name -> voters.get(name).isLeader())
                .findFirst()
                .orElseThrow();
    }

    List<String> listFollowers() {
        return voterNames.stream().filter(name -> !name.equals(getLeader())).toList();
    }
}
