package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.dataflow.step.WorkMeter;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.MissingInput;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.australis.transport.Endpoint;
import org.junit.jupiter.api.Test;

/** Nodes with so many replicas that they pace them. */
class ManyQueriesTest {
    private static final int FILLER_COUNT = 270;
    private static final String REGIONS = "regions = 'r1,r3'";
    private static final List<QueryTemplate> FILLER_TEMPLATES = List.of(QueryTemplate.PROJECTION, QueryTemplate.TUMBLE);

    private final Simulation simulation = new Simulation(
            1,
            new Topology(3, 1, 1),
            Stream.of(QueryTemplate.ALL_EVENTS, QueryTemplate.HOP, QueryTemplate.ANTI_JOIN)
                    .map(template -> QuerySpec.of(template, REGIONS))
                    .toList());

    @Test
    void unobservedQueriesStepOncePerSecondAndServeANewSubscriberAtOnce() {
        createFillers();
        long previousStepCount = countSteps();
        simulation.runFor(4 * SECOND);
        // One step per boundary would be over 30 per query.
        assertThat(countSteps() - previousStepCount).isBetween(3L * FILLER_COUNT, 7L * FILLER_COUNT);

        RecordReader reader = new RecordReader(simulation, "filler0", BEGINNING);
        simulation.runFor(2 * SECOND);
        for (int check = 0; check < 10; check++) {
            simulation.runFor(SECOND / 10);
            long lastRowTime = reader.getStableRows().getLast().time();
            assertThat(simulation.getEventTime() - lastRowTime).isLessThan(SECOND * 3 / 4);
        }
        assertThat(hasLackedInput(reader)).isFalse();
        reader.assertExactRows(simulation, FILLER_TEMPLATES.getFirst());
    }

    @Test
    void unobservedQueriesSurviveASplitAndAPowerLoss() {
        createFillers();
        splitRegion();
        simulation.getWorld().getProcess("r1-n1").powerOff();
        simulation.runFor(SECOND);
        simulation.getWorld().getProcess("r1-n1").restart();
        simulation.runFor(5 * SECOND);
        simulation.getWorld().getProcess("r3-n1").powerOff();

        assertExactAndCurrent(subscribeFillers(4));
        simulation.verify();
    }

    @Test
    void observedQueriesMeetTheirBoundInASplit() {
        createFillers();
        List<RecordReader> readers = subscribeFillers(FILLER_COUNT);
        simulation.runFor(3 * SECOND);
        long previousStepCount = countSteps();
        simulation.runFor(2 * SECOND);
        assertThat(countSteps() - previousStepCount).isLessThan(13L * FILLER_COUNT);
        assertThat(readers).noneMatch(ManyQueriesTest::hasLackedInput);
        splitRegion();

        assertExactAndCurrent(readers.subList(0, 4));
        assertThat(readers)
                .allMatch(
                        reader -> hasLackedInput(reader) && !reader.listStates().contains(FeedState.STALLED));
        simulation.verify();
    }

    private void createFillers() {
        simulation
                .getCluster()
                .executeSql(IntStream.range(0, FILLER_COUNT)
                        .mapToObj(index -> new QuerySpec(
                                        "filler" + index,
                                        getTemplate(index),
                                        3 * SECOND,
                                        List.of(REGIONS, "start = 'earliest'"))
                                .formatStatement())
                        .collect(Collectors.joining(";")));
        simulation.runFor(3 * SECOND);
    }

    private List<RecordReader> subscribeFillers(int count) {
        Endpoint client = simulation.getCluster().createClient("filler-reader", "r1");
        return IntStream.range(0, count)
                .mapToObj(index -> new RecordReader(client, "filler" + index, BEGINNING))
                .toList();
    }

    private void splitRegion() {
        simulation.getNetwork().isolate("r2");
        simulation.runFor(5 * SECOND);
        simulation.getNetwork().heal();
    }

    private void assertExactAndCurrent(List<RecordReader> readers) {
        long time = simulation.getEventTime();
        simulation
                .getWorld()
                .runUntil(() -> readers.stream().allMatch(reader -> reader.getFrontier() > time), 15 * SECOND);
        for (int index = 0; index < readers.size(); index++) {
            readers.get(index).assertExactRows(simulation, getTemplate(index));
        }
    }

    /** Live output is also tentative while its subscriber reads the earlier record. */
    private static boolean hasLackedInput(RecordReader reader) {
        return reader.getTentativeEvents().stream()
                .flatMap(event -> event.missing().stream())
                .anyMatch(input -> input.cause() != MissingInput.Cause.BACKLOG);
    }

    private long countSteps() {
        return simulation.getCluster().getNode("r1-n1").listWorkTotals().stream()
                .mapToLong(WorkMeter.Total::stepCount)
                .sum();
    }

    private static QueryTemplate getTemplate(int index) {
        return FILLER_TEMPLATES.get(index % FILLER_TEMPLATES.size());
    }
}
