package org.australis.sql.parse;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.australis.core.AustralisException;
import org.australis.core.value.NumberParser;
import org.australis.sql.syntax.SqlText;
import org.australis.sql.syntax.Token;
import org.australis.sql.syntax.TokenCursor;
import org.australis.sql.syntax.TypeParser;

/**
 * Rewrites SQL for Calcite's parser, with one token per line so that a line number identifies the source token.
 *
 * <ul>
 *   <li>An interval literal becomes {@code INTERVAL 'nanoseconds' SECOND}.
 *   <li>The type of a CAST becomes a quoted identifier that {@link TypeParser} reads back.
 *   <li>{@code value::type} becomes a subscript that names the type, and a parameter {@code $n} becomes {@code ?}.
 *   <li>A word that Calcite reserves but the supported grammar does not need, such as dec, time or value, is quoted.
 *   <li>{@code [LEFT] SEMI JOIN} and {@code [LEFT] ANTI JOIN} become a LEFT JOIN whose source token is SEMI or ANTI.
 *   <li>{@code MODEL name} in a call of ML_PREDICT becomes the name.
 * </ul>
 */
final class TokenRewriter {
    private static final int MAX_TOKEN_COUNT = 50_000;
    private static final int MAX_NESTING_DEPTH = 64;
    private static final Set<String> KEYWORDS = Set.of("""
            ALL AND AS ASYMMETRIC BETWEEN BOTH BY CASE CROSS CURRENT DISTINCT ELSE END ESCAPE EXCEPT EXISTS FALSE FETCH \
            FOR FROM FULL GROUP GROUPING HAVING IN INNER INTERSECT IS JOIN LATERAL LEADING LEFT LIKE LIMIT NATURAL NEXT NOT \
            NULL OF OFFSET ON ONLY OR ORDER OUTER OVER PARTITION QUALIFY RANGE RECURSIVE RIGHT ROW ROWS SELECT SIMILAR \
            SYMMETRIC SYSTEM_TIME TABLE TABLESAMPLE THEN TO TRAILING TRUE UNION UNKNOWN USING VALUES WHEN WHERE WINDOW WITH""".split(" "));
    private static final Set<String> FUNCTIONS_OF_A_UNIT = Set.of("EXTRACT", "TIMESTAMPADD", "TIMESTAMPDIFF");
    /** Calcite reserves these, but parses no ordinary call of them. */
    static final Set<String> UNPARSED_FUNCTIONS =
            Set.of("CLASSIFIER", "CORR", "REGR_INTERCEPT", "REGR_R2", "REGR_SLOPE");

    private static final Set<String> CAST_FUNCTIONS = Set.of("CAST", "TRY_CAST");

    private final TokenCursor cursor;
    private final Predicate<String> isReservedByCalcite;
    private final StringBuilder text = new StringBuilder();
    private final List<Token> tokensByLine = new ArrayList<>();

    /** The word before each open parenthesis, or CASE for an open CASE, innermost first. */
    private final Deque<String> openCalls = new ArrayDeque<>();

    private String previousWord = "";
    private int tokenCount;
    private int prefixCount;

    /** The rewritten SQL, and the source token of each of its lines. The last line is empty and has the END token. */
    record Result(String text, List<Token> tokensByLine) {}

    private TokenRewriter(SqlText source, Predicate<String> isReservedByCalcite) {
        cursor = new TokenCursor(source);
        this.isReservedByCalcite = isReservedByCalcite;
    }

    static Result rewriteText(SqlText source, Predicate<String> isReservedByCalcite) {
        TokenRewriter rewriter = new TokenRewriter(source, isReservedByCalcite);
        while (!rewriter.cursor.isAtEnd()) {
            rewriter.rewriteToken(rewriter.cursor.readToken());
        }
        rewriter.tokensByLine.add(rewriter.cursor.peekToken());
        return new Result(rewriter.text.toString(), rewriter.tokensByLine);
    }

    private void rewriteToken(Token token) {
        prefixCount = token.matches("NOT") || token.matches("-") || token.matches("+") ? prefixCount + 1 : 0;
        if (++tokenCount > MAX_TOKEN_COUNT || openCalls.size() + prefixCount > MAX_NESTING_DEPTH) {
            throw token.position()
                    .createError(
                            AustralisException.Code.LIMIT_EXCEEDED,
                            "a SELECT has at most " + MAX_TOKEN_COUNT + " tokens and " + MAX_NESTING_DEPTH
                                    + " levels of nesting");
        }
        switch (token.kind()) {
            case STRING -> appendLine(token, quoteText(token.text(), "'"));
            case QUOTED_IDENTIFIER -> appendLine(token, quoteText(token.text(), "\""));
            case WORD -> rewriteWord(token);
            case NUMBER -> {
                token.position().locateErrors(() -> NumberParser.parseDecimal(token.text(), "number"));
                appendLine(token, token.text());
            }
            case SYMBOL, END -> rewriteSymbol(token);
        }
        previousWord =
                token.kind() == Token.Kind.WORD || token.kind() == Token.Kind.SYMBOL ? token.getUpperCaseText() : "";
    }

