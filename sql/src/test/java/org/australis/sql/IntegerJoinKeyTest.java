package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.australis.engine.join.ReferenceJoinOperator;
import org.junit.jupiter.api.Test;

class IntegerJoinKeyTest {
    @Test
    void intColumnThatEqualsABigintExpressionIsAKey() {
        assertThat(ReferenceJoinOperator.listJoins(TestTables.planQuery("SELECT b.x FROM b JOIN r ON r.k = b.k + 1")))
                .singleElement()
                .satisfies(join -> {
                    assertThat(join.tableKeys()).containsExactly(0);
                    assertThat(join.condition()).isNull();
                });
    }
}
