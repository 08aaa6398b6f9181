package org.australis.sql.bind;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.australis.core.AustralisException;
import org.australis.core.schema.DataType;
import org.australis.core.schema.DataType.Kind;
import org.australis.core.schema.PhysicalType;
import org.australis.engine.plan.Expression;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Literals;
import org.australis.sql.logical.Types;

/**
 * The rules for operands in a {@code set} expression. Its fields are text only because a file declares no types, so they are
 * not ordered as text by accident, and arithmetic on them is exact unless the column is approximate or BOOLEAN.
 */
final class FieldOperands {
    private static final Set<String> ORDERING_FUNCTIONS = Set.of("<", "<=", ">", ">=", "GREATEST", "LEAST");
    private static final Pattern NUMBER = Pattern.compile("\\s*[+-]?[\\d.]+(?:[eE][+-]?\\d+)?\\s*");

    private final boolean isExact;

    FieldOperands(DataType columnType) {
        isExact = columnType.physicalType() != PhysicalType.DOUBLE && columnType.kind() != Kind.BOOLEAN;
    }

    /** Returns the arguments with which to bind the function {@code name}. {@code operands} is their syntax. */
    List<Expression> convertArguments(String name, List<SqlNode> operands, List<Expression> arguments) {
        if (ORDERING_FUNCTIONS.contains(name) || name.contains("BETWEEN")) {
            refuseImplicitTextOrder(name, operands, arguments);
        }
        List<Integer> numberIndexes = isExact ? listNumberIndexes(name, arguments) : List.of();
        List<Expression> numbers = Lists.map(numberIndexes, arguments::get);
        // A DOUBLE literal, such as 1e9, is exact as it is written. Any other DOUBLE makes the operation approximate.
        boolean convertsNumbers = numbers.stream()
                        .anyMatch(number -> isText(number) || number.type().isArbitraryDecimal())
                && numbers.stream()
                        .noneMatch(number -> isApproximate(number) && !(number instanceof Expression.Literal));
        return Lists.map(Lists.createRange(0, arguments.size()), index -> {
            Expression argument = arguments.get(index);
            return convertsNumbers && numberIndexes.contains(index) && (isText(argument) || isApproximate(argument))
                    ? Types.castValue(argument, DataType.ARBITRARY_DECIMAL)
                    : argument;
        });
    }

    /** Returns the indexes of the arguments that an exact operation reads as numbers. */
    private static List<Integer> listNumberIndexes(String name, List<Expression> arguments) {
        List<Integer> allIndexes = Lists.createRange(0, arguments.size());
        return switch (name) {
            case "+", "-" ->
                arguments.stream()
                                .anyMatch(value -> value.type().kind() == Kind.TIMESTAMP
                                        || value.type().kind() == Kind.INTERVAL)
                        ? List.of()
                        : allIndexes;
            case "*", "/", "%", "MOD", "ABS", "SIGN" -> allIndexes;
            case "FLOOR", "CEIL" -> arguments.size() == 1 ? allIndexes : List.of();
            case "ROUND", "TRUNCATE", "TRUNC" -> Lists.filter(allIndexes, index -> index == 0);
            case "TIMESTAMPADD" -> Lists.filter(allIndexes, index -> index == 1);
            default -> List.of();
        };
    }

    /** A CAST, or a literal that is not a number, shows that the order of text is intended. */
    private static void refuseImplicitTextOrder(String name, List<SqlNode> operands, List<Expression> arguments) {
        boolean isIntended = operands.stream().anyMatch(operand -> operand.getKind() == SqlKind.CAST)
                || arguments.stream()
                        .map(Literals::findText)
                        .anyMatch(text -> text != null && !NUMBER.matcher(text).matches());
        if (!isIntended && arguments.size() > 1 && arguments.stream().allMatch(FieldOperands::isText)) {
            throw AustralisException.invalid(name.replace(" ASYMMETRIC", "")
                    + " compares its operands as text, in which '9.5' is above '12.0'; use CAST(field AS DOUBLE) or another"
                    + " type for each field, or CAST(field AS VARCHAR) to compare text");
        }
    }

    private static boolean isText(Expression value) {
        return value.type().kind() == Kind.VARCHAR;
    }

    private static boolean isApproximate(Expression value) {
        return value.type().physicalType() == PhysicalType.DOUBLE;
    }
}
