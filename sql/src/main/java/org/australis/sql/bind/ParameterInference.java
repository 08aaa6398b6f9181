package org.australis.sql.bind;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDynamicParam;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.schema.DataType;
import org.australis.engine.plan.Expression;
import org.australis.sql.catalog.SqlCatalog;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Literals;
import org.australis.sql.logical.Types;
import org.australis.sql.parse.SyntaxTree;
import org.australis.sql.syntax.SqlText;
import org.australis.sql.syntax.Token;
import org.australis.sql.syntax.TokenCursor;
import org.jspecify.annotations.Nullable;

/**
 * Infers the types of the parameters that a client has not declared, as PostgreSQL does: from the first cast, operator or function that has
 * the parameter as an operand. It takes part in one binding of the SELECT, in which the parameters have placeholder values.
 */
public final class ParameterInference {
    /** Their operands have a common type. */
    private static final Set<String> UNIFYING_NAMES = Set.of(
            "=",
            "<>",
            "!=",
            "<",
            "<=",
            ">",
            ">=",
            "IN",
            "NOT IN",
            "IS DISTINCT FROM",
            "IS NOT DISTINCT FROM",
            "+",
            "-",
            "*",
            "/",
            "%",
            "MOD",
            "COALESCE",
            "IFNULL",
            "NULLIF",
            "GREATEST",
            "LEAST");

    private final @Nullable DataType[] types;

    /** The parameters whose enclosing call is being bound. They are NULL, which adapts to every type. */
    private final BitSet probedIndexes = new BitSet();

    private ParameterInference(List<@Nullable DataType> declaredTypes) {
        types = declaredTypes.toArray(new DataType[0]);
    }

    /** Returns {@code declaredTypes} with each null replaced if the text implies a type. An invalid text implies those before its error. */
    public static List<@Nullable DataType> inferTypes(
            SqlText text, SqlCatalog catalog, List<@Nullable DataType> declaredTypes) {
        ParameterInference inference = new ParameterInference(declaredTypes);
        try {
            new NameResolver(catalog, new OneShotContext(0, List.of(), _ -> Batch.EMPTY, Set.of(), inference))
                    .bindQuery(text);
        } catch (AustralisException _) {
            // A placeholder may be the cause. Otherwise the binding with the real values reports the error.
        }
        TokenCursor tokens = new TokenCursor(text);
        for (Token previous = tokens.readToken(); !tokens.isAtEnd(); previous = tokens.readToken()) {
            int index = tokens.peekToken().getParameterNumber() - 1;
            if (inference.isUnknown(index)
                    && Stream.of("LIMIT", "OFFSET", "FIRST", "NEXT").anyMatch(previous::matches)) {
                inference.types[index] = DataType.BIGINT;
            }
        }
        return Arrays.asList(inference.types);
    }

    /** One is a valid stored value of every type, and a valid pattern. */
    Expression createPlaceholder(int index) {
        return index < 0 || index >= types.length || probedIndexes.get(index)
                ? Literals.NULL
                : new Expression.Literal("1", Objects.requireNonNullElse(types[index], DataType.VARCHAR));
    }

    /** Call it before {@code call} is bound. */
    void visitCall(SyntaxTree tree, SqlCall call, Function<SqlNode, Expression> binder) {
        List<SqlNode> operands = call.getOperandList().stream()
                .filter(Objects::nonNull)
                .flatMap(operand -> operand instanceof SqlNodeList list ? list.stream() : Stream.of(operand))
                .toList();
        ToIntFunction<SqlNode> findIndex =
                node -> node instanceof SqlDynamicParam parameter ? tree.getParameterNumber(parameter) - 1 : -1;
        List<Integer> positions = Lists.filter(
                Lists.createRange(0, operands.size()),
                position -> isUnknown(findIndex.applyAsInt(operands.get(position))));
        if (positions.isEmpty() || call.isA(SqlKind.QUERY)) {
            return;
        }
        positions.forEach(position -> probedIndexes.set(findIndex.applyAsInt(operands.get(position))));
        String name = ExpressionBinder.getFunctionName(call);
        IntFunction<@Nullable DataType> findType;
        try {
            if (UNIFYING_NAMES.contains(name) || name.contains("BETWEEN")) {
                DataType type = inferFromOperands(name, Lists.map(operands, binder));
                findType = _ -> type;
            } else {
                Expression bound = binder.apply(call);
                findType = position -> inferFromConversion(call, bound, position);
            }
        } catch (AustralisException _) {
            // The function refuses NULL, as for a pattern.
            findType = _ -> null;
        }
        for (int position : positions) {
            int index = findIndex.applyAsInt(operands.get(position));
            DataType type = findType.apply(position);
            probedIndexes.clear(index);
            types[index] = Objects.requireNonNullElse(type, DataType.VARCHAR).withNullable(false);
        }
    }

    private boolean isUnknown(int index) {
        return index >= 0 && index < types.length && types[index] == null && !probedIndexes.get(index);
    }

    private static @Nullable DataType inferFromOperands(String name, List<Expression> operands) {
        DataType type = operands.stream()
                .filter(operand -> !Types.isUntyped(operand))
                .map(Expression::type)
                .reduce(Types::findCommonType)
                .orElse(null);
        if (type != null && type.kind() == DataType.Kind.TIMESTAMP && name.equals("+")) {
            return DataType.INTERVAL;
        }
        return type != null && type.kind() == DataType.Kind.INTERVAL && (name.equals("*") || name.equals("/"))
                ? DataType.DOUBLE
                : type;
    }

    /** Returns the type to which the binding of {@code call} has converted the NULL at {@code position}. */
    private static @Nullable DataType inferFromConversion(SqlCall call, Expression bound, int position) {
        if (call.isA(Set.of(SqlKind.CAST, SqlKind.SAFE_CAST, SqlKind.ITEM))) {
            return position == 0 ? bound.type() : null;
        }
        return bound instanceof Expression.Call function
                        && position < function.arguments().size()
                        && Literals.isNull(function.arguments().get(position))
                ? function.arguments().get(position).type()
                : null;
    }
}
