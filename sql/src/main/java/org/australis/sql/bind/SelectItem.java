package org.australis.sql.bind;

import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.australis.core.AustralisException;
import org.australis.engine.plan.Expression;
import org.australis.sql.logical.Lists;
import org.australis.sql.parse.SyntaxTree;
import org.australis.sql.syntax.Position;

/** One column of a select list. */
record SelectItem(String name, Expression value, Position position) {
    private static final int MAX_COLUMN_COUNT = 8192;

    /** Binds a select list and expands its stars. An unnamed expression is called EXPR$n, as in Flink. */
    static List<SelectItem> bindItems(SyntaxTree tree, SqlSelect select, Scope scope, ExpressionBinder binder) {
        List<SelectItem> items = new ArrayList<>();
        for (SqlNode node : select.getSelectList()) {
            Position position = tree.getPosition(node);
            if (node instanceof SqlIdentifier star && star.isStar()) {
                String qualifier = String.join(".", star.names.subList(0, star.names.size() - 1));
                List<Scope.Entry> entries = Lists.filter(scope.listEntries(qualifier), entry -> !entry.isHidden());
                if (entries.isEmpty()) {
                    throw position.createError("table or alias '" + qualifier + "' is not in the FROM clause");
                }
                entries.forEach(entry -> items.add(new SelectItem(entry.name(), entry.value(), position)));
            } else if (node instanceof SqlIdentifier name && name.isSimple() && !scope.hasName(name.getSimple())) {
                // Such as CURRENT_TIMESTAMP.
                items.add(new SelectItem(name.getSimple(), binder.bindExpression(name), position));
            } else if (node instanceof SqlIdentifier column) {
                Scope.Entry entry = binder.resolveColumn(column);
                items.add(new SelectItem(entry.name(), entry.value(), position));
            } else if (node instanceof SqlCall alias && alias.getKind() == SqlKind.AS) {
                String name = alias.<SqlIdentifier>operand(1).getSimple();
                items.add(new SelectItem(name, binder.bindExpression(alias.operand(0)), position));
            } else {
                items.add(new SelectItem("EXPR$" + items.size(), binder.bindExpression(node), position));
            }
            checkColumnCount(items.size(), position);
        }
        tree.getTermBudget().addTerms(items.size(), tree.getPosition(select));
        return items;
    }

    static void checkColumnCount(int columnCount, Position position) {
        if (columnCount > MAX_COLUMN_COUNT) {
            throw position.createError(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "a select list or FROM clause has more than " + MAX_COLUMN_COUNT + " columns");
        }
    }
}
