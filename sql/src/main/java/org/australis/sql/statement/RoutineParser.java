package org.australis.sql.statement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import org.australis.core.AustralisException;
import org.australis.core.schema.Field;
import org.australis.core.schema.RoutineDefinition;
import org.australis.core.schema.Schema;
import org.australis.engine.model.Model;
import org.australis.sql.syntax.Position;
import org.australis.sql.syntax.SqlText;
import org.australis.sql.syntax.Token;
import org.australis.sql.syntax.TokenCursor;
import org.australis.sql.syntax.TypeParser;
import org.jspecify.annotations.Nullable;

/** Parses CREATE FUNCTION and CREATE MODEL from the name on. */
final class RoutineParser {
    private static final Pattern ROUTINE_NAME = Pattern.compile("[a-z_][a-z0-9_]{0,127}");
    private static final List<String> MODEL_OPTIONS = List.of("provider", "path", "data");

    private RoutineParser() {}

    /** Consumes the keyword FUNCTION or MODEL if it comes next. */
    static RoutineDefinition.@Nullable Kind acceptKind(TokenCursor cursor) {
        return Arrays.stream(RoutineDefinition.Kind.values())
                .filter(kind -> cursor.acceptTokens(kind.name()))
                .findFirst()
                .orElse(null);
    }

    static String parseName(TokenCursor cursor, RoutineDefinition.Kind kind) {
        Token name = cursor.readIdentifier("a " + kind.getLabel() + " name");
        if (!ROUTINE_NAME.matcher(name.getLowerCaseText()).matches()) {
            throw name.position()
                    .createError(
                            kind.getLabel() + " name " + name.formatForMessage()
                                    + " must have at most 128 ASCII letters, digits and underscores, and begin with a letter or an underscore");
        }
        return name.getLowerCaseText();
    }

    static Statement.CreateRoutine parseCreation(
            TokenCursor cursor, Position position, RoutineDefinition.Kind kind, Statement.OnExisting onExisting) {
        String name = parseName(cursor, kind);
        if (kind == RoutineDefinition.Kind.FUNCTION) {
            Schema parameters = parseFields(cursor);
            cursor.expectToken("RETURNS");
            Schema result = Schema.of(new Field(name, TypeParser.parseExactType(cursor)));
            cursor.expectToken("RETURN");
            SqlText body = cursor.readText("an expression", false);
            return new Statement.CreateRoutine(
                    position,
                    new RoutineDefinition(name, kind, parameters, result, body.text()),
                    body.start(),
                    onExisting);
        }
        cursor.expectToken("INPUT");
        Schema inputs = parseFields(cursor);
        cursor.expectToken("OUTPUT");
        Schema outputs = parseFields(cursor);
        OptionList options = OptionList.parseOptions(cursor, MODEL_OPTIONS);
        options.getChoice("provider", List.of("onnx"));
        Token data = options.findValue("data");
        if (data == null || options.findValue("path") != null) {
            throw position.createError(
                    "a model needs the option data, with its ONNX file in Base64; 'australis sql' and 'australis run' replace the option path by that, since no node opens a path");
        }
        String content = data.position().locateErrors(() -> Model.encodeModel(decodeData(data.text())));
        return new Statement.CreateRoutine(
                position, new RoutineDefinition(name, kind, inputs, outputs, content), position, onExisting);
    }

    private static byte[] decodeData(String text) {
        try {
            return Base64.getDecoder().decode(text.replaceAll("\\s", ""));
        } catch (IllegalArgumentException _) {
            throw AustralisException.invalid("option data is not Base64");
        }
    }

    private static Schema parseFields(TokenCursor cursor) {
        List<Field> fields = new ArrayList<>();
        cursor.expectToken("(");
        while (!cursor.acceptTokens(")")) {
            if (!fields.isEmpty()) {
                cursor.expectToken(",");
            }
            Token name = cursor.readIdentifier("a name");
            if (fields.size() == Model.MAX_INPUT_COUNT || new Schema(fields).indexOf(name.text()) >= 0) {
                throw name.position()
                        .createError("the list must have at most " + Model.MAX_INPUT_COUNT
                                + " distinct names, but continues with " + name.formatForMessage());
            }
            fields.add(new Field(
                    name.text(),
                    cursor.peekToken().matches("FLOAT")
                            ? TypeParser.parseColumnType(cursor)
                            : TypeParser.parseExactType(cursor)));
        }
        return new Schema(fields);
    }
}
