package org.australis.sql.physical;

import static org.australis.sql.physical.OperatorPlanner.applySelection;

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

/** Plans the table functions, and OVER with a time range or a whole partition. */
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
                new PlanNode.WindowAssign(
                        input, time.index(), window.slide(), window.size(), true, window.cumulative()),
                remainder.mapExpressions(columns::mapExpression));
    }

    PlanNode planSession(Relation.Session session, Selection request) {
        PartitionedInput input =
                PartitionedInput.planInput(planner, session.input(), session.keys(), List.of(session.time()), request);
        TimeColumn time = input.requireTimeColumn(planner, session.time(), "SESSION", session.position());
        return input.applyRemainder(new PlanNode.SessionAssign(input.node(), time, input.keys(), session.gap()));
    }

    PlanNode planCluster(Relation.Cluster cluster, Selection request) {
        PartitionedInput input = PartitionedInput.planInput(
                planner, cluster.input(), cluster.keys(), List.of(cluster.time(), cluster.value()), request);
        TimeColumn time = input.requireTimeColumn(planner, cluster.time(), "CLUSTER", cluster.position());
        return input.applyRemainder(new PlanNode.ClusterAssign(
                input.node(),
                time,
                input.keys(),
                cluster.gap(),
                input.columns().getIndex(cluster.value()),
                cluster.tolerance(),
                cluster.maxDuration()));
    }

    PlanNode planThrottle(Relation.Throttle throttle, Selection request) {
        List<Expression> operands =
                Lists.concatenate(List.of(throttle.time()), Lists.map(throttle.order(), Relation.Ordering::value));
        PartitionedInput input =
                PartitionedInput.planInput(planner, throttle.input(), throttle.keys(), operands, request);
        TimeColumn time = input.requireTimeColumn(planner, throttle.time(), "THROTTLE", throttle.position());
        return input.applyRemainder(new PlanNode.Throttle(
                input.node(),
                time,
                input.keys(),
                input.columns().createSortKeys(throttle.order()),
                throttle.holdOff()));
    }

    PlanNode planOver(Relation.Over over, Selection request) {
        Relation.Frame frame = over.frame();
        List<Expression> operands = new ArrayList<>(Aggregation.listArguments(over.aggregations()));
        if (frame.time() != null) {
            operands.add(frame.time());
        }
        PartitionedInput input = PartitionedInput.planInput(planner, over.input(), frame.keys(), operands, request);
        // A whole partition is the frame of the rows with the same value of its time key.
        TimeColumn time = frame.time() == null
                ? planner.requireTimeKey(input.node(), input.keys(), "PARTITION BY", over.position())
                : input.requireTimeColumn(planner, frame.time(), "OVER", over.position());
        List<AggregateCall> calls =
                input.columns().createCalls(over.aggregations(), input.node().schema());
        return input.applyRemainder(new PlanNode.Over(input.node(), time, input.keys(), frame.preceding(), calls));
    }
}
