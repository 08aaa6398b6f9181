package org.australis.sql.syntax;

import java.util.Locale;
import org.australis.core.value.Values;

/**
 * A lexical token.
 *
 * @param text without the quotes and escapes of a string or a quoted identifier
 * @param startOffset the index of its first character in the tokenized text
 * @param endOffset the index after its last character
 */
public record Token(Kind kind, String text, Position position, int startOffset, int endOffset) {
    /** A WORD is a keyword or an unquoted identifier. */
    public enum Kind {
        WORD,
        QUOTED_IDENTIFIER,
        STRING,
        NUMBER,
        SYMBOL,
        END
    }

    /** Returns whether this is the given keyword, in any letter case, or the given symbol. */
    public boolean matches(String keywordOrSymbol) {
        return (kind == Kind.WORD || kind == Kind.SYMBOL) && text.equalsIgnoreCase(keywordOrSymbol);
    }

    /** Returns the number of a parameter, such as 1 for {@code $1}, or -1 for any other token. */
    public int getParameterNumber() {
        return kind == Kind.SYMBOL && text.startsWith("$") ? Integer.parseInt(text.substring(1)) : -1;
    }

    public boolean isIdentifier() {
        return kind == Kind.WORD || kind == Kind.QUOTED_IDENTIFIER;
    }

    public String getUpperCaseText() {
        return text.toUpperCase(Locale.ROOT);
    }

    public String getLowerCaseText() {
        return text.toLowerCase(Locale.ROOT);
    }

    /** Returns the token as an error message names it. */
    public String formatForMessage() {
        return kind == Kind.END ? "the end of the text" : Values.quoteText(text);
    }
}
