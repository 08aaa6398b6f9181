package org.australis.simulation.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.australis.core.time.Span;
import org.australis.dataflow.step.WorkMeter;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

class HeapEstimatorTest {
    @Test
    void smallObjectsCountWithTheirOverhead() {
        Map<Span, byte[]> payloads = new TreeMap<>((first, second) -> Long.compare(first.from(), second.from()));
        long emptyByteCount = sumBytes(payloads);
        for (int index = 0; index < 1000; index++) {
            payloads.put(new Span(index, index + 1), new byte[1]);
        }
        // An entry takes 40 bytes, a span 32 and an array 24.
        assertThat(sumBytes(payloads) - emptyByteCount).isEqualTo(96_000);
    }

    @Test
    void sharedObjectCountsOnceAndTheSimulationNever() {
        byte[] payload = new byte[100_000];
        assertThat(sumBytes(List.of(payload, List.of(payload), new SimulatedWorld(1))))
                .isBetween(100_000L, 100_200L);
    }

    @Test
    void bytesAreAttributedToTheProductClassThatHoldsThem() {
        WorkMeter.Step step = new WorkMeter.Step("x".repeat(5000), false, WorkMeter.Purpose.STABLE, 0, 0, 0);
        assertThat(HeapEstimator.estimateBytes(List.of(step)).get(WorkMeter.Step.class))
                .isBetween(5000L, 5200L);
    }

    private static long sumBytes(Object root) {
        return HeapEstimator.estimateBytes(root).values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }
}
