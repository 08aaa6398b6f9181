package org.australis.sql.syntax;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.AustralisException;

/** The read position of a recursive-descent parser. It holds only its lookahead, and stops at the END token. */
public final class TokenCursor {
    private final String text;
    private final Lexer lexer;
    private final List<Token> lookahead = new ArrayList<>();

    public TokenCursor(SqlText source) {
        text = source.text();
        lexer = new Lexer(source);
    }

    public Token peekToken() {
        return peekToken(0);
    }

    public Token peekToken(int distance) {
        while (lookahead.size() <= distance) {
            lookahead.add(lexer.readNextToken());
        }
        return lookahead.get(distance);
    }

    public Token readToken() {
        Token token = peekToken();
        lookahead.removeFirst();
        return token;
    }

    public boolean isAtEnd() {
        return peekToken().kind() == Token.Kind.END;
    }

    /** Consumes a sequence of keywords or symbols if all of them come next. */
    public boolean acceptTokens(String... expected) {
        for (int distance = 0; distance < expected.length; distance++) {
            if (!peekToken(distance).matches(expected[distance])) {
                return false;
            }
        }
        lookahead.subList(0, expected.length).clear();
        return true;
    }

    public void expectToken(String expected) {
        if (!acceptTokens(expected)) {
            throw createSyntaxError(Character.isLetter(expected.charAt(0)) ? expected : "'" + expected + "'");
        }
    }

    public Token readIdentifier(String description) {
        if (!peekToken().isIdentifier()) {
            throw createSyntaxError(description);
        }
        return readToken();
    }

    /** Reads an identifier, a string or a number. */
    public Token readValue(String description) {
        if (isAtEnd() || peekToken().kind() == Token.Kind.SYMBOL) {
            throw createSyntaxError(description);
        }
        return readToken();
    }

    /** Reads the source text up to a semicolon, the end or, if requested, a comma outside parentheses. */
    public SqlText readText(String description, boolean stopsAtComma) {
        Token first = peekToken();
        int endOffset = first.startOffset();
        int depth = 0;
        while (!isAtEnd()
                && !peekToken().matches(";")
                && !(stopsAtComma && depth == 0 && peekToken().matches(","))) {
            Token token = readToken();
            depth += (token.matches("(") ? 1 : 0) - (token.matches(")") ? 1 : 0);
            endOffset = token.endOffset();
        }
        if (endOffset == first.startOffset()) {
            throw createSyntaxError(description);
        }
        return new SqlText(text.substring(first.startOffset(), endOffset), first.position());
    }

    public AustralisException createSyntaxError(String expected) {
        Token found = peekToken();
        return found.position().createError("expected " + expected + ", but found " + found.formatForMessage());
    }
}
