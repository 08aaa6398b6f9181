package org.australis.simulation.invariant;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.workload.QueryTemplate.SEMI_JOIN;

import java.util.List;
import org.australis.simulation.Simulation;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.Reference;
import org.australis.simulation.workload.Row;
import org.australis.simulation.workload.Topology;
import org.junit.jupiter.api.Test;

class SubsetOracleTest {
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
