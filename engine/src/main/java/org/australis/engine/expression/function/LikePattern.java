package org.australis.engine.expression.function;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.australis.core.value.Values;

/** A LIKE pattern. A match takes at most text length times pattern length steps, which a regular expression may not. */
public final class LikePattern {
    private static final int ANY_SEQUENCE = 256;
    private static final int ANY_CODE_POINT = 257;

    /** Wildcards and UTF-8 bytes. */
    private final int[] tokens;

    private LikePattern(int[] tokens) {
        this.tokens = tokens;
    }

    /** Compiles a pattern. An empty {@code escape} means that there is no escape character. */
    public static LikePattern compile(Text pattern, Text escape) throws EvaluationException {
        if (TextFunctions.countCodePoints(escape) > 1) {
            throw new EvaluationException("ESCAPE " + Values.quoteText(escape.toString()) + " is not one character");
        }
        IntArrayList tokens = new IntArrayList();
        boolean isEscaped = false;
        for (int index = pattern.from(); index < pattern.to(); ) {
            int next = TextFunctions.skipCodePoints(pattern, index, 1);
            boolean isEscape = !isEscaped && new Text(pattern.data(), index, next).equals(escape);
            for (; index < next; index++) {
                int token = pattern.data()[index];
                if (!isEscape) {
                    tokens.add(isEscaped ? token : token == '%' ? ANY_SEQUENCE : token == '_' ? ANY_CODE_POINT : token);
                }
            }
            isEscaped = isEscape;
        }
        if (isEscaped) {
            throw new EvaluationException(
                    "LIKE pattern " + Values.quoteText(pattern.toString()) + " ends with its escape character");
        }
        return new LikePattern(tokens.toIntArray());
    }

    /** After a mismatch, only the most recent % needs to consume another code point. */
    public static boolean matches(Text text, LikePattern pattern) {
        int[] tokens = pattern.tokens;
        int tokenIndex = 0;
        int offset = text.from();
        int retryTokenIndex = -1;
        int retryOffset = 0;
        while (offset < text.to()) {
            boolean hasToken = tokenIndex < tokens.length;
            if (hasToken && tokens[tokenIndex] == ANY_SEQUENCE) {
                retryTokenIndex = ++tokenIndex;
                retryOffset = offset;
            } else if (hasToken && tokens[tokenIndex] == ANY_CODE_POINT) {
                tokenIndex++;
                offset = TextFunctions.skipCodePoints(text, offset, 1);
            } else if (hasToken && tokens[tokenIndex] == text.data()[offset]) {
                tokenIndex++;
                offset++;
            } else if (retryTokenIndex >= 0) {
                tokenIndex = retryTokenIndex;
                retryOffset = TextFunctions.skipCodePoints(text, retryOffset, 1);
                offset = retryOffset;
            } else {
                return false;
            }
        }
        while (tokenIndex < tokens.length && tokens[tokenIndex] == ANY_SEQUENCE) {
            tokenIndex++;
        }
        return tokenIndex == tokens.length;
    }
}
