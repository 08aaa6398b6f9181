package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.australis.core.AustralisException;
import org.australis.engine.plan.Placement;
import org.australis.sql.syntax.Lexer;
import org.australis.sql.syntax.SqlText;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;

/** Edits valid queries at random. Each result must be planned or refused with a position, and never crash the planner. */
class MalformedQueryTest {
    private static final int QUERY_COUNT = 30 * Integer.getInteger("australis.sql.queryCount", 150);

    @Test
    void refusesWithPosition() throws IOException {
        List<List<String>> queries = QueryResultTest.listQueries()
                .map(Named::getPayload)
                .map(MalformedQueryTest::splitWords)
                .toList();
        List<String> vocabulary = queries.stream().flatMap(List::stream).toList();
        SplittableRandom random = new SplittableRandom(4);
        int refusalCount = 0;
        for (int attempt = 0; attempt < QUERY_COUNT; attempt++) {
            List<String> words = new ArrayList<>(queries.get(random.nextInt(queries.size())));
            int index = random.nextInt(words.size());
            words.subList(index, Math.min(words.size(), index + random.nextInt(3)))
                    .clear();
            int source = random.nextInt(vocabulary.size() - 2);
            words.addAll(index, vocabulary.subList(source, source + random.nextInt(3)));
            String select = String.join(" ", words);
            try {
                TestTables.planQuery(select, Placement.FUSED, 3);
            } catch (AustralisException exception) {
                assertThat(exception.getMessage()).as("%s", select).matches("line 1, column \\d+: (?!line).+");
                refusalCount++;
            } catch (RuntimeException | AssertionError exception) {
                throw new AssertionError(select, exception);
            }
        }
        assertThat(refusalCount).isStrictlyBetween(QUERY_COUNT / 2, QUERY_COUNT);
    }

    private static List<String> splitWords(String select) {
        return Lexer.splitTokens(SqlText.of(select)).stream()
                .map(token -> select.substring(token.startOffset(), token.endOffset()))
                .toList();
    }
}
