package org.australis.node.admin;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.australis.core.AustralisException;
import org.australis.protocol.admin.AdminMethods;
import org.australis.sql.statement.Statement;
import org.australis.sql.statement.StatementParser;
import org.australis.sql.syntax.Position;
import org.australis.sql.syntax.SqlText;

/** Parses the files of {@code australis apply}. */
final class DefinitionFiles {
    private DefinitionFiles() {}

    /** Returns the statements of all {@code files}, whose concatenation is {@code sql}. Each is the only CREATE of its object. */
    static List<Statement> parseDefinitions(String sql, List<AdminMethods.SourceFile> files) {
        List<Statement> definitions = new ArrayList<>();
        Map<String, Position> positionsByObject = new HashMap<>();
        int offset = 0;
        for (AdminMethods.SourceFile file : files) {
            if (file.length() < 0 || file.length() > sql.length() - offset) {
                throw AustralisException.invalid("file " + file.name() + " has the length " + file.length()
                        + ", which is outside the request's text");
            }
            StatementParser.parseScript(
                    new SqlText(sql.substring(offset, offset + file.length()), new Position(file.name(), 1, 1)),
                    definitions);
            offset += file.length();
        }
        for (Statement definition : definitions) {
            String object = describeObject(definition);
            Position earlier = positionsByObject.putIfAbsent(object, definition.position());
            if (earlier != null) {
                throw definition.position().createError(object + " is already defined at " + earlier);
            }
        }
        return definitions;
    }

    static String describeObject(Statement definition) {
        return switch (definition) {
            case Statement.CreateTable table -> "table " + table.definition().name();
            case Statement.CreateStream stream -> "stream '" + stream.name() + "' of table " + stream.table();
            case Statement.CreateView view -> "view " + view.name();
            case Statement.CreateQuery query -> "query " + query.name();
            default ->
                throw definition
                        .position()
                        .createError("apply accepts only CREATE statements; run others with 'australis sql'");
        };
    }
}
