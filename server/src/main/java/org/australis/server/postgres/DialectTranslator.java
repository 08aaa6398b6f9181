package org.australis.server.postgres;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.server.select.PostgresType;
import org.australis.server.select.SystemTables;
import org.australis.sql.function.AggregateFunctions;
import org.australis.sql.syntax.Lexer;
import org.australis.sql.syntax.SqlText;
import org.australis.sql.syntax.Token;
import org.jspecify.annotations.Nullable;

/**
 * Translates the operators, casts and functions of PostgreSQL that clients use to list tables and columns. It replaces runs of tokens, so the
 * lines of errors stay those of the client's text.
 */
final class DialectTranslator {
    private static final int MAX_NESTING_DEPTH = 64;
    private static final String NULL_TEXT = "CAST(NULL AS TEXT)";
    private static final Map<String, String> TYPE_NAMES = Map.of(
            "oid",
            "BIGINT",
            "int2",
            "INT",
            "smallint",
            "INT",
            "float",
            "DOUBLE",
            "name",
            "TEXT",
            "regtype",
            "TEXT",
            "regproc",
            "TEXT",
            "char",
            "TEXT",
            "numeric",
            "DECIMAL(38, 15)",
            "decimal",
            "DECIMAL(38, 15)");
    /** The functions whose value does not depend on their arguments here. */
    private static final Map<String, String> CONSTANT_FUNCTIONS = Map.ofEntries(
            Map.entry("version", "'PostgreSQL " + Settings.SERVER_VERSION + " (Australis)'"),
            Map.entry("current_schema", "'public'"),
            Map.entry("current_database", "'australis'"),
            Map.entry("pg_get_userbyid", "'australis'"),
            Map.entry("pg_table_is_visible", "TRUE"),
            Map.entry("pg_type_is_visible", "TRUE"),
            Map.entry("pg_advisory_unlock_all", NULL_TEXT),
            Map.entry("pg_collation_is_visible", "TRUE"),
            Map.entry("pg_get_constraintdef", NULL_TEXT),
            Map.entry("pg_get_expr", NULL_TEXT),
            Map.entry("obj_description", NULL_TEXT),
            Map.entry("col_description", NULL_TEXT),
            Map.entry("pg_size_pretty", NULL_TEXT));

    private static final Map<String, String> CONSTANT_KEYWORDS =
            Map.of("current_catalog", "'australis'", "current_user", "'australis'", "current_schema", "'public'");
    private static final Set<String> VALUE_OPERATORS = Set.of("||", "::", "+", "-", "*", "/", "%", "COLLATE");
    private static final Set<String> SELECT_DELIMITERS = Set.of(")", "SELECT", "UNION", "INTERSECT", "EXCEPT");

    private final String text;
    private final List<Token> tokens;
    /** For an opening parenthesis or bracket, the index of the closing one; for another token, its own index. */
    private final int[] groupEnds;

    private final StringBuilder output = new StringBuilder();
    private final Set<Integer> castEnds = new HashSet<>();
    /** The text that follows the token with a given index. */
    private final Map<Integer, String> suffixes = new HashMap<>();

    private final Function<String, @Nullable String> settings;
    private int copiedOffset;

    private DialectTranslator(SqlText source, Function<String, @Nullable String> settings) {
        this.settings = settings;
        text = source.text();
        tokens = Lexer.splitTokens(source);
        groupEnds = IntStream.range(0, tokens.size()).toArray();
        Deque<Integer> openIndexes = new ArrayDeque<>();
        for (int index = 0; index < tokens.size(); index++) {
            if (matches(index, "(") || matches(index, "[")) {
                openIndexes.push(index);
            } else if ((matches(index, ")") || matches(index, "]")) && !openIndexes.isEmpty()) {
                groupEnds[openIndexes.pop()] = index;
            }
            if (openIndexes.size() > MAX_NESTING_DEPTH) {
                throw getToken(index)
                        .position()
                        .createError(
                                AustralisException.Code.LIMIT_EXCEEDED,
                                "a SELECT has at most " + MAX_NESTING_DEPTH + " levels of nesting");
            }
        }
    }

