package org.australis.sql.bind;

import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.fun.SqlCase;
import org.apache.calcite.sql.fun.SqlTrimFunction;
import org.australis.core.AustralisException;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Schema;
import org.australis.core.value.Durations;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.ScalarFunction;
import org.australis.sql.function.AggregateFunctions;
import org.australis.sql.function.FunctionTable;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Literals;
import org.australis.sql.logical.Relation.Ordering;
import org.australis.sql.logical.Types;
import org.australis.sql.parse.SyntaxTree;
import org.australis.sql.syntax.Position;
import org.australis.sql.syntax.SqlText;
import org.australis.sql.syntax.TokenCursor;
import org.australis.sql.syntax.TypeParser;
import org.australis.sql.time.TimeBounds;
import org.jspecify.annotations.Nullable;

/** Binds scalar expressions in one scope. */
public final class ExpressionBinder {

    private static final int MAX_ROW_OFFSET = 100_000;
    private static final Set<SqlKind> COMPARISON_KINDS = Set.of(
            SqlKind.EQUALS,
            SqlKind.NOT_EQUALS,
            SqlKind.LESS_THAN,
            SqlKind.LESS_THAN_OR_EQUAL,
            SqlKind.GREATER_THAN,
            SqlKind.GREATER_THAN_OR_EQUAL);

    private final SyntaxTree tree;
    private final Scope scope;
    private final @Nullable Function<SqlCall, Expression> aggregateBinder;
    private @Nullable FieldOperands fieldOperands;
    private int depth;

    ExpressionBinder(SyntaxTree tree, Scope scope) {
        this(tree, scope, null);
    }

    /** {@code aggregateBinder} binds aggregates and window functions. If it is null, they are refused. */
    ExpressionBinder(SyntaxTree tree, Scope scope, @Nullable Function<SqlCall, Expression> aggregateBinder) {
        this.tree = tree;
        this.scope = scope;
        this.aggregateBinder = aggregateBinder;
    }

    /** Binds an expression that stands alone, over the columns of {@code input}. */
    public static Expression bindText(SqlText text, Schema input) {
        SyntaxTree tree = SyntaxTree.parseExpression(text);
        return new ExpressionBinder(tree, Scope.fromSchema("", input)).bindExpression(tree.getRoot());
    }

    /** Binds an expression over the text fields of an input record, for a column of {@code columnType}. */
    public static Expression bindAssignment(SqlText text, Schema fields, DataType columnType) {
        SyntaxTree tree = SyntaxTree.parseExpression(text);
        ExpressionBinder binder = new ExpressionBinder(tree, Scope.fromSchema("", fields));
        binder.fieldOperands = new FieldOperands(columnType);
        return binder.bindExpression(tree.getRoot());
    }

    static String getFunctionName(SqlCall call) {
        // Calcite calls the TUMBLE of a GROUP BY $TUMBLE.
        return call.getKind() == SqlKind.TUMBLE
                ? "TUMBLE"
                : call.getOperator().getName().toUpperCase(Locale.ROOT);
    }

    static boolean isGroupingCall(SqlCall call) {
        return List.of("GROUPING", "GROUPING_ID").contains(getFunctionName(call));
    }

    /** Returns the operands of a chain of AND or OR, without recursion. */
    static List<SqlNode> flattenChain(SqlNode node, SqlKind kind) {
        List<SqlNode> operands = new ArrayList<>();
        Deque<SqlNode> pending = new ArrayDeque<>(List.of(node));
        while (!pending.isEmpty()) {
            SqlNode next = pending.pop();
            if (next instanceof SqlCall call && call.getKind() == kind) {
                call.getOperandList().reversed().forEach(pending::push);
            } else {
                operands.add(next);
            }
        }
        return operands;
    }

    Expression bindExpression(SqlNode node) {
        Position position = tree.getPosition(node);
        if (++depth > Expressions.MAX_DEPTH) {
            AustralisException error = Expressions.createLimitError();
            throw position.createError(error.code(), String.valueOf(error.getMessage()));
        }
        tree.getTermBudget().addTerms(1, position);
        if (node instanceof SqlCharStringLiteral text) {
            tree.getTermBudget().addText(text.getValueAs(String.class), position);
        }
        boolean isColumn = node instanceof SqlIdentifier name && name.isSimple() && scope.hasName(name.getSimple());
        Expression constant = isColumn ? null : tree.getExtension().tryBind(tree, node, this::bindExpression);
        Expression expression = constant != null ? constant : bindNode(node, position);
        depth--;
        return expression;
    }

