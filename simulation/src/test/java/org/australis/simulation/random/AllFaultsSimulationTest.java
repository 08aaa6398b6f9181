package org.australis.simulation.random;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the seeds of {@code australis soak}, with every fault kind and small capacities. {@code -DsoakSeeds=A,B} and {@code
 * -DsoakFaults=KIND,KIND} select others.
 */
class AllFaultsSimulationTest {
    static LongStream listSeeds() {
        String seeds = System.getProperty("soakSeeds");
        return seeds == null
                // In 4021183, a site is resumed beside a source whose clock is ahead. The others showed N442 and K33.
                ? LongStream.concat(LongStream.rangeClosed(1, 24), LongStream.of(4021183, 8810390, 8811455))
                : Stream.of(seeds.split(",")).mapToLong(Long::parseLong);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void invariantsHoldUnderEveryFaultKind(long seed) {
        new RandomSimulation(seed, listFaultKinds(), true).run();
    }

    private static List<FaultKind> listFaultKinds() {
        String names = System.getProperty("soakFaults");
        return names == null
                ? FaultKind.ALL
                : Stream.of(names.split(",")).map(FaultKind::valueOf).toList();
    }
}
