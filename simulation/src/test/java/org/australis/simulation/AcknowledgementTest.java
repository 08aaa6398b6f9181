package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AcknowledgementTest {
    /** A power loss keeps some unsynced writes, so each member is the survivor in several runs. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8})
    void anyOneMemberHasARowOnDiskAtTheMomentOfItsAcknowledgement(int seed) {
        ScriptedCluster script = new ScriptedCluster(seed, new Topology(5, 2, 1));
        script.createStream(ScriptedCluster.READINGS, 1);
        script.commitSegment(1, 0, 1);
        script.world.runFor(5 * SECOND);
        List<String> members = new ArrayList<>(script.cluster.listMembers(ScriptedCluster.READINGS, "r1"));
        SimulatedProcess survivor = script.world.getProcess(members.remove(seed % members.size()));
        survivor.getDisk().setSyncLatency(400 * MILLISECOND);

        script.commitSegment(1, 1, 10, new ScriptedCluster.Reading(5, 42));
        members.forEach(name -> script.world.getProcess(name).eraseDisk());
        script.restartNodes();

        script.world.runFor(15 * SECOND);
        RecordReader reader = script.createQuery("amounts", "start = 'earliest'", "SELECT amount FROM readings");
        assertThat(reader.formatStableValues()).containsExactly("[42.0]");
    }
}