    private Expression bindNode(SqlNode node, Position position) {
        return switch (node) {
            case SqlIdentifier identifier -> resolveColumn(identifier).value();
            case SqlLiteral literal -> position.locateErrors(() -> LiteralBinder.bindLiteral(literal));
            case SqlIntervalQualifier unit ->
                Literals.createText(Objects.requireNonNullElse(
                                unit.timeFrameName, unit.getStartUnit().name())
                        .toUpperCase(Locale.ROOT));
            case SqlCall call -> bindCall(call, position);
            default ->
                throw position.createError(
                        "this kind of expression is not supported; use a column, a literal or a function call");
        };
    }

    Expression bindCondition(SqlNode node) {
        Expression condition = bindExpression(node);
        if (!Literals.isNull(condition) && condition.type().kind() != DataType.Kind.BOOLEAN) {
            throw tree.createError(node, "a condition must be BOOLEAN, but is " + condition.type());
        }
        return Types.castValue(condition, DataType.BOOLEAN);
    }

    /** Binds a constant interval of at least {@code minimum} nanoseconds. */
    long bindDuration(SqlNode node, String description, long minimum) {
        OptionalLong duration = Literals.findInterval(bindExpression(node));
        if (duration.isEmpty()) {
            throw tree.createError(node, description + " must be a constant interval, such as INTERVAL '1' SECOND");
        }
        if (duration.getAsLong() < minimum || duration.getAsLong() > TimeBounds.MAX_DURATION) {
            throw tree.createError(
                    node,
                    description + " must be from " + Durations.formatDuration(minimum) + " to "
                            + Durations.formatDuration(TimeBounds.MAX_DURATION) + ", but is "
                            + Durations.formatDuration(duration.getAsLong()));
        }
        return duration.getAsLong();
    }

    /** Binds a constant number of rows. */
    int bindRowOffset(SqlNode node, String description) {
        BigDecimal number = Literals.findExactNumber(bindExpression(node));
        if (number == null
                || number.scale() != 0
                || number.signum() < 0
                || number.compareTo(BigDecimal.valueOf(MAX_ROW_OFFSET)) > 0) {
            throw tree.createError(node, description + " must be a constant integer from 0 to " + MAX_ROW_OFFSET);
        }
        return number.intValue();
    }

    /** Binds an ORDER BY term. As in Flink, NULL is the smallest value unless the term says otherwise. */
    Ordering bindOrdering(SqlNode term) {
        boolean hasNullOrder = term.getKind() == SqlKind.NULLS_FIRST || term.getKind() == SqlKind.NULLS_LAST;
        SqlNode directed = hasNullOrder ? ((SqlCall) term).operand(0) : term;
        boolean descending = directed.getKind() == SqlKind.DESCENDING;
        SqlNode value = descending ? ((SqlCall) directed).operand(0) : directed;
        boolean nullsFirst = hasNullOrder ? term.getKind() == SqlKind.NULLS_FIRST : !descending;
        Expression key = bindExpression(value);
        return new Ordering(
                tree.getPosition(value).locateErrors(() -> Types.requireScalar(key, "ORDER BY")),
                descending,
                nullsFirst);
    }

    Scope.Entry resolveColumn(SqlIdentifier identifier) {
        if (identifier.isStar()) {
            throw tree.createError(identifier, "* is valid only as a select item and in COUNT(*)");
        }
        if (fieldOperands != null) {
            // A field has no table, so the dots belong to the path of a nested field.
            return tree.getPosition(identifier)
                    .locateErrors(() -> scope.getEntry("", String.join(".", identifier.names)));
        }
        String qualifier = String.join(".", identifier.names.subList(0, identifier.names.size() - 1));
        return tree.getPosition(identifier).locateErrors(() -> scope.getEntry(qualifier, identifier.names.getLast()));
    }

