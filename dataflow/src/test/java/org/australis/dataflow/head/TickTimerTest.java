package org.australis.dataflow.head;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.io.Environment;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

class TickTimerTest {
    @Test
    void eachTaskRunsOnceAtItsEarliestRequestSinceItsCancellation() {
        SimulatedWorld world = new SimulatedWorld(1);
        Environment environment = world.addProcess("node", "region").start();
        long startNanos = environment.clock().monotonicNanos();
        TickTimer timer = new TickTimer(environment);
        List<String> runs = new ArrayList<>();
        TickTimer.Wakeup first = timer.createWakeup(() -> runs.add("first at " + world.getTime() / SECOND));
        TickTimer.Wakeup second = timer.createWakeup(() -> runs.add("second at " + world.getTime() / SECOND));
        TickTimer.Wakeup cancelled = timer.createWakeup(() -> runs.add("cancelled"));

        first.requestAt(startNanos + SECOND);
        first.cancel();
        first.requestAt(startNanos + 5 * SECOND);
        second.requestAt(startNanos + 3 * SECOND);
        second.requestAt(startNanos + 4 * SECOND);
        cancelled.requestAt(startNanos + 2 * SECOND);
        cancelled.cancel();
        world.runFor(10 * SECOND);

        assertThat(runs).containsExactly("second at 3", "first at 5");
    }
}
