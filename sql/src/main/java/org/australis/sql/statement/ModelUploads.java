package org.australis.sql.statement;

import java.util.Base64;
import java.util.Locale;
import java.util.function.Function;
import org.australis.sql.syntax.SqlText;
import org.australis.sql.syntax.Token;
import org.australis.sql.syntax.TokenCursor;

/** Prepares a script in the client, which alone may read the files that it names. */
public final class ModelUploads {
    private ModelUploads() {}

    /** Replaces the option path of each CREATE MODEL by the option data. {@code fileReader} returns the content of a path. */
    public static String embedFiles(String script, Function<String, byte[]> fileReader) {
        if (!script.toUpperCase(Locale.ROOT).contains("MODEL")) {
            return script;
        }
        TokenCursor cursor = new TokenCursor(SqlText.of(script));
        StringBuilder result = new StringBuilder();
        int copiedLength = 0;
        while (!cursor.isAtEnd()) {
            boolean isModel =
                    cursor.acceptTokens("CREATE", "MODEL") || cursor.acceptTokens("CREATE", "OR", "REPLACE", "MODEL");
            for (Token token = cursor.readToken();
                    token.kind() != Token.Kind.END && !token.matches(";");
                    token = cursor.readToken()) {
                if (isModel && token.getLowerCaseText().equals("path") && cursor.acceptTokens("=")) {
                    Token path = cursor.readValue("a path");
                    byte[] file = path.position().locateErrors(() -> fileReader.apply(path.text()));
                    result.append(script, copiedLength, token.startOffset())
                            .append("data = '")
                            .append(Base64.getEncoder().encodeToString(file))
                            .append('\'');
                    copiedLength = path.endOffset();
                }
            }
        }
        return result.append(script, copiedLength, script.length()).toString();
    }
}
