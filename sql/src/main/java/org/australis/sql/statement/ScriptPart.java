package org.australis.sql.statement;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.australis.core.AustralisException;
import org.australis.sql.syntax.SqlText;
import org.australis.sql.syntax.Token;
import org.australis.sql.syntax.TokenCursor;

/**
 * A statement whose rows are streamed, or a run of consecutive other statements.
 *
 * @param isSelect whether it is one SELECT or DESCRIBE
 */
public record ScriptPart(SqlText text, boolean isSelect) {
    /** Divides a script. One without a SELECT is returned whole and unchecked; any other is first checked for syntax errors outside its SELECTs. */
    public static List<ScriptPart> splitScript(String script) {
        try {
            return divideAtSelects(script);
        } catch (AustralisException error) {
            // A syntax error may precede an error of the lexer.
            StatementParser.parseScript(script);
            throw error;
        }
    }

    private static List<ScriptPart> divideAtSelects(String script) {
        TokenCursor cursor = new TokenCursor(SqlText.of(script));
        List<ScriptPart> parts = new ArrayList<>();
        Token runStart = null;
        while (!cursor.isAtEnd()) {
            Token first = cursor.peekToken();
            if (cursor.acceptTokens(";")) {
                continue;
            }
            SqlText statement = cursor.readText("a statement", false);
            if (!StatementParser.beginsOneShotStatement(first)) {
                runStart = runStart == null ? first : runStart;
                continue;
            }
            if (runStart != null) {
                parts.add(new ScriptPart(
                        new SqlText(script.substring(runStart.startOffset(), first.startOffset()), runStart.position()),
                        false));
                runStart = null;
            }
            if (parts.isEmpty() || (parts.size() == 1 && !parts.getFirst().isSelect)) {
                StatementParser.parseScript(script);
            }
            parts.add(new ScriptPart(statement, true));
        }
        if (parts.isEmpty()) {
            return List.of(new ScriptPart(SqlText.of(script), false));
        }
        if (runStart != null) {
            parts.add(
                    new ScriptPart(new SqlText(script.substring(runStart.startOffset()), runStart.position()), false));
        }
        return parts;
    }

    /** Runs {@code parts} in order. An error after statements other than SELECT says that those have run. */
    public static void runParts(List<ScriptPart> parts, Consumer<ScriptPart> runner) {
        boolean mayHaveChanges = false;
        for (ScriptPart part : parts) {
            try {
                runner.accept(part);
            } catch (AustralisException error) {
                throw mayHaveChanges
                        ? new AustralisException(
                                error.code(),
                                error.getMessage() + "; the statements before " + part.text.start() + " took effect",
                                error)
                        : error;
            }
            mayHaveChanges |= !part.isSelect;
        }
    }

    /** Returns the text as a script of its own, after whitespace that keeps its lines and columns. */
    public String formatScript() {
        return "\n".repeat(text.start().line() - 1) + " ".repeat(text.start().column() - 1) + text.text();
    }
}
