package org.australis.sql.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.australis.core.AustralisException;
import org.australis.core.AustralisException.Code;
import org.australis.core.value.Values;

/** Splits SQL text into tokens. It drops whitespace, comments and a byte-order mark. */
public final class Lexer {
    private static final int MAX_TEXT_LENGTH = 16 << 20;
    /** A parser may keep all tokens of a statement, at about 150 bytes each. */
    private static final int MAX_STATEMENT_TOKEN_COUNT = 100_000;

    private static final Pattern WORD = Pattern.compile("[\\p{L}_][\\p{L}\\p{N}_$]*+");
    private static final Pattern NUMBER = Pattern.compile("(?:\\d++\\.?\\d*+|\\.\\d++)(?:[eE][+-]?\\d++)?");
    private static final Pattern SYMBOL =
            Pattern.compile("<=|>=|<>|!=|=>|\\|\\||::|!?~[~*]?|\\$\\d{1,5}+|[-+*/%&<>=(),.;\\[\\]]");

    private final String text;
    private final String origin;
    private final Matcher matcher;
    private int offset;
    private int line;
    private int column;
    private int statementTokenCount;

    /** The text ends within a comment or quotes, so further input could make it valid. */
    public static final class UnclosedTextException extends AustralisException {
        private static final long serialVersionUID = 1L;

        private UnclosedTextException(Position position, String cause) {
            super(Code.INVALID, position + ": " + cause);
        }
    }

    Lexer(SqlText source) {
        if (source.text().length() > MAX_TEXT_LENGTH) {
            throw source.start()
                    .createError(
                            AustralisException.Code.LIMIT_EXCEEDED,
                            "the SQL text is longer than " + MAX_TEXT_LENGTH + " characters");
        }
        text = source.text();
        origin = source.start().origin();
        line = source.start().line();
        column = source.start().column();
        matcher = WORD.matcher(text);
    }

    /** Returns the tokens. The last one is of kind END. */
    public static List<Token> splitTokens(SqlText source) {
        Lexer lexer = new Lexer(source);
        List<Token> tokens = new ArrayList<>();
        do {
            tokens.add(lexer.readNextToken());
        } while (tokens.getLast().kind() != Token.Kind.END);
        return tokens;
    }

    /** Returns the next token, which is of kind END at the end of the text. */
    Token readNextToken() {
        skipWhitespaceAndComments();
        Token token = readToken();
        statementTokenCount = token.matches(";") || token.kind() == Token.Kind.END ? 0 : statementTokenCount + 1;
        if (statementTokenCount > MAX_STATEMENT_TOKEN_COUNT) {
            throw token.position()
                    .createError(
                            AustralisException.Code.LIMIT_EXCEEDED,
                            "a statement has at most " + MAX_STATEMENT_TOKEN_COUNT + " tokens");
        }
        return token;
    }

    private void skipWhitespaceAndComments() {
        while (offset < text.length()) {
            char next = text.charAt(offset);
            if (next == '\uFEFF') {
                offset++;
            } else if (Character.isWhitespace(next) || Character.isSpaceChar(next)) {
                advanceTo(offset + 1);
            } else if (text.startsWith("--", offset)) {
                while (offset < text.length() && text.charAt(offset) != '\n' && text.charAt(offset) != '\r') {
                    advanceTo(offset + 1);
                }
            } else if (text.startsWith("/*", offset)) {
                int commentEnd = text.indexOf("*/", offset + 2);
                if (commentEnd < 0) {
                    throw new UnclosedTextException(getPosition(), "the comment has no closing */");
                }
                advanceTo(commentEnd + 2);
            } else {
                return;
            }
        }
    }

    private Token readToken() {
        if (offset == text.length()) {
            return createToken(Token.Kind.END, "", offset);
        }
        char first = text.charAt(offset);
        if (first == '\'' || first == '"' || first == '`') {
            return readQuotedToken(first);
        }
        Token.Kind kind;
        if (matchPattern(WORD)) {
            kind = Token.Kind.WORD;
        } else if (matchPattern(NUMBER)) {
            kind = Token.Kind.NUMBER;
        } else if (matchPattern(SYMBOL)) {
            kind = Token.Kind.SYMBOL;
        } else {
            throw getPosition()
                    .createError(
                            "unexpected character " + Values.quoteText(Character.toString(text.codePointAt(offset))));
        }
        Token token = createToken(kind, matcher.group(), matcher.end());
        if (kind == Token.Kind.NUMBER && matchPattern(WORD)) {
            throw token.position()
                    .createError(Values.quoteText(token.text() + matcher.group())
                            + " is not a number; put a duration in single quotes and a name in double quotes");
        }
        return token;
    }

    private boolean matchPattern(Pattern pattern) {
        return matcher.usePattern(pattern).region(offset, text.length()).lookingAt();
    }

    /** A doubled quote stands for the quote itself. */
    private Token readQuotedToken(char quote) {
        int closingIndex = text.indexOf(quote, offset + 1);
        while (closingIndex >= 0 && closingIndex + 1 < text.length() && text.charAt(closingIndex + 1) == quote) {
            closingIndex = text.indexOf(quote, closingIndex + 2);
        }
        if (closingIndex < 0) {
            throw new UnclosedTextException(getPosition(), "the quoted text has no closing " + quote);
        }
        String quoteText = String.valueOf(quote);
        String content = text.substring(offset + 1, closingIndex).replace(quoteText.repeat(2), quoteText);
        if (quote != '\'' && (content.isEmpty() || content.chars().anyMatch(Character::isISOControl))) {
            throw getPosition().createError("a quoted identifier must not be empty or contain control characters");
        }
        return createToken(quote == '\'' ? Token.Kind.STRING : Token.Kind.QUOTED_IDENTIFIER, content, closingIndex + 1);
    }

    private Token createToken(Token.Kind kind, String content, int endOffset) {
        Token token = new Token(kind, content, getPosition(), offset, endOffset);
        advanceTo(endOffset);
        return token;
    }

    private Position getPosition() {
        return new Position(origin, line, column);
    }

    private void advanceTo(int endOffset) {
        for (; offset < endOffset; offset++) {
            char next = text.charAt(offset);
            if (next == '\n' || (next == '\r' && !text.startsWith("\n", offset + 1))) {
                line++;
                column = 1;
            } else if (!Character.isLowSurrogate(next)) {
                column++;
            }
        }
    }
}