    /** {@code settings} returns the value of a setting, or null if it is unknown. */
    static SqlText translateSelect(SqlText source, Function<String, @Nullable String> settings) {
        DialectTranslator translator = new DialectTranslator(source, settings);
        translator.translateRange(0, translator.tokens.size() - 1);
        return new SqlText(
                translator
                        .output
                        .append(
                                source.text(),
                                translator.copiedOffset,
                                source.text().length())
                        .toString(),
                source.start());
    }

    private void translateRange(int first, int end) {
        for (int index = first; index < end; index++) {
            index = translateAt(index);
            String suffix = suffixes.remove(index);
            if (suffix != null) {
                output.append(text, copiedOffset, getToken(index).endOffset()).append(suffix);
                copiedOffset = getToken(index).endOffset();
            }
        }
    }

    /** Translates what begins at {@code index}, and returns the index of its last token. */
    private int translateAt(int index) {
        Token token = getToken(index);
        if (token.matches("SELECT")) {
            return translateEmptySelect(index);
        }
        if (token.matches("CASE")) {
            return translateCase(index);
        }
        if (isArrayComparison(index)) {
            replaceTokens(index, index + 4, token.matches("=") ? "IN (" : "NOT IN (");
            translateRange(index + 5, groupEnds[index + 4]);
            return replaceTokens(groupEnds[index + 4], groupEnds[index + 2], ")");
        }
        if (token.matches("LIKE") || token.matches("~~") || token.matches("!~~")) {
            return translateLike(index, index, token.matches("!~~"));
        }
        if (token.matches("E")
                && getToken(index + 1).kind() == Token.Kind.STRING
                && token.endOffset() == getToken(index + 1).startOffset()) {
            return replaceTokens(index, index + 1, quoteText(unescapeText(getToken(index + 1))));
        }
        if (token.kind() == Token.Kind.STRING
                && matches(index + 1, "::")
                && matches(skipCatalogName(index + 2), "regclass")) {
            return replaceTokens(index, skipCatalogName(index + 2), formatRelationLookup(quoteText(token.text())));
        }
        if (token.kind() == Token.Kind.STRING
                && matches(index + 1, "::")
                && matches(index + 2, "numeric")
                && !matches(index + 3, "(")) {
            return replaceTokens(
                    index + 2,
                    index + 2,
                    token.position()
                            .locateErrors(() -> ValueCodec.deriveNumericType(token.text()))
                            .toString());
        }
        // The search path has one schema.
        if (token.matches("(")
                && matches(skipCatalogName(index + 1), "current_schemas")
                && matches(groupEnds[index] + 1, "[")) {
            return replaceTokens(index, groupEnds[groupEnds[index] + 1], "'public'");
        }
        if (token.matches("::") || token.matches("AS")) {
            return translateType(index);
        }
        return token.isIdentifier() ? translateName(index) : index;
    }

    /** Returns whether {@code = ANY (ARRAY[...])} or {@code <> ALL (ARRAY[...])} begins at {@code index}. */
    private boolean isArrayComparison(int index) {
        boolean isMembership = (matches(index, "=") && matches(index + 1, "ANY"))
                || ((matches(index, "<>") || matches(index, "!=")) && matches(index + 1, "ALL"));
        return isMembership
                && matches(index + 2, "(")
                && matches(index + 3, "ARRAY")
                && matches(index + 4, "[")
                && groupEnds[index + 4] + 1 == groupEnds[index + 2];
    }

    /** A CASE that guards only a subquery without rows is NULL. Its condition may have a correlated subquery, which would be refused. */
    private int translateCase(int first) {
        int last = findOperandEnd(first);
        int index = first + 1;
        while (index < last && !matches(index, "THEN")) {
            index = groupEnds[index] + 1;
        }
        boolean isNull = matches(index + 1, "(")
                && isEmptyInput(index + 1)
                && groupEnds[index + 1] == last - 3
                && matches(last - 2, "ELSE")
                && matches(last - 1, "NULL");
        return isNull ? replaceTokens(first, last, NULL_TEXT) : first;
    }

    /** The operator is the tokens from {@code first} to {@code last}. In PostgreSQL, a backslash is the default escape character. */
    private int translateLike(int first, int last, boolean isNegated) {
        int patternEnd = findOperandEnd(last + 1);
        while (isValueOperator(patternEnd + 1)) {
            patternEnd = findOperandEnd(patternEnd + 2);
        }
        if (!matches(patternEnd + 1, "ESCAPE")) {
            suffixes.put(patternEnd, " ESCAPE '\\' ");
        }
        return matches(first, "LIKE") ? last : replaceTokens(first, last, isNegated ? "NOT LIKE" : "LIKE");
    }

