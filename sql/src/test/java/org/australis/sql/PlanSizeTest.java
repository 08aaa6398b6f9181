package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.core.AustralisException;
import org.junit.jupiter.api.Test;

/** A short statement that expands beyond the planner's memory is refused before it is built. */
class PlanSizeTest {
    @Test
    void starsExpandToALimitedNumberOfColumns() {
        assertThat(TestTables.planQuery(nestStars(11)).schema().size()).isEqualTo(1);
        assertRefused(nestStars(12), "more than 8192 columns");
    }

    @Test
    void copiesOfAFilterInGroupingSetsAreLimited() {
        assertThat(TestTables.planQuery(filterCube(500)).schema().size()).isEqualTo(2);
        assertRefused(filterCube(20_000), "more than 500000 columns, literals and operations");
    }

    @Test
    void copiesOfACommonTableAreLimited() {
        assertRefused(
                "WITH w AS (SELECT ts FROM a WHERE k IN (" + joinItems("%d", 10_000, ",") + ")) "
                        + joinItems("SELECT ts FROM w", 50, " UNION ALL "),
                "more than 500000 columns, literals and operations");
    }

    @Test
    void copiesOfALongLiteralAreLimited() {
        String subquery = " FROM (SELECT '" + "x".repeat(1_000_000) + "' AS label FROM a)";
        assertRefused("SELECT " + joinItems("label AS c%d", 20, ",") + subquery, "more than 16777216 bytes");
        assertRefused("SELECT " + joinItems("label AS c%d", 100, ",") + subquery, "more than 500000");
    }

    private static String nestStars(int levelCount) {
        return "SELECT 1 FROM " + "(SELECT *, * FROM ".repeat(levelCount) + "b" + ")".repeat(levelCount);
    }

    private static String filterCube(int itemCount) {
        return "SELECT window_end, COUNT(*) FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND)) WHERE k IN ("
                + joinItems("%d", itemCount, ",")
                + ") GROUP BY window_start, window_end, CUBE (beam, site, k, x, tag, k + 1)";
    }

    private static String joinItems(String template, int itemCount, String separator) {
        return IntStream.range(0, itemCount).mapToObj(template::formatted).collect(Collectors.joining(separator));
    }

    private static void assertRefused(String select, String expectedCause) {
        assertThatThrownBy(() -> TestTables.planQuery(select))
                .hasMessageContaining(expectedCause)
                .isInstanceOfSatisfying(
                        AustralisException.class,
                        error -> assertThat(error.code()).isEqualTo(AustralisException.Code.LIMIT_EXCEEDED));
    }
}
