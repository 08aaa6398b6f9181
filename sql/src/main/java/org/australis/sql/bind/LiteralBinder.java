package org.australis.sql.bind;

import java.math.BigDecimal;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlIntervalLiteral;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlUnknownLiteral;
import org.apache.calcite.sql.type.SqlTypeName;
import org.australis.core.AustralisException;
import org.australis.core.schema.DataType;
import org.australis.engine.plan.Expression;
import org.australis.sql.logical.Literals;
import org.australis.sql.logical.Types;

/** Translates literals from their text, so that none passes through Calcite's millisecond representations. */
final class LiteralBinder {
    private LiteralBinder() {}

    static Expression bindLiteral(SqlLiteral node) {
        return switch (node) {
            case SqlNumericLiteral number -> {
                BigDecimal value = number.getValueAs(BigDecimal.class);
                yield number.isExact()
                        ? Literals.createNumber(value)
                        : Literals.parseLiteral(value.toString(), DataType.DOUBLE);
            }
            case SqlCharStringLiteral text -> Literals.createText(text.getValueAs(String.class));
            case SqlIntervalLiteral interval ->
                Literals.createInterval(Long.parseLong(interval.getValueAs(SqlIntervalLiteral.IntervalValue.class)
                        .getIntervalLiteral()));
            case SqlUnknownLiteral tagged
            when tagged.tag.equals("TIMESTAMP") || tagged.tag.equals("DATE") ->
                Literals.parseLiteral(tagged.getValue(), DataType.TIMESTAMP);
            default -> bindKeyword(node);
        };
    }

    private static Expression bindKeyword(SqlLiteral node) {
        if (node.getTypeName() == SqlTypeName.NULL) {
            return Literals.NULL;
        }
        if (node.getTypeName() != SqlTypeName.BOOLEAN) {
            throw AustralisException.invalid(
                    "this kind of literal is not supported; use a number, text, TIMESTAMP or INTERVAL");
        }
        if (node.getValue() == null) {
            return Types.castValue(Literals.NULL, DataType.BOOLEAN);
        }
        return node.booleanValue() ? Literals.TRUE : Literals.FALSE;
    }
}