    /** Returns the index of the last token of the literal, name, call, type, CASE or parenthesized expression at {@code first}. */
    private int findOperandEnd(int first) {
        int last = first;
        if (matches(first, "CASE")) {
            for (int depth = 1; depth > 0 && last < tokens.size() - 1; ) {
                last++;
                depth += (matches(last, "CASE") ? 1 : 0) - (matches(last, "END") ? 1 : 0);
            }
            return last;
        }
        while (getToken(last).isIdentifier() && matches(last + 1, ".")) {
            last += 2;
        }
        if (getToken(last).isIdentifier()
                && (matches(last + 1, "(") || getToken(last + 1).kind() == Token.Kind.STRING)) {
            last++;
        }
        while (getToken(last).kind() == Token.Kind.STRING && getToken(last + 1).kind() == Token.Kind.STRING) {
            last++;
        }
        return last < tokens.size() ? groupEnds[last] : last;
    }

    /** Returns whether a token is an infix operator that binds more tightly than LIKE. */
    private boolean isValueOperator(int index) {
        return VALUE_OPERATORS.stream().anyMatch(getToken(index)::matches);
    }

    private int translateType(int index) {
        int nameIndex = skipCatalogName(index + 1);
        Token name = getToken(nameIndex);
        String type = matches(nameIndex + 1, "(") ? null : TYPE_NAMES.get(name.getLowerCaseText());
        boolean isType = name.isIdentifier() && (matches(index, "::") || castEnds.contains(nameIndex + 1));
        return isType && (type != null || nameIndex > index + 1)
                ? replaceTokens(index + 1, nameIndex, type != null ? type : getSource(nameIndex, nameIndex))
                : index;
    }

    private int translateName(int index) {
        int nameIndex = skipCatalogName(index);
        String name = getToken(nameIndex).getLowerCaseText();
        if (matches(nameIndex + 1, "(")) {
            return translateCall(index, name, nameIndex + 1);
        }
        if (getToken(index).kind() == Token.Kind.WORD
                && CONSTANT_KEYWORDS.containsKey(name)
                && !matches(index - 1, "AS")) {
            return replaceTokens(index, nameIndex, CONSTANT_KEYWORDS.get(name));
        }
        int last = index;
        while (matches(last + 1, ".") && getToken(last + 2).isIdentifier()) {
            last += 2;
        }
        // A table's alias is its name without the schema.
        if (last == index + 4 && nameIndex > index) {
            replaceTokens(index, index + 1, "");
            return translateMatch(nameIndex, last);
        }
        if (matches(index, "COLLATE")
                && getToken(skipCatalogName(index + 1)).getLowerCaseText().matches("default|c")) {
            return replaceTokens(index, skipCatalogName(index + 1), "");
        }
        if (last == index
                && (matches(index - 1, "FROM") || matches(index - 1, "JOIN") || matches(index - 1, ","))
                && SystemTables.findDefinition("pg_catalog." + name) != null) {
            return replaceTokens(index, index, "pg_catalog." + name);
        }
        return translateMatch(index, last);
    }

    /** Translates {@code column ~ pattern} and its variants. The column is the tokens from {@code first} to {@code last}. */
    private int translateMatch(int first, int last) {
        boolean isWrapped = matches(last + 1, "OPERATOR") && matches(last + 2, "(");
        int patternIndex = (isWrapped ? groupEnds[last + 2] : last + 1) + 1;
        Token operator = getToken(isWrapped ? patternIndex - 2 : last + 1);
        Token pattern = getToken(patternIndex);
        if (operator.kind() != Token.Kind.SYMBOL
                || !operator.text().contains("~")
                || operator.text().contains("~~")
                || pattern.kind() != Token.Kind.STRING
                // The left operand would be more than the column.
                || isValueOperator(first - 1)) {
            return last;
        }
        return replaceTokens(
                first,
                patternIndex,
                "(" + (operator.text().startsWith("!") ? "NOT " : "") + "REGEXP_LIKE(" + getSource(first, last) + ", "
                        + quoteText((operator.text().endsWith("*") ? "(?i)" : "") + pattern.text()) + "))");
    }

