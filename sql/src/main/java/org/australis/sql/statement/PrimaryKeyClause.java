package org.australis.sql.statement;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.schema.Schema;
import org.australis.sql.logical.Lists;
import org.australis.sql.syntax.Position;
import org.australis.sql.syntax.Token;
import org.australis.sql.syntax.TokenCursor;

/** Collects the PRIMARY KEY of a CREATE TABLE, which follows a column's type or is an item of the column list. */
final class PrimaryKeyClause {
    private final List<Token> names = new ArrayList<>();

    /** Reads {@code PRIMARY KEY (a, b) [NOT ENFORCED]} if it comes next. */
    boolean acceptTableConstraint(TokenCursor cursor) {
        if (!acceptKeywords(cursor)) {
            return false;
        }
        cursor.expectToken("(");
        do {
            names.add(cursor.readIdentifier("a column name"));
        } while (cursor.acceptTokens(","));
        cursor.expectToken(")");
        cursor.acceptTokens("NOT", "ENFORCED");
        return true;
    }

    /** Reads {@code PRIMARY KEY [NOT ENFORCED]} if it comes next. */
    void acceptColumnConstraint(TokenCursor cursor, Token columnName) {
        if (acceptKeywords(cursor)) {
            names.add(columnName);
            cursor.acceptTokens("NOT", "ENFORCED");
        }
    }

    /** Returns the indexes of the key's columns, or an empty list if the table has no key. */
    List<Integer> resolveColumns(Schema schema, int timeColumn) {
        List<Integer> columns = new ArrayList<>();
        for (Token name : names) {
            int index = schema.indexOf(name.text());
            if (index < 0) {
                throw name.position()
                        .createError("PRIMARY KEY column " + name.formatForMessage() + " is not a column of the table");
            }
            if (index == timeColumn) {
                throw name.position()
                        .createError("the time column orders the versions of a key; remove it from the PRIMARY KEY");
            }
            Lists.addIfAbsent(columns, index);
        }
        return List.copyOf(columns);
    }

    /** Throws an error with {@code cause} if the table has a key. */
    void requireAbsent(String cause) {
        if (!names.isEmpty()) {
            throw names.getFirst().position().createError(cause);
        }
    }

    private boolean acceptKeywords(TokenCursor cursor) {
        Position position = cursor.peekToken().position();
        boolean isPresent = cursor.acceptTokens("PRIMARY", "KEY");
        if (isPresent && !names.isEmpty()) {
            throw position.createError(
                    "the table already has a PRIMARY KEY; list all of its columns in PRIMARY KEY (a, b)");
        }
        return isPresent;
    }
}
