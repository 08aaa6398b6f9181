package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.Scenarios.THREE_REGIONS;
import static org.australis.simulation.Scenarios.getNode;

import java.util.List;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowMemberTest {
    /** Each sync takes 0.3 to 1.2 s. */
    private static final long MAX_SYNC_NANOS = 12 * SECOND / 10;

    private static final QuerySpec QUERY = QuerySpec.of(QueryTemplate.ALL_EVENTS, "regions = 'r2,r3'");

    private final Simulation simulation = new Simulation(1, THREE_REGIONS, List.of(QUERY));

    /** The members are the primary, the home backup and the remote backup. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void memberWithSlowSyncsIsReplacedOnce(int memberIndex) {
        String member = listMembers().get(memberIndex);

        getNode(simulation, member).getDisk().setSyncLatency(MAX_SYNC_NANOS);
        simulation.runFor(25 * SECOND);
        List<String> members = listMembers();
        simulation.runFor(40 * SECOND);

        assertThat(members).hasSize(3).doesNotContain(member);
        assertThat(listMembers()).isEqualTo(members);
        simulation.verify();
    }

    @Test
    void equallySlowDisksReplaceNoMember() {
        List<String> members = listMembers();

        simulation
                .getCluster()
                .getConfig()
                .nodes()
                .forEach(node -> getNode(simulation, node.name()).getDisk().setSyncLatency(MAX_SYNC_NANOS));
        simulation.runFor(40 * SECOND);

        assertThat(listMembers()).isEqualTo(members);
    }

    @Test
    void busyEventLoopReplacesNoMember() {
        List<String> members = listMembers();
        SimulatedProcess member = getNode(simulation, members.get(1));

        for (int round = 0; round < 40; round++) {
            member.pause();
            simulation.runFor(8 * SECOND / 10);
            member.resume();
            simulation.runFor(SECOND / 10);
        }

        assertThat(listMembers()).isEqualTo(members);
        simulation.verify();
    }

    private List<String> listMembers() {
        return simulation.getCluster().listMembers("events", "r1");
    }
}
