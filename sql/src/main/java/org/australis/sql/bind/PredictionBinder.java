package org.australis.sql.bind;

import java.util.List;
import java.util.Locale;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.australis.core.schema.RoutineDefinition;
import org.australis.engine.plan.Expression;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;
import org.australis.sql.parse.SyntaxTree;

/** Binds {@code ML_PREDICT(TABLE t, MODEL m, DESCRIPTOR(features))}, which appends the model's outputs to each row. */
final class PredictionBinder {
    static final String FUNCTION_NAME = "ML_PREDICT";

    private PredictionBinder() {}

    static FromItem bindCall(QueryBinder queries, SqlCall call) {
        SyntaxTree tree = queries.tree();
        TableArguments arguments = new TableArguments(tree, call);
        if (!arguments.getPartitionKeys().isEmpty()) {
            throw tree.createError(call, FUNCTION_NAME + " takes no PARTITION BY");
        }
        SqlNode data = arguments.getArgument("INPUT");
        BoundQuery input = data instanceof SqlIdentifier table ? queries.bindName(table) : queries.bindQuery(data);
        SqlNode name = arguments.getArgument("MODEL");
        RoutineBinder routines = queries.resolver().getRoutines();
        RoutineDefinition model = name instanceof SqlIdentifier identifier
                ? routines.findRoutine(String.join(".", identifier.names).toLowerCase(Locale.ROOT))
                : null;
        if (model == null || model.kind() != RoutineDefinition.Kind.MODEL) {
            throw tree.createError(name, "expected MODEL and the name of an existing model");
        }
        ExpressionBinder binder = new ExpressionBinder(tree, Scope.fromSchema("", input.schema()));
        List<Expression> outputs = routines.bindCall(
                model, Lists.map(arguments.listColumns("ARGS"), binder::bindExpression), tree.getPosition(call));
        Selection selection =
                new Selection(List.of(), Lists.concatenate(Expressions.referenceColumns(input.schema()), outputs));
        return FromItem.fromQuery(
                new BoundQuery(
                        new Relation.Calc(input.relation(), selection),
                        input.schema().append(model.outputs().fields())),
                "");
    }
}
