package org.australis.simulation.invariant;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.workload.QueryTemplate.SEMI_JOIN;

import java.util.List;
import java.util.SplittableRandom;
import org.australis.core.time.Timestamps;
import org.australis.simulation.Simulation;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Reference;
import org.australis.simulation.workload.Row;
import org.australis.simulation.workload.Topology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SubsetOracleTest {
    @ParameterizedTest
    @CsvSource({"SESSION, 2", "CLUSTER, 3", "NEAREST_VERSION, 1", "PIPELINE, 1", "DEEP_PIPELINE, 1"})
    void acceptsTheRowsOfSubsetsAndRejectsImpossibleValues(QueryTemplate template, int valueColumn) {
        Reference reference = new Reference();
        for (int tick = 1; tick < 200; tick++) {
            for (int site = 0; site < 6; site++) {
                for (String table : InputData.listTables(site)) {
                    reference.addInput(table, site, tick, new InputData(1).generateRows(table, site, tick));
                }
            }
        }
        SplittableRandom random = new SplittableRandom(1);
        SubsetOracle oracle = new SubsetOracle(reference, template, Timestamps.BEGINNING);

        for (int subset = 0; subset < 10; subset++) {
            List<Row> rows = reference.computeResult(template, (_, _) -> random.nextInt(3) > 0);
            assertThat(rows).isNotEmpty().allMatch(row -> oracle.canBeResultOfSubset(List.of(row)));
            assertThat(rows)
                    .noneMatch(row ->
                            oracle.canBeResultOfSubset(List.of(new Row(row.time() + 60 * SECOND, row.values()))));
            for (long value : List.of(0L, 1_000_000L)) {
                rows.forEach(row -> row.values().set(valueColumn, value));
                assertThat(rows).noneMatch(row -> oracle.canBeResultOfSubset(List.of(row)));
            }
        }
    }

    @Test
    void semiJoinRowOfASubsetIsTrueIfItsFirstMatchPrecedesTheQueryStart() {
        Simulation simulation = new Simulation(1, new Topology(3, 2, 1), List.of(QuerySpec.of(SEMI_JOIN)));
        simulation.runFor(10 * SECOND);
        Reference reference = simulation.getReference();
        List<Row> completeResult = reference.computeResult(SEMI_JOIN, (_, _) -> true);
        Row row = reference.computeResult(SEMI_JOIN, (site, _) -> site != 0).stream()
                .filter(candidate -> !completeResult.contains(candidate))
                .findFirst()
                .orElseThrow();

        SubsetOracle oracle = new SubsetOracle(reference, SEMI_JOIN, row.time());

        assertThat(oracle.canBeResultOfSubset(List.of(row))).isTrue();
        assertThat(oracle.canBeResultOfSubset(
                        List.of(new Row(row.time() + SEMI_JOIN.getLookbackNanos(), row.values()))))
                .isFalse();
    }
}