    private int translateCall(int first, String name, int openIndex) {
        int closeIndex = groupEnds[openIndex];
        String constant = CONSTANT_FUNCTIONS.get(name);
        if (constant != null) {
            return replaceTokens(first, closeIndex, constant);
        }
        switch (name) {
            case "operator" -> {
                if (closeIndex == openIndex + 4
                        && getToken(closeIndex - 1).text().matches("!?~~")) {
                    return translateLike(first, closeIndex, matches(closeIndex - 1, "!~~"));
                }
                return matches(openIndex + 1, "pg_catalog") && closeIndex == openIndex + 4
                        ? replaceTokens(first, closeIndex, getSource(closeIndex - 1, closeIndex - 1))
                        : first;
            }
            case "cast", "try_cast" -> {
                if (closeIndex == openIndex + 4 && matches(closeIndex - 1, "regclass")) {
                    return replaceTokens(
                            first, closeIndex, formatRelationLookup(getSource(openIndex + 1, openIndex + 1)));
                }
                castEnds.add(closeIndex);
            }
            case "current_setting" -> {
                String value = settings.apply(getToken(openIndex + 1).getLowerCaseText());
                return replaceTokens(first, closeIndex, value == null ? NULL_TEXT : quoteText(value));
            }
            case "extract" -> {
                // PostgreSQL's epoch has a fraction. Arithmetic on a DECIMAL of at most 18 digits would overflow.
                if (matches(openIndex + 1, "EPOCH") && matches(openIndex + 2, "FROM") && closeIndex > openIndex + 2) {
                    replaceTokens(
                            first,
                            openIndex + 2,
                            "(0.000001 * CAST(TIMESTAMPDIFF(MICROSECOND, TIMESTAMP '1970-01-01 00:00:00',");
                    translateRange(openIndex + 3, closeIndex);
                    return replaceTokens(closeIndex, closeIndex, ") AS DECIMAL(20, 0)))");
                }
            }
            case "generate_series" -> {
                if (getSource(openIndex, closeIndex).contains("current_schemas")) {
                    return replaceTokens(first, closeIndex, "(VALUES (1))");
                }
            }
            case "quote_ident" -> {
                return wrapFirstArgument(first, openIndex, "(", ")");
            }
            case "format_type" -> {
                return wrapFirstArgument(
                        first,
                        openIndex,
                        "(CASE",
                        formatTypeCases(type -> type.getOid() + " THEN " + quoteText(type.getSqlName())));
            }
            case "to_regtype" -> {
                return wrapFirstArgument(
                        first,
                        openIndex,
                        "(CASE",
                        formatTypeCases(type -> quoteText(type.getInternalName()) + " THEN " + type.getOid()));
            }
            default -> {}
        }
        return first < openIndex - 1 ? replaceTokens(first, openIndex - 2, "") : first;
    }

    private static String formatRelationLookup(String nameExpression) {
        return "(SELECT MAX(oid) FROM pg_catalog.pg_class WHERE relname = " + nameExpression + ")";
    }

    private static String formatTypeCases(Function<PostgresType, String> branchFormatter) {
        return Stream.of(PostgresType.values())
                .map(branchFormatter)
                .collect(Collectors.joining(" WHEN ", "WHEN ", " END)"));
    }

    private int wrapFirstArgument(int first, int openIndex, String prefix, String suffix) {
        int closeIndex = groupEnds[openIndex];
        if (closeIndex == openIndex) {
            return first;
        }
        int end = openIndex + 1;
        while (end < closeIndex && !matches(end, ",")) {
            end = groupEnds[end] + 1;
        }
        replaceTokens(first, openIndex, prefix);
        translateRange(openIndex + 1, end);
        return replaceTokens(end, closeIndex, suffix);
    }

