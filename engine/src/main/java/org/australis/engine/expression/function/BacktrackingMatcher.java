package org.australis.engine.expression.function;

import com.google.re2j.Pattern;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;

/**
 * Finds the same match as RE2/J, many times faster, if the text is ASCII and only single characters repeat in the pattern. It gives
 * up after a number of steps that is linear in the text's length.
 */
final class BacktrackingMatcher {
    /** The results of {@link #findMatch}. */
    enum Outcome {
        MATCH,
        NO_MATCH,
        UNDECIDED
    }

    /** It also bounds the depth of the recursion. */
    private static final int MAX_PATTERN_LENGTH = 256;

    private static final int MAX_STEPS_PER_BYTE = 16;
    private static final int ASCII_COUNT = 128;

    /** A character or a class, and its repetition. */
    private static final java.util.regex.Pattern REPETITION = java.util.regex.Pattern.compile(
            "(?<atom>[^\\\\\\[\\]{}()|*+?^$]|\\\\[dDsSwWnrt\\p{Punct}]|\\[\\^?+(?:[^\\\\\\[\\]]|\\\\[dDsSwWnrt\\p{Punct}])+\\])"
                    + "(?:(?:(?<symbol>[*+?])|\\{(?<min>0|[1-9]\\d{0,2})(?<comma>,(?<max>[1-9]\\d{0,2})?)?\\})(?<lazy>\\?)?)?");

    /** A step of a match. No step leads back to an earlier one. */
    private sealed interface Step {}

    private record Repetition(boolean[] characters, int minCount, int maxCount, boolean isLazy, Step next)
            implements Step {}

    private record Alternation(Step preferred, Step other) implements Step {}

    /** Stores the position in {@code bounds[index]}. */
    private record Capture(int index, Step next) implements Step {}

    private record Anchor(boolean isStart, Step next) implements Step {}

    private record Accept() implements Step {}

    private final Step firstStep;

    /** The characters at which a match can begin, other than at the start of the text. */
    private final boolean[] firstCharacters = new boolean[ASCII_COUNT];

    private BacktrackingMatcher(Step firstStep) {
        this.firstStep = firstStep;
        addFirstCharacters(firstStep, Collections.newSetFromMap(new IdentityHashMap<>()));
    }

    /** {@code source} is valid RE2 syntax. Returns null if it has any construct that this class does not know. */
    static @Nullable BacktrackingMatcher tryCompile(String source) {
        if (source.length() > MAX_PATTERN_LENGTH || source.chars().anyMatch(character -> character >= ASCII_COUNT)) {
            return null;
        }
        Parser parser = new Parser(source);
        UnaryOperator<Step> expression = parser.parseAlternatives();
        return parser.position == source.length() && parser.isSupported
                ? new BacktrackingMatcher(new Capture(0, expression.apply(new Capture(1, new Accept()))))
                : null;
    }

    /** After a match, group {@code i} is {@code text.data()[bounds[2i], bounds[2i + 1])}, which is empty if it took no part. */
    Outcome findMatch(Text text, int[] bounds) {
        byte[] data = text.data();
        int allBits = 0;
        for (int index = text.from(); index < text.to(); index++) {
            allBits |= data[index];
        }
        if (allBits < 0) {
            return Outcome.UNDECIDED;
        }
        Search search = new Search(text, bounds);
        for (int start = text.from(); start <= text.to(); start++) {
            if (start == text.from() || start == text.to() || firstCharacters[data[start]]) {
                boolean isMatch = search.matchesAt(firstStep, start);
                if (search.remainingStepCount < 0) {
                    return Outcome.UNDECIDED;
                } else if (isMatch) {
                    return Outcome.MATCH;
                }
            }
        }
        return Outcome.NO_MATCH;
    }

    private void addFirstCharacters(Step step, Set<Step> visited) {
        if (!visited.add(step)) {
            return;
        }
        switch (step) {
            case Repetition repetition -> {
                for (int character = 0; character < ASCII_COUNT; character++) {
                    firstCharacters[character] |= repetition.characters()[character];
                }
                if (repetition.minCount() == 0) {
                    addFirstCharacters(repetition.next(), visited);
                }
            }
            case Alternation alternation -> {
                addFirstCharacters(alternation.preferred(), visited);
                addFirstCharacters(alternation.other(), visited);
            }
            case Capture capture -> addFirstCharacters(capture.next(), visited);
            // Both ends of the text are always tried.
            case Anchor _ -> {}
            case Accept _ -> Arrays.fill(firstCharacters, true);
        }
    }

    private static final class Search {
        private final Text text;
        private final int[] bounds;
        long remainingStepCount;

