package org.australis.connectors.input;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.schema.Field;
import org.australis.core.schema.TableDefinition;
import org.australis.core.value.Values;
import org.australis.sql.syntax.SqlText;
import org.australis.sql.syntax.Token;
import org.australis.sql.syntax.TokenCursor;

/** The names of the fields of an input. A name matches whatever its letter case, with spaces or hyphens for underscores. */
final class FieldNames {
    /** The name of a field that is not read. */
    static final String SKIPPED = "_";

    private static final Pattern SPACE = Pattern.compile("\\h");
    private static final Pattern WORD_SEPARATORS = Pattern.compile("[\\h_-]+");

    private final List<String> names;
    private final Map<String, Integer> indexes = new HashMap<>();
    private final Set<String> repeatedNames = new HashSet<>();

    FieldNames(List<String> names) {
        this.names = names;
        for (int index = 0; index < names.size(); index++) {
            String name = normalizeName(names.get(index));
            if (!name.isEmpty() && indexes.putIfAbsent(name, index) != null) {
                repeatedNames.add(name);
            }
        }
    }

    /** Returns the empty string for a field that has no name or is skipped. */
    static String normalizeName(String name) {
        String strippedName =
                SPACE.matcher(name.toLowerCase(Locale.ROOT)).replaceAll(" ").strip();
        return WORD_SEPARATORS.matcher(strippedName).matches()
                ? ""
                : WORD_SEPARATORS
                        .matcher(strippedName)
                        .replaceAll(match -> match.group().replace("_", "").isEmpty() ? match.group() : "_");
    }

    int size() {
        return names.size();
    }

    List<String> listNames() {
        return names;
    }

    String getName(int index) {
        return names.get(index);
    }

    /** Returns the index of the first field with this name, or -1. */
    int findIndex(String name) {
        return indexes.getOrDefault(normalizeName(name), -1);
    }

    /** Returns the index of the field in which Astropy stores the mask of the field {@code name}, or -1. */
    int findMaskIndex(String name) {
        return findIndex(name + ".mask");
    }

    boolean isRepeated(String name) {
        return repeatedNames.contains(normalizeName(name));
    }

    /** Returns the columns that have neither a field nor an assignment, and do not get their value from the stream. Added columns are optional. */
    List<String> listMissingColumns(TableDefinition table, InputLayout layout) {
        return IntStream.range(0, table.countInitialColumns())
                .filter(column -> column != table.streamColumn() && column != table.siteColumn())
                .mapToObj(column -> table.schema().getField(column).name())
                .filter(name -> !layout.isAssigned(name) && findIndex(name) < 0)
                .toList();
    }

    String describeMissingColumns(TableDefinition table, List<String> missingColumns) {
        return "has no field for column '" + String.join("', '", missingColumns) + "' of table '" + table.name()
                + "'; its fields are " + this + ". Rename the field, or assign the column with the set option";
    }

    /** Returns the names of the unassigned columns and the identifiers of the {@code set} expressions, as they are spelled. */
    static List<String> listReferencedNames(TableDefinition table, InputLayout layout) {
        return Stream.concat(
                        table.schema().fields().stream().map(Field::name).filter(name -> !layout.isAssigned(name)),
                        listIdentifiers(layout).stream())
                .toList();
    }

    /** Returns the fields that a column or a {@code set} expression names. */
    List<String> listUsedFields(TableDefinition table, InputLayout layout) {
        return listFieldsNamed(listReferencedNames(table, layout));
    }

    /** Returns the fields that a {@code set} expression names. */
    List<String> listExpressionFields(InputLayout layout) {
        return listFieldsNamed(listIdentifiers(layout));
    }

    private List<String> listFieldsNamed(List<String> referencedNames) {
        FieldNames referenced = new FieldNames(referencedNames);
        return names.stream().filter(name -> referenced.findIndex(name) >= 0).toList();
    }

    /** Replaces each path with a subscript, such as {@code errors[1]}, by the quoted name of that field, {@code "errors.1"}. */
    static SqlText replaceSubscripts(SqlText expression) {
        StringBuilder result = new StringBuilder();
        int copiedOffset = 0;
        for (TokenCursor cursor = new TokenCursor(expression); !cursor.isAtEnd(); ) {
            Token first = cursor.readToken();
            Token last = first;
            StringBuilder path = new StringBuilder(first.text());
            boolean hasSubscript = false;
            while (first.isIdentifier()) {
                if (cursor.acceptTokens(".")) {
                    last = cursor.readToken();
                    path.append('.').append(last.text());
                } else if (cursor.acceptTokens("[")) {
                    Token index = cursor.readToken();
                    last = cursor.readToken();
                    if (index.kind() != Token.Kind.NUMBER
                            || !index.text().matches("[1-9]\\d{0,8}")
                            || !last.matches("]")) {
                        throw index.position()
                                .createError("a subscript must be a constant integer, from 1 for the first element");
                    }
                    path.append('.').append(index.text());
                    hasSubscript = true;
                } else {
                    break;
                }
            }
            if (hasSubscript) {
                result.append(expression.text(), copiedOffset, first.startOffset())
                        .append('"')
                        .append(path.toString().replace("\"", "\"\""))
                        .append('"');
                copiedOffset = last.endOffset();
            }
        }
        return new SqlText(result + expression.text().substring(copiedOffset), expression.start());
    }

    /** A path such as {@code candidate.ra} is one identifier. Keywords and function names are listed too. */
    private static List<String> listIdentifiers(InputLayout layout) {
        List<String> identifiers = new ArrayList<>();
        for (SqlText expression : layout.assignments().values()) {
            for (TokenCursor cursor = new TokenCursor(expression); !cursor.isAtEnd(); ) {
                Token token = cursor.readToken();
                if (token.isIdentifier()) {
                    StringBuilder path = new StringBuilder(token.text());
                    while (cursor.acceptTokens(".")) {
                        path.append('.').append(cursor.readToken().text());
                    }
                    identifiers.add(path.toString());
                }
            }
        }
        return identifiers;
    }

    @Override
    public String toString() {
        return names.stream().limit(20).map(Values::quoteText).collect(Collectors.joining(", "))
                + (names.size() > 20 ? ", ..." : "");
    }
}
