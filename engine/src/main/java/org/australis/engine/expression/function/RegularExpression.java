package org.australis.engine.expression.function;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import org.australis.core.value.Values;
import org.australis.engine.expression.function.BacktrackingMatcher.Outcome;
import org.jspecify.annotations.Nullable;

/** Regular expressions in RE2 syntax. A match takes linear time, so no pattern can block a node by backtracking. */
public final class RegularExpression {
    private static final int MAX_EXPANDED_LENGTH = 10_000;
    private static final Pattern GROUP_REPETITION = Pattern.compile("\\)\\{(?:\\d+,)?(\\d{1,4}),?\\}");

    private final Pattern pattern;
    private final @Nullable BacktrackingMatcher fastMatcher;

    private RegularExpression(Pattern pattern) {
        this.pattern = pattern;
        fastMatcher = BacktrackingMatcher.tryCompile(pattern.pattern());
    }

    public static RegularExpression compilePattern(Text text) throws EvaluationException {
        String source = text.toString();
        // RE2/J copies a group for each repetition, and does not limit the product of nested counts.
        double expandedLength = source.length();
        for (Matcher matcher = GROUP_REPETITION.matcher(source); matcher.find(); ) {
            expandedLength *= Math.max(1, Integer.parseInt(matcher.group(1)));
        }
        if (expandedLength > MAX_EXPANDED_LENGTH) {
            throw new EvaluationException("the length of regular expression " + Values.quoteText(source)
                    + " times the repetition counts of its groups exceeds " + MAX_EXPANDED_LENGTH);
        }
        try {
            return new RegularExpression(Pattern.compile(source));
        } catch (PatternSyntaxException exception) {
            throw new EvaluationException(
                    Values.quoteText(source) + " is not a regular expression: " + exception.getDescription());
        }
    }

    public static boolean containsMatch(Text text, RegularExpression expression) {
        Outcome outcome = expression.tryFindMatch(text, expression.createBounds());
        return outcome == Outcome.UNDECIDED
                ? expression.pattern.matcher(text.toString()).find()
                : outcome == Outcome.MATCH;
    }

    /** Returns a group of the first match. It is empty if there is no match or the group takes no part in it. */
    public static Text extractGroup(Text text, RegularExpression expression, long groupIndex)
            throws EvaluationException {
        Pattern pattern = expression.pattern;
        if (groupIndex < 0 || groupIndex > pattern.groupCount()) {
            throw new EvaluationException(Values.quoteText(pattern.pattern()) + " has no group " + groupIndex);
        }
        int[] bounds = expression.createBounds();
        if (expression.tryFindMatch(text, bounds) != Outcome.UNDECIDED) {
            return new Text(text.data(), bounds[2 * (int) groupIndex], bounds[2 * (int) groupIndex + 1]);
        }
        Matcher matcher = pattern.matcher(text.toString());
        String group = matcher.find() ? matcher.group((int) groupIndex) : null;
        return Text.encode(group == null ? "" : group);
    }

    /** RE2/J's own loop continues inside a surrogate pair after an empty match, so this one sets each search's start. */
    public static Text replaceMatches(Text text, RegularExpression expression, Text replacement)
            throws EvaluationException {
        Pattern pattern = expression.pattern;
        String input = text.toString();
        Matcher matcher = pattern.matcher(input);
        ReplacementTemplate template = new ReplacementTemplate(replacement.toString(), pattern);
        StringBuilder result = new StringBuilder();
        int copiedLength = 0;
        int searchStart = 0;
        while (matcher.find(searchStart)) {
            result.append(input, copiedLength, matcher.start());
            template.appendReplacement(result, matcher);
            copiedLength = matcher.end();
            if (matcher.start() == input.length()) {
                break;
            }
            searchStart = matcher.start() < copiedLength ? copiedLength : input.offsetByCodePoints(copiedLength, 1);
        }
        Text replaced =
                Text.encode(result.append(input, copiedLength, input.length()).toString());
        TextFunctions.checkLength(replaced.length());
        return replaced;
    }

    /** {@code REGEXP_REPLACE_V1}, which only stored plans contain. */
    public static Text replaceMatchesV1(Text text, RegularExpression expression, Text replacement)
            throws EvaluationException {
        Pattern pattern = expression.pattern;
        Matcher matcher = pattern.matcher(text.toString());
        String template = replacement.toString();
        long referenceCount =
                template.chars().filter(character -> character == '$').count();
        StringBuilder result = new StringBuilder();
        try {
            while (matcher.find()) {
                TextFunctions.checkLength(result.length() + referenceCount * (matcher.end() - matcher.start()));
                matcher.appendReplacement(result, template);
            }
        } catch (IllegalArgumentException | IndexOutOfBoundsException exception) {
            throw new EvaluationException("replacement " + Values.quoteText(template) + " names no group of "
                    + Values.quoteText(pattern.pattern()));
        }
        Text replaced = Text.encode(matcher.appendTail(result).toString());
        TextFunctions.checkLength(replaced.length());
        return replaced;
    }

    private int[] createBounds() {
        return new int[2 * (pattern.groupCount() + 1)];
    }

    private Outcome tryFindMatch(Text text, int[] bounds) {
        return fastMatcher == null ? Outcome.UNDECIDED : fastMatcher.findMatch(text, bounds);
    }
}
