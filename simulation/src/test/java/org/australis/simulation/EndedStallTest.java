package org.australis.simulation;

import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.core.time.Timestamps;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.junit.jupiter.api.Test;

/** A stall has ended, but no output is due yet. */
class EndedStallTest {
    @Test
    void queryIsNotStalledBeforeItsStartWhileSourcesSend() {
        String start = "start = '" + Timestamps.format(InputData.getTickStart(250)) + "'";
        Simulation simulation = new Simulation(
                1, new Topology(2, 2, 1), List.of(QuerySpec.of(QueryTemplate.PIPELINE, "placement = 'staged'", start)));
        simulation.runFor(10 * SECOND);
        simulation.verify();
    }
}
