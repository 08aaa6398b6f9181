package org.australis.sql.parse;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.apache.calcite.avatica.util.Casing;
import org.apache.calcite.avatica.util.Quoting;
import org.apache.calcite.sql.SqlDynamicParam;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParseException;
import org.apache.calcite.sql.parser.SqlParser;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.validate.SqlConformanceEnum;
import org.australis.core.AustralisException;
import org.australis.engine.plan.Expression;
import org.australis.sql.syntax.Position;
import org.australis.sql.syntax.SqlText;
import org.australis.sql.syntax.TermBudget;
import org.australis.sql.syntax.Token;
import org.jspecify.annotations.Nullable;

/** Calcite's parse tree of one text, and the source positions of its nodes. */
public final class SyntaxTree {
    /** Precedes the type in the subscript that stands for a {@code ::} cast. */
    public static final String CAST_PREFIX = "::";

    private static final int MAX_LISTED_TOKEN_COUNT = 6;

    /** A token and its node take the memory of this many terms. */
    private static final int TERMS_PER_TOKEN = 3;

    private static final SqlParser.Config CONFIG = SqlParser.config()
            .withQuoting(Quoting.DOUBLE_QUOTE)
            .withUnquotedCasing(Casing.UNCHANGED)
            .withConformance(SqlConformanceEnum.LENIENT);

    private final List<Token> tokensByLine;
    /** A parenthesis has the depth of the tokens that it encloses. */
    private final int[] depthsByLine;

    private final SqlNode root;
    private final TermBudget termBudget;

    private final ExpressionExtension extension;

    /** Binds the expressions whose meaning depends on the catalog or the execution, such as parameters. */
    public interface ExpressionExtension {
        /** Returns null for an ordinary expression. {@code operandBinder} binds in the scope of {@code node}. */
        @Nullable
        Expression tryBind(SyntaxTree tree, SqlNode node, Function<SqlNode, Expression> operandBinder);
    }

    private SyntaxTree(SyntaxTree original, ExpressionExtension extension) {
        tokensByLine = original.tokensByLine;
        depthsByLine = original.depthsByLine;
        root = original.root;
        termBudget = original.termBudget;
        this.extension = extension;
    }

    private SyntaxTree(SqlText source, boolean isQuery, TermBudget termBudget) {
        extension = (_, _, _) -> null;
        this.termBudget = termBudget;
        TokenRewriter.Result rewritten =
                TokenRewriter.rewriteText(source, SqlParser.create("", CONFIG).getMetadata()::isReservedWord);
        tokensByLine = rewritten.tokensByLine();
        if (tokensByLine.size() == 1) {
            throw source.start().createError("the SQL text is empty");
        }
        termBudget.addTerms(TERMS_PER_TOKEN * tokensByLine.size(), source.start());
        depthsByLine = new int[tokensByLine.size()];
        for (int line = 0, depth = 0; line < depthsByLine.length; line++) {
            depth += tokensByLine.get(line).matches("(") ? 1 : 0;
            depthsByLine[line] = depth;
            depth -= tokensByLine.get(line).matches(")") ? 1 : 0;
        }
        SqlParser parser = SqlParser.create(rewritten.text(), CONFIG);
        try {
            root = isQuery ? parser.parseQuery() : parser.parseExpression();
        } catch (SqlParseException exception) {
            throw translateError(exception);
        }
    }

    /** A query and its views share {@code termBudget}. */
    public static SyntaxTree parseQuery(SqlText source, TermBudget termBudget) {
        return new SyntaxTree(source, true, termBudget);
    }

    public static SyntaxTree parseExpression(SqlText source) {
        return new SyntaxTree(source, false, new TermBudget());
    }

    /** Returns the budget for everything that is bound from this tree, however often. */
    public TermBudget getTermBudget() {
        return termBudget;
    }

    /** The extensions of this tree precede {@code added}. */
    public SyntaxTree withExtension(ExpressionExtension added) {
        return new SyntaxTree(this, (tree, node, operandBinder) -> {
            Expression expression = extension.tryBind(tree, node, operandBinder);
            return expression != null ? expression : added.tryBind(tree, node, operandBinder);
        });
    }

    public static boolean isReservedWord(String upperCaseWord) {
        return !TokenRewriter.UNPARSED_FUNCTIONS.contains(upperCaseWord)
                && SqlParser.create("", CONFIG).getMetadata().isReservedWord(upperCaseWord);
    }

    public ExpressionExtension getExtension() {
        return extension;
    }

    public int getParameterNumber(SqlDynamicParam parameter) {
        return getToken(parameter.getParserPosition()).getParameterNumber();
    }

    public SqlNode getRoot() {
        return root;
    }

    public Position getPosition(SqlNode node) {
        return getToken(node.getParserPosition()).position();
    }

    /** Returns whether the source token at the position of {@code node} is {@code keyword}. */
    public boolean beginsWith(SqlNode node, String keyword) {
        return getToken(node.getParserPosition()).matches(keyword);
    }

    /** Returns how many pairs of parentheses enclose the operator of the infix call {@code node}. */
    public int computeParenthesisDepth(SqlNode node) {
        SqlParserPos span = node.getParserPosition();
        return Arrays.stream(depthsByLine, span.getLineNum() - 1, span.getEndLineNum())
                .min()
                .orElseThrow();
    }

    public AustralisException createError(SqlNode node, String cause) {
        return getPosition(node).createError(cause);
    }

    private Token getToken(@Nullable SqlParserPos position) {
        int line = position == null ? 1 : position.getLineNum();
        return tokensByLine.get(Math.clamp(line - 1, 0, tokensByLine.size() - 1));
    }

    private AustralisException translateError(SqlParseException exception) {
        String message = Objects.requireNonNullElse(exception.getMessage(), "the text is nested too deeply");
        boolean isAtEnd = message.startsWith("Encountered \"<EOF>\"");
        Token token = isAtEnd ? tokensByLine.getLast() : getToken(exception.getPos());
        if (!message.startsWith("Encountered") && !message.startsWith("Incorrect syntax")) {
            String cause = message.lines().findFirst().orElse("").replaceAll(" at line \\d+, column \\d+", "");
            return token.position().createError("syntax error: " + cause);
        }
        Collection<String> expected = exception.getExpectedTokenNames();
        String hint = expected.isEmpty() || expected.size() > MAX_LISTED_TOKEN_COUNT
                ? ""
                : "; expected " + String.join(" or ", expected);
        return token.position().createError("syntax error at " + token.formatForMessage() + hint);
    }
}