        Search(Text text, int[] bounds) {
            this.text = text;
            this.bounds = bounds;
            remainingStepCount = (long) MAX_STEPS_PER_BYTE * text.length() + MAX_PATTERN_LENGTH;
        }

        boolean matchesAt(Step step, int position) {
            if (--remainingStepCount < 0) {
                return false;
            } else if (step instanceof Repetition repetition) {
                return matchesRepetition(repetition, position);
            } else if (step instanceof Alternation alternation) {
                return matchesAt(alternation.preferred(), position) || matchesAt(alternation.other(), position);
            } else if (step instanceof Anchor anchor) {
                return position == (anchor.isStart() ? text.from() : text.to()) && matchesAt(anchor.next(), position);
            } else if (step instanceof Capture capture) {
                boolean isMatch = matchesAt(capture.next(), position);
                if (isMatch) {
                    bounds[capture.index()] = position;
                }
                return isMatch;
            }
            return true;
        }

        private boolean matchesRepetition(Repetition repetition, int position) {
            byte[] data = text.data();
            boolean[] characters = repetition.characters();
            int limit = position + Math.min(repetition.maxCount(), text.to() - position);
            int maxEnd = position;
            while (maxEnd < limit && characters[data[maxEnd]]) {
                maxEnd++;
            }
            remainingStepCount -= maxEnd - position;
            int minEnd = position + repetition.minCount();
            for (int attempt = 0; attempt <= maxEnd - minEnd && remainingStepCount >= 0; attempt++) {
                if (matchesAt(repetition.next(), repetition.isLazy() ? minEnd + attempt : maxEnd - attempt)) {
                    return true;
                }
            }
            return false;
        }
    }

    /** It represents an expression as the function that puts its steps before a continuation. */
    private static final class Parser {
        private final String source;
        private int groupCount;
        int position;
        boolean isSupported = true;

        Parser(String source) {
            this.source = source;
        }

        UnaryOperator<Step> parseAlternatives() {
            UnaryOperator<Step> preferred = parseSequence();
            if (!acceptText("|")) {
                return preferred;
            }
            UnaryOperator<Step> other = parseAlternatives();
            return next -> new Alternation(preferred.apply(next), other.apply(next));
        }

        private UnaryOperator<Step> parseSequence() {
            if (!isSupported || position == source.length() || "|)".indexOf(source.charAt(position)) >= 0) {
                return UnaryOperator.identity();
            }
            UnaryOperator<Step> first = parseTerm();
            UnaryOperator<Step> rest = parseSequence();
            return next -> first.apply(rest.apply(next));
        }

        private UnaryOperator<Step> parseTerm() {
            if (acceptText("^")) {
                return next -> new Anchor(true, next);
            } else if (acceptText("$")) {
                return next -> new Anchor(false, next);
            } else if (acceptText("(")) {
                UnaryOperator<Step> group = parseGroup();
                return acceptText("?") ? next -> new Alternation(group.apply(next), next) : group;
            }
            return parseRepetition();
        }

        private UnaryOperator<Step> parseGroup() {
            int group = acceptText("?:") ? 0 : ++groupCount;
            UnaryOperator<Step> body = parseAlternatives();
            isSupported &= acceptText(")");
            return group == 0 ? body : next -> new Capture(2 * group, body.apply(new Capture(2 * group + 1, next)));
        }

        private UnaryOperator<Step> parseRepetition() {
            Matcher syntax = REPETITION.matcher(source).region(position, source.length());
            if (!syntax.lookingAt()) {
                isSupported = false;
                return UnaryOperator.identity();
            }
            position = syntax.end();
            // RE2/J defines which characters a class has.
            Pattern atom = Pattern.compile(syntax.group("atom"));
            boolean[] characters = new boolean[ASCII_COUNT];
            for (char character = 0; character < ASCII_COUNT; character++) {
                characters[character] = atom.matches(String.valueOf(character));
            }
            String symbol = Objects.requireNonNullElse(syntax.group("symbol"), "");
            int minCount = parseCount(syntax.group("min"), symbol.equals("*") || symbol.equals("?") ? 0 : 1);
            int maxCount = syntax.group("comma") != null || symbol.equals("*") || symbol.equals("+")
                    ? parseCount(syntax.group("max"), Integer.MAX_VALUE)
                    : parseCount(syntax.group("min"), 1);
            boolean isLazy = syntax.group("lazy") != null;
            return next -> new Repetition(characters, minCount, maxCount, isLazy, next);
        }

        private static int parseCount(@Nullable String digits, int defaultCount) {
            return digits == null ? defaultCount : Integer.parseInt(digits);
        }

        private boolean acceptText(String text) {
            boolean isNext = source.startsWith(text, position);
            position += isNext ? text.length() : 0;
            return isNext;
        }
    }
}
