package org.australis.sql;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Generates queries from the rules in random-queries.grammar, whose header describes the notation. */
final class QueryGrammar {
    private static final Pattern INNERMOST_BRACES = Pattern.compile("\\{([^{}]*)}");
    private static final Pattern SHARED_RULE = Pattern.compile("\\$(\\w+)");
    private static final Pattern DIALECT_PAIR = Pattern.compile("\\[([^~]*)~([^]]*)]");

    private final Map<String, List<String>> alternativesByRule = new HashMap<>();

    /** One query in both dialects. */
    record Query(String select, String oracleSelect) {}

    QueryGrammar() throws IOException {
        addRules("random-queries.grammar");
    }

    void addRules(String resourceName) throws IOException {
        try (InputStream input = QueryGrammar.class.getResourceAsStream(resourceName)) {
            String text = new String(input.readAllBytes(), StandardCharsets.UTF_8).replaceAll("\n {4,}", " ");
            List<String> alternatives = new ArrayList<>();
            for (String line : text.lines().toList()) {
                if (line.startsWith("  ")) {
                    alternatives.add(line.strip());
                } else if (!line.isEmpty() && !line.startsWith("#")) {
                    alternatives = alternativesByRule.computeIfAbsent(line, _ -> new ArrayList<>());
                }
            }
        }
    }

    Query generateQuery(long seed) {
        return generateNestedQuery("result", seed);
    }

    /** Expands {@code resultRule} over several WITH items. */
    Query generateNestedQuery(String resultRule, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        StringJoiner items = new StringJoiner(",\n", "WITH ", "\n");
        int itemCount = random.nextInt(3, 7);
        // window_time has the precision of the window's time column, and DuckDB has only microseconds. The cast that
        // limits the
        // precision also hides window keys from the planner, so half of the queries have neither.
        boolean usesWindowTime = random.nextBoolean();
        for (int index = 0; index < itemCount; index++) {
            String item = expandRule(index < 2 ? "table" : "relation", index, random);
            items.add("t" + index + " AS ("
                    + (usesWindowTime ? "SELECT CAST(ts AS TIMESTAMP(6)) AS ts, k, x, tag FROM (" + item + ")" : item)
                    + ")");
        }
        String text = items + expandRule(resultRule, itemCount, random);
        text = usesWindowTime ? text : text.replace("window_time", "window_end");
        return new Query(
                DIALECT_PAIR.matcher(text).replaceAll("$1"),
                DIALECT_PAIR.matcher(text).replaceAll("$2"));
    }

    /** Expands {@code rule}, which has one dialect and reads no WITH item. */
    Query generateQuery(String rule, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Map<String, String> expansionsByRule = new HashMap<>();
        String text = SHARED_RULE
                .matcher(expandRule(rule, 0, random))
                .replaceAll(
                        match -> expansionsByRule.computeIfAbsent(match.group(1), name -> expandRule(name, 0, random)));
        return new Query(text, text);
    }

    /** Expands a rule that may read the WITH items before {@code itemIndex}. */
    private String expandRule(String rule, int itemIndex, SplittableRandom random) {
        String text = "{" + rule + "}";
        while (text.contains("{")) {
            text = INNERMOST_BRACES.matcher(text).replaceAll(match -> {
                List<String> choices = match.group(1).contains("|")
                        ? List.of(match.group(1).split("\\|", -1))
                        : alternativesByRule.get(match.group(1));
                return Matcher.quoteReplacement(choices.get(random.nextInt(choices.size())));
            });
        }
        int otherIndex = random.nextBoolean() ? itemIndex - 1 : random.nextInt(Math.max(1, itemIndex));
        return text.replace("@1", "t" + (itemIndex - 1)).replace("@2", "t" + otherIndex);
    }
}
