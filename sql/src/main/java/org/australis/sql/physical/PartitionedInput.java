package org.australis.sql.physical;

import java.util.List;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.TimeColumn;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;
import org.australis.sql.syntax.Position;

/**
 * The planned input of an operator that passes on rows of independent partitions.
 *
 * @param remainder the part of the request that is evaluated on the operator's output
 */
record PartitionedInput(PlanNode node, InputColumns columns, List<Integer> keys, Selection remainder) {
    /** Plans {@code input} with the conjuncts of {@code request} that keep or drop whole partitions. */
    static PartitionedInput planInput(
            OperatorPlanner planner,
            Relation input,
            List<Expression> keys,
            List<Expression> operands,
            Selection request) {
        List<Expression> pushed = OperatorPlanner.listKeyConjuncts(request.conjuncts(), keys);
        Selection remainder = request.removeConjuncts(pushed);
        InputColumns columns = new InputColumns(
                input.getColumnCount(), remainder.listExpressions(), Lists.concatenate(keys, operands));
        return new PartitionedInput(
                planner.planRelation(input, columns.createSelection(pushed)),
                columns,
                columns.getIndexes(keys),
                remainder);
    }

    TimeColumn requireTimeColumn(OperatorPlanner planner, Expression time, String operatorName, Position position) {
        return planner.requireTimeColumn(node, columns.getIndex(time), operatorName, position);
    }

    PlanNode applyRemainder(PlanNode operator) {
        return OperatorPlanner.applySelection(operator, remainder.mapExpressions(columns::mapExpression));
    }
}