    private void rewriteSymbol(Token token) {
        if (token.matches("::")) {
            appendLine(token, "[" + quoteText(SyntaxTree.CAST_PREFIX + TypeParser.parseExactType(cursor), "\"") + "]");
            return;
        }
        if (token.getParameterNumber() >= 0) {
            appendLine(token, "?");
            return;
        }
        if (token.matches("(")) {
            openCalls.push(previousWord.equals("CASE") ? "" : previousWord);
        } else if (token.matches(")")) {
            openCalls.poll();
        }
        appendLine(token, token.text());
    }

    private void rewriteWord(Token token) {
        if (token.matches("MATCH_RECOGNIZE") && cursor.peekToken().matches("(")) {
            throw token.position()
                    .createError(
                            "MATCH_RECOGNIZE is not supported; use LAG, a self-join with a time bound, or SESSION");
        }
        if (token.matches("MODEL")
                && getEnclosingCall().equals("ML_PREDICT")
                && cursor.peekToken().isIdentifier()) {
            Token name = cursor.readToken();
            appendLine(name, quoteText(name.text(), "\""));
            return;
        }
        boolean precedesJoin = cursor.peekToken().matches("JOIN");
        if (!previousWord.equals(".") && !previousWord.equals("AS")) {
            if (token.matches("ASOF") && (precedesJoin || cursor.peekToken().matches("LEFT"))) {
                throw token.position()
                        .createError(
                                "ASOF JOIN is not supported; use FOR SYSTEM_TIME AS OF, or JOIN LATERAL (... ORDER BY ts DESC LIMIT 1)");
            }
            if (precedesJoin && (token.matches("SEMI") || token.matches("ANTI"))) {
                cursor.expectToken("JOIN");
                appendLine(token, previousWord.equals("LEFT") ? "JOIN" : "LEFT JOIN");
                return;
            }
        }
        if (previousWord.equals(".") || needsQuotes(token)) {
            appendLine(token, quoteText(token.text(), "\""));
            return;
        }
        if (token.matches("INTERVAL")) {
            appendLine(token, "INTERVAL '" + IntervalParser.parseInterval(cursor) + "' SECOND");
            return;
        }
        appendLine(token, token.text());
        if (token.matches("CASE")) {
            openCalls.push("CASE");
        } else if (token.matches("END") && getEnclosingCall().equals("CASE")) {
            openCalls.pop();
        } else if (token.matches("AS") && CAST_FUNCTIONS.contains(getEnclosingCall())) {
            Token typeName = cursor.peekToken();
            appendLine(typeName, quoteText(TypeParser.parseExactType(cursor).toString(), "\""));
            if (cursor.peekToken().matches("(")) {
                throw typeName.position().createError("type " + typeName.text() + " takes no parameter in a CAST");
            }
            if (!cursor.peekToken().matches(")")) {
                throw cursor.createSyntaxError("')'");
            }
        }
    }

    private boolean needsQuotes(Token word) {
        String name = word.getUpperCaseText();
        if (UNPARSED_FUNCTIONS.contains(name) || !word.text().chars().allMatch(character -> character < 128)) {
            return true;
        }
        boolean isUnit = previousWord.equals("TO")
                || (previousWord.equals("(") && FUNCTIONS_OF_A_UNIT.contains(getEnclosingCall()));
        Token next = cursor.peekToken();
        boolean beginsCallOrLiteral = next.matches("(")
                || next.kind() == Token.Kind.STRING
                || name.equals("INTERVAL")
                || (name.equals("WITHIN")
                        && next.matches("GROUP")
                        && cursor.peekToken(1).matches("("));
        return !isUnit && !beginsCallOrLiteral && !KEYWORDS.contains(name) && isReservedByCalcite.test(name);
    }

    private String getEnclosingCall() {
        return Objects.requireNonNullElse(openCalls.peek(), "");
    }

    private void appendLine(Token token, String replacement) {
        text.append(replacement).append('\n');
        tokensByLine.addAll(Collections.nCopies((int) replacement.lines().count(), token));
    }

    private static String quoteText(String content, String quote) {
        return quote + content.replace(quote, quote + quote) + quote;
    }
}
