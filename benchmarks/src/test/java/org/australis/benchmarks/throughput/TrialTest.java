package org.australis.benchmarks.throughput;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrialTest {
    private static final Trial.Settings SMALLEST = new Trial.Settings(
            0,
            0,
            0.02,
            false,
            List.of(
                    "-Xms256m",
                    "-Xmn64m",
                    "-XX:-AlwaysPreTouch",
                    "-XX:-UseTransparentHugePages",
                    "-XX:TieredStopAtLevel=1"));

    @ParameterizedTest
    @CsvSource({"FLINK, A", "JET, q8", "LOOP, E"})
    void resultEqualsThatOfAustralis(Engine engine, String workloadName) throws Exception {
        Trial.Result expected = new Trial(Engine.AUSTRALIS, workloadName, 1, SMALLEST).runInThisProcess();

        Agreement agreement =
                Agreement.compareResults(expected, new Trial(engine, workloadName, 1, SMALLEST).runInNewProcess());

        assertThat(agreement.differences()).isEmpty();
        assertThat(agreement.comparedRowCount()).isGreaterThan(100);
    }

    @Test
    void resultsOfDifferentInputDiffer() throws Exception {
        Trial.Result first = new Trial(Engine.LOOP, "A", 1, SMALLEST).runInThisProcess();
        Trial.Result second = new Trial(Engine.LOOP, "A", 2, SMALLEST).runInThisProcess();

        assertThat(Agreement.compareResults(first, second).differences()).hasSize(1);
    }
}