    private Expression bindCall(SqlCall call, Position position) {
        String name = getFunctionName(call);
        if (call.getKind() == SqlKind.OVER
                || call.isA(AggregateCallBinder.CLAUSE_KINDS)
                || isGroupingCall(call)
                || AggregateFunctions.isAggregate(name)) {
            if (aggregateBinder == null) {
                throw position.createError(
                        "an aggregate or a window function is not allowed here; compute it in a subquery in FROM, or use"
                                + " HAVING or QUALIFY");
            }
            return aggregateBinder.apply(call);
        }
        if (call.isA(SqlKind.QUERY)
                || call.isA(Set.of(SqlKind.EXISTS, SqlKind.SCALAR_QUERY, SqlKind.SOME, SqlKind.ALL))) {
            throw position.createError(
                    "a subquery is supported only in FROM, and as an EXISTS, NOT EXISTS or IN conjunct of WHERE;"
                            + " use LEFT JOIN LATERAL (... LIMIT 1) ON TRUE, and test or select its columns");
        }
        if (call.getFunctionQuantifier() != null) {
            throw position.createError(
                    "DISTINCT and ALL are not supported in a call of " + name + "; remove the keyword");
        }
        refuseAmbiguousPrecedence(call);
        return switch (call.getKind()) {
            case CAST, SAFE_CAST -> bindCast(call, position);
            case ITEM -> bindPostfixCast(call, position);
            case AND, OR -> bindFunction(name, flattenChain(call, call.getKind()), position);
            case CASE -> bindFunction("CASE", listCaseOperands((SqlCase) call), position);
            case LITERAL_CHAIN -> throw position.createError("two strings are adjacent; add a comma or ||");
            case TRIM -> {
                String function = switch (call.<SqlLiteral>operand(0).getValueAs(SqlTrimFunction.Flag.class)) {
                    case BOTH -> "TRIM";
                    case LEADING -> "LTRIM";
                    case TRAILING -> "RTRIM";
                };
                yield bindFunction(function, List.of(call.operand(2), call.operand(1)), position);
            }
            default -> bindFunction(name, call.getOperandList(), position);
        };
    }

    /**
     * Calcite and Flink give || the precedence of *, and IS DISTINCT FROM that of =. PostgreSQL and DuckDB put them below + and
     * below =. They also put & below +, unlike Calcite.
     */
    private void refuseAmbiguousPrecedence(SqlCall call) {
        List<String> ambiguousOperators = call.isA(SqlKind.BINARY_ARITHMETIC)
                ? List.of("||", "&")
                : call.isA(COMPARISON_KINDS) ? List.of("IS DISTINCT FROM", "IS NOT DISTINCT FROM") : List.of();
        for (SqlNode operand : call.getOperandList()) {
            if (operand instanceof SqlCall inner
                    && ambiguousOperators.contains(getFunctionName(inner))
                    && tree.computeParenthesisDepth(inner) == tree.computeParenthesisDepth(call)) {
                throw tree.createError(
                        call,
                        "the precedence of " + getFunctionName(inner) + " and " + getFunctionName(call)
                                + " differs between SQL dialects; add parentheses around one of the two operations");
            }
        }
    }

    private Expression bindFunction(String name, List<SqlNode> operands, Position position) {
        position.locateErrors(() -> FunctionTable.requireFunction(name));
        List<Expression> arguments = new ArrayList<>();
        for (SqlNode operand : operands) {
            for (SqlNode item : operand instanceof SqlNodeList list ? list : List.of(operand)) {
                arguments.add(bindExpression(item));
            }
        }
        return position.locateErrors(() -> FunctionTable.bindCall(
                name,
                fieldOperands == null
                        ? List.copyOf(arguments)
                        : fieldOperands.convertArguments(name, operands, arguments)));
    }

    private Expression bindCast(SqlCall cast, Position position) {
        if (cast.operandCount() != 2 || !(cast.operand(1) instanceof SqlDataTypeSpec typeSpec)) {
            throw position.createError("expected CAST(value AS type)");
        }
        DataType type = TypeParser.parseExactType(
                new TokenCursor(SqlText.of(typeSpec.getTypeName().getSimple())));
        Expression value = bindExpression(cast.operand(0));
        if (cast.getKind() == SqlKind.SAFE_CAST && Literals.findText(value) != null) {
            return new Expression.Call(ScalarFunction.CAST, List.of(value), type);
        }
        return position.locateErrors(() -> Types.castValue(value, type));
    }

    private Expression bindPostfixCast(SqlCall call, Position position) {
        if (!(call.operand(1) instanceof SqlIdentifier subscript)
                || !subscript.names.getFirst().startsWith(SyntaxTree.CAST_PREFIX)) {
            return bindFunction(getFunctionName(call), call.getOperandList(), position);
        }
        DataType type = TypeParser.parseExactType(
                new TokenCursor(SqlText.of(subscript.names.getFirst().substring(SyntaxTree.CAST_PREFIX.length()))));
        Expression value = bindExpression(call.operand(0));
        return position.locateErrors(() -> Types.castValue(value, type));
    }

    private static List<SqlNode> listCaseOperands(SqlCase node) {
        List<SqlNode> operands = new ArrayList<>();
        for (int index = 0; index < node.getWhenOperands().size(); index++) {
            operands.add(node.getWhenOperands().get(index));
            operands.add(node.getThenOperands().get(index));
        }
        operands.add(Objects.requireNonNull(node.getElseOperand()));
        return operands;
    }
}
