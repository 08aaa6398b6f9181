package org.australis.simulation.random;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.australis.core.time.Timestamps;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs seeds of {@code australis soak --backups --faults NODE_SPLIT}. {@code -DsoakSeeds=A,B} selects others. */
class BackupSimulationTest {
    static LongStream listSeeds() {
        return Stream.of(System.getProperty("soakSeeds", "9,16").split(",")).mapToLong(Long::parseLong);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void invariantsHoldAfterRestoresOfFileByFileBackups(long seed) {
        RandomSimulation simulation = new RandomSimulation(seed, List.of(FaultKind.NODE_SPLIT), true).enableBackups();
        assertThat(simulation.run().audit().getStableFrontier()).isEqualTo(Timestamps.END);
    }
}