    /** Replaces a SELECT that inner-joins an empty catalog table by one that has no row either, since its expressions use much of PostgreSQL. */
    private int translateEmptySelect(int first) {
        if (!isEmptySelect(first)) {
            return first;
        }
        List<Integer> indexes = listOuterTokens(first);
        List<String> items = new ArrayList<>();
        for (int index : indexes) {
            if (matches(index, ",") || matches(index, "FROM")) {
                // The names of the catalog's OID columns end in "id", and a join compares them with numbers.
                items.add((getToken(index - 1).getLowerCaseText().endsWith("id") ? "CAST(NULL AS BIGINT)" : "NULL")
                        + (getToken(index - 1).isIdentifier()
                                ? " AS \"" + getToken(index - 1).text().replace("\"", "\"\"") + "\""
                                : ""));
            }
            if (matches(index, "FROM")) {
                break;
            }
        }
        return replaceTokens(
                first,
                groupEnds[indexes.getLast()],
                "SELECT " + String.join(", ", items) + " FROM (SELECT 1) WHERE FALSE");
    }

    /** An aggregate without GROUP BY has a row even without input, and the columns of {@code *} are unknown. */
    private boolean isEmptySelect(int first) {
        boolean isInFrom = false;
        boolean isEmpty = false;
        List<Integer> indexes = listOuterTokens(first);
        boolean isGrouped = indexes.stream().anyMatch(index -> matches(index, "GROUP") && matches(index + 1, "BY"));
        for (int index : indexes) {
            if ((!isGrouped && AggregateFunctions.isAggregate(getToken(index).getUpperCaseText()))
                    || matches(index, "*")
                    || matches(index, "RIGHT")
                    || matches(index, "FULL")) {
                return false;
            }
            isInFrom = matches(index, "FROM") || (isInFrom && !matches(index, "BY"));
            boolean precedesInnerInput = matches(index, "FROM")
                    || matches(index, ",")
                    || (matches(index, "JOIN") && !matches(index - 1, "LEFT") && !matches(index - 1, "OUTER"));
            isEmpty |= isInFrom && precedesInnerInput && isEmptyInput(index + 1);
        }
        return isEmpty;
    }

    private boolean isEmptyInput(int index) {
        if (matches(index, "(") && matches(index + 1, "SELECT")) {
            return isEmptySelect(index + 1)
                    && groupEnds[listOuterTokens(index + 1).getLast()] + 1 == groupEnds[index];
        }
        Token table = getToken(skipCatalogName(index));
        return table.isIdentifier() && SystemTables.isAlwaysEmpty(table.getLowerCaseText());
    }

    /** Returns the indexes of the tokens of one SELECT after its keyword, without those in parentheses. */
    private List<Integer> listOuterTokens(int first) {
        return IntStream.iterate(
                        first + 1,
                        index -> index < tokens.size() - 1
                                && SELECT_DELIMITERS.stream().noneMatch(getToken(index)::matches),
                        index -> groupEnds[index] + 1)
                .boxed()
                .toList();
    }

    private int replaceTokens(int first, int last, String replacement) {
        if (getToken(first).startOffset() < copiedOffset) {
            throw getToken(first)
                    .position()
                    .createError("syntax error at " + getToken(first).formatForMessage());
        }
        output.append(text, copiedOffset, getToken(first).startOffset())
                .append(' ')
                .append(replacement)
                .append(' ')
                .repeat('\n', (int) getSource(first, last)
                        .chars()
                        .filter(character -> character == '\n')
                        .count());
        copiedOffset = getToken(last).endOffset();
        return last;
    }

    private String getSource(int first, int last) {
        return text.substring(getToken(first).startOffset(), getToken(last).endOffset());
    }

    private int skipCatalogName(int index) {
        return matches(index, "pg_catalog") && matches(index + 1, ".") ? index + 2 : index;
    }

    private boolean matches(int index, String keywordOrSymbol) {
        return getToken(index).matches(keywordOrSymbol);
    }

    /** Returns the END token for an index outside the text. */
    private Token getToken(int index) {
        return index >= 0 && index < tokens.size() ? tokens.get(index) : tokens.getLast();
    }

    private static String quoteText(String value) {
        return "'" + value.replace("'", "''") + "'";
    }

    /** The lexer ends a string at a quote after a backslash, so that escape is refused, like those that Java reads differently. */
    private static String unescapeText(Token string) {
        if (string.text().replaceAll("\\\\[\\\\bfnrt]", "").contains("\\")) {
            throw string.position()
                    .createError("an E string supports only the escapes \\\\, \\b, \\f, \\n, \\r and \\t");
        }
        return string.text().translateEscapes();
    }
}
