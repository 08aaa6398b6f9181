package org.australis.sql.physical;

import static org.australis.sql.physical.OperatorPlanner.applySelection;
import static org.australis.sql.physical.OperatorPlanner.listKeyConjuncts;

import java.util.ArrayList;
import java.util.List;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.TimeColumn;
import org.australis.sql.logical.Aggregation;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;

/** Plans the operators that append columns to each row: TUMBLE, HOP, SESSION and OVER. */
final class WindowPlanner {
    private final OperatorPlanner planner;

    WindowPlanner(OperatorPlanner planner) {
        this.planner = planner;
    }

    PlanNode planWindow(Relation.Window window, Selection request) {
        int inputCount = window.input().getColumnCount();
        List<Expression> pushed = Lists.filter(
                request.conjuncts(), conjunct -> Expressions.referencesOnly(conjunct, index -> index < inputCount));
        Selection remainder = request.removeConjuncts(pushed);
        InputColumns columns = new InputColumns(inputCount, remainder.listExpressions(), List.of(window.time()));
        PlanNode input = planner.planRelation(window.input(), columns.createSelection(pushed));
        TimeColumn time =
                planner.requireTimeColumn(input, columns.getIndex(window.time()), "a window", window.position());
        return applySelection(
                new PlanNode.WindowAssign(input, time.index(), window.slide(), window.size()),
                remainder.mapExpressions(columns::mapExpression));
    }

    PlanNode planSession(Relation.Session session, Selection request) {
        List<Expression> pushed = listKeyConjuncts(request.conjuncts(), session.keys());
        Selection remainder = request.removeConjuncts(pushed);
        InputColumns columns = new InputColumns(
                session.input().getColumnCount(),
                remainder.listExpressions(),
                Lists.concatenate(session.keys(), List.of(session.time())));
        PlanNode input = planner.planRelation(session.input(), columns.createSelection(pushed));
        TimeColumn time =
                planner.requireTimeColumn(input, columns.getIndex(session.time()), "SESSION", session.position());
        return applySelection(
                new PlanNode.SessionAssign(input, time, columns.getIndexes(session.keys()), session.gap()),
                remainder.mapExpressions(columns::mapExpression));
    }

    PlanNode planOver(Relation.Over over, Selection request) {
        Relation.Frame frame = over.frame();
        List<Expression> pushed = listKeyConjuncts(request.conjuncts(), frame.keys());
        Selection remainder = request.removeConjuncts(pushed);
        List<Expression> operands = new ArrayList<>(frame.keys());
        operands.addAll(Aggregation.listArguments(over.aggregations()));
        if (frame.time() != null) {
            operands.add(frame.time());
        }
        InputColumns columns = new InputColumns(over.input().getColumnCount(), remainder.listExpressions(), operands);
        PlanNode input = planner.planRelation(over.input(), columns.createSelection(pushed));
        List<Integer> keys = columns.getIndexes(frame.keys());
        // A whole partition is the frame of the rows with the same value of its time key.
        TimeColumn time = frame.time() == null
                ? planner.requireTimeKey(input, keys, "PARTITION BY", over.position())
                : planner.requireTimeColumn(input, columns.getIndex(frame.time()), "OVER", over.position());
        List<AggregateCall> calls = columns.createCalls(over.aggregations(), input.schema());
        return applySelection(
                new PlanNode.Over(input, time, keys, frame.preceding(), calls),
                remainder.mapExpressions(columns::mapExpression));
    }
}
