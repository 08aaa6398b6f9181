package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.config.ClusterConfig;
import org.australis.protocol.feed.MissingInput;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A subscriber gets the versions of two replicas, each of which has input that the other lacks. */
class IncomparableVersionsTest {
    private static final QuerySpec AGGREGATE = QuerySpec.of(QueryTemplate.TUMBLE, "regions = 'r2,r4'");
    private static final QuerySpec JOIN = QuerySpec.of(QueryTemplate.SELF_JOIN, "regions = 'r2,r4'");

    @Test
    void movingSplitRemovesNoDeliveredRow() {
        Simulation simulation = new Simulation(1, new Topology(5, 2, 1), List.of(AGGREGATE, JOIN));
        SimulatedNetwork network = simulation.getNetwork();
        SimulatedNetwork.Split split = network.split(List.of("r1", "r2"), List.of("r3", "r4", "r5"));
        simulation.runFor(10 * SECOND);
        network.heal(split);
        network.split(List.of("r2"), List.of("r1", "r3", "r4", "r5"));
        simulation.runFor(15 * SECOND);
        simulation.verify();
    }

    /** The replicas and partitions revise the same windows at different times, while the input behind the early source arrives. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void revisionOverLessInputOfTheSameSitesRemovesNoDeliveredRow(int parallelism) {
        Simulation simulation = new Simulation(
                1,
                new Topology(3, 2, 1),
                List.of(QuerySpec.of(QueryTemplate.HOP, "placement = 'scattered'", "parallelism = " + parallelism)));
        simulation.getSource(1).setClockOffset(40);
        simulation.runFor(8 * SECOND);
        simulation.verify();
    }

    @Test
    void eachVersionOfAnAggregateNamesWhatItLacks() {
        Simulation simulation = new Simulation(1, new Topology(4, 2, 1), List.of(AGGREGATE));
        simulation
                .getNetwork()
                .split(List.of("r1-n1", "r1-n2", "source-0", "r2"), List.of("r3", "r4-n1", "r4-n2", "source-3"));
        simulation.runFor(10 * SECOND);
        List<QueryEvent.Version> versions = simulation.getSubscriber(AGGREGATE, "r1").getReceipts().reversed().stream()
                .flatMap(receipt -> receipt.event() instanceof QueryEvent.Tentative event
                                && event.versions().size() > 1
                        ? Stream.of(event.versions())
                        : Stream.empty())
                .findFirst()
                .orElse(List.of());
        assertThat(versions)
                .map(version -> version.missing().stream()
                        .filter(entry -> entry.cause() == MissingInput.Cause.ABSENT)
                        .map(MissingInput::region)
                        .toList())
                .containsExactlyInAnyOrder(List.of("r1", "r2"), List.of("r3", "r4"));
        simulation.verify();
    }

    /** The cut-off chain has only its own region's site, whose source also reaches the other chain. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void chainWithMoreInputSuppliesTheOutputOfSeveralStages(int site) {
        QuerySpec query = QuerySpec.of(QueryTemplate.PIPELINE, "placement = 'staged'", "regions = 'r2,r4'");
        Topology topology = new Topology(5, 2, 1);
        Simulation simulation = new Simulation(1, topology, List.of(query));
        String region = "r" + (site + 1);
        Map<Boolean, List<String>> nodes = topology.createConfig().nodes().stream()
                .collect(Collectors.partitioningBy(
                        node -> node.region().equals(region),
                        Collectors.mapping(ClusterConfig.Node::name, Collectors.toList())));
        simulation.getNetwork().split(nodes.get(true), nodes.get(false));
        simulation.getSource(4).setSilent(true);
        simulation.runFor(15 * SECOND);

        long end = simulation.getEventTime() - 3 * SECOND;
        for (long time = end - 4 * SECOND; time < end; time += SECOND / 2) {
            assertThat(listAbsentRegions(simulation.getSubscriber(query, "r1"), time))
                    .containsExactly(List.of("r5"));
        }
        simulation.verify();
    }

    /** Returns what each version of the last event for {@code time} lacks. */
    private static List<List<String>> listAbsentRegions(SubscriberHistory subscriber, long time) {
        return subscriber.getReceipts().reversed().stream()
                .flatMap(receipt -> receipt.event() instanceof QueryEvent.Tentative event
                                && event.from() <= time
                                && time < event.to()
                        ? Stream.of(event)
                        : Stream.empty())
                .findFirst()
                .orElseThrow()
                .versions()
                .stream()
                .map(version -> version.missing().stream()
                        .filter(entry -> entry.cause() == MissingInput.Cause.ABSENT)
                        .map(MissingInput::region)
                        .toList())
                .toList();
    }
}
