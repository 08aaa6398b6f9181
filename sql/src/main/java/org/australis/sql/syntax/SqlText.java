package org.australis.sql.syntax;

/** A piece of SQL, and the position of its first character in the script that contained it. */
public record SqlText(String text, Position start) {
    public static SqlText of(String text) {
        return new SqlText(text, Position.START);
    }
}
