package org.australis.engine.expression.function;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import org.australis.engine.expression.function.BacktrackingMatcher.Outcome;
import org.junit.jupiter.api.Test;

class BacktrackingMatcherTest {
    private static final List<String> TOKENS = List.of("""
            a a b b A 1 - . . \\. \\d \\W \\s \\n \\b \\\\ [ab] [^a] [a-c1] [\\d-] []a] [^]a] [[:alpha:]] \\Qa \
            ( ( ( (?: (?i) ) ) ) (a|ab) (b*) (|a) | | ^ $ * + ? *? +? ?? {2} {0} {1,} {0,2} {1,2}? {,2} {01} { } ]""".split(" ", -1));
    private static final List<String> CHARACTERS =
            List.of("a", "a", "a", "b", "b", "A", "1", ".", "-", "\n", "]", "\\");

    @Test
    void randomPatternsGiveTheGroupsOfRe2() {
        Random random = new Random(1);
        int matchCount = 0;
        for (int trial = 0; trial < 30_000; trial++) {
            String source = joinRandomly(random, TOKENS, 8);
            Pattern pattern;
            try {
                pattern = Pattern.compile(source);
            } catch (PatternSyntaxException _) {
                continue;
            }
            BacktrackingMatcher matcher = BacktrackingMatcher.tryCompile(source);
            for (int count = 0; count < 10 && matcher != null; count++) {
                matchCount += compareMatches(pattern, matcher, joinRandomly(random, CHARACTERS, 8)) ? 1 : 0;
            }
        }
        assertThat(matchCount).isGreaterThan(10_000);
    }

    @Test
    void givesUpOnLongBacktrackingAndOnOtherTextThanAscii() {
        BacktrackingMatcher matcher = BacktrackingMatcher.tryCompile("a*a*a*a*a*a*a*a*b");
        assertThat(matcher.findMatch(Text.encode("a".repeat(100_000)), new int[2]))
                .isEqualTo(Outcome.UNDECIDED);
        assertThat(matcher.findMatch(Text.encode("éb"), new int[2])).isEqualTo(Outcome.UNDECIDED);
        assertThat(BacktrackingMatcher.tryCompile("(|)".repeat(80) + "b").findMatch(Text.encode("a"), new int[162]))
                .isEqualTo(Outcome.UNDECIDED);
    }

    /** Returns whether both have found a match. */
    private static boolean compareMatches(Pattern pattern, BacktrackingMatcher matcher, String input) {
        byte[] data = Text.encode("a" + input + "a").data();
        int[] bounds = new int[2 * pattern.groupCount() + 2];
        Outcome outcome = matcher.findMatch(new Text(data, 1, data.length - 1), bounds);
        Matcher expected = pattern.matcher(input);
        String description = pattern + " in " + input;
        assertThat(outcome)
                .as("%s", description)
                .isIn(expected.find() ? Outcome.MATCH : Outcome.NO_MATCH, Outcome.UNDECIDED);
        for (int group = 0; outcome == Outcome.MATCH && group <= pattern.groupCount(); group++) {
            assertThat(new Text(data, bounds[2 * group], bounds[2 * group + 1]).toString())
                    .as("group %d of %s", group, description)
                    .isEqualTo(Objects.requireNonNullElse(expected.group(group), ""));
        }
        return outcome == Outcome.MATCH;
    }

    private static String joinRandomly(Random random, List<String> parts, int maxCount) {
        return random.ints(random.nextInt(maxCount + 1), 0, parts.size())
                .mapToObj(parts::get)
                .collect(Collectors.joining());
    }
}
