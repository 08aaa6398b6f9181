package org.australis.sql.bind;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOrderBy;
import org.australis.sql.parse.SyntaxTree;

/** The arguments of one table function call by parameter name, and the clauses of its table argument. */
final class TableArguments {
    private static final Map<String, List<String>> PARAMETERS = Map.of(
            "TUMBLE",
            List.of("DATA", "TIMECOL", "SIZE"),
            "HOP",
            List.of("DATA", "TIMECOL", "SLIDE", "SIZE"),
            "CUMULATE",
            List.of("DATA", "TIMECOL", "STEP", "SIZE"),
            "SESSION",
            List.of("DATA", "TIMECOL", "GAP"),
            "CLUSTER",
            List.of("DATA", "TIMECOL", "GAP", "VALUECOL", "TOLERANCE", "MAX_DURATION"),
            "THROTTLE",
            List.of("DATA", "TIMECOL", "HOLD_OFF"),
            "ML_PREDICT",
            List.of("INPUT", "MODEL", "ARGS"));

    private final SyntaxTree tree;
    private final SqlCall call;
    private final String name;
    private final List<String> parameters;
    private final List<SqlNode> partitionKeys = new ArrayList<>();
    private final List<SqlNode> orderTerms = new ArrayList<>();
    private final Map<String, SqlNode> arguments = new HashMap<>();

    TableArguments(SyntaxTree tree, SqlCall call) {
        this.tree = tree;
        this.call = call;
        name = ExpressionBinder.getFunctionName(call);
        parameters = PARAMETERS.getOrDefault(name, List.of());
        if (parameters.isEmpty()) {
            throw tree.createError(
                    call,
                    "table function " + name
                            + " is not supported; use TUMBLE, HOP, CUMULATE, SESSION, CLUSTER, THROTTLE or ML_PREDICT");
        }
        call.getOperandList().forEach(this::assignOperand);
        if (!orderTerms.isEmpty() && !name.equals("THROTTLE")) {
            throw tree.createError(
                    orderTerms.getFirst(), "the table argument of " + name + " takes no ORDER BY; remove it");
        }
    }

    static boolean isTableFunction(String name) {
        return PARAMETERS.containsKey(name);
    }

    /** Returns the columns that the DESCRIPTOR argument {@code parameter} names. */
    List<SqlNode> listColumns(String parameter) {
        SqlNode argument = getArgument(parameter);
        if (argument instanceof SqlCall descriptor && isDescriptor(descriptor)) {
            return descriptor.getOperandList();
        }
        throw tree.createError(
                argument, "expected DESCRIPTOR(column, ...) as the argument " + parameter + " of " + name);
    }

    List<SqlNode> getPartitionKeys() {
        return partitionKeys;
    }

    List<SqlNode> getOrderTerms() {
        return orderTerms;
    }

    SqlNode getArgument(String parameter) {
        SqlNode argument = arguments.get(parameter);
        if (argument == null) {
            throw tree.createError(
                    call, name + " lacks its argument " + parameter + "; it takes " + String.join(", ", parameters));
        }
        return argument;
    }

    /** Returns the column that the DESCRIPTOR argument {@code parameter} names. */
    SqlNode getColumn(String parameter, String description) {
        SqlNode argument = getArgument(parameter);
        if (argument instanceof SqlCall descriptor
                && isDescriptor(descriptor)
                && descriptor.operandCount() == 1
                && descriptor.operand(0) instanceof SqlIdentifier column) {
            return column;
        }
        throw tree.createError(argument, "expected DESCRIPTOR(column) with " + description + " of " + name);
    }

    /** After a subquery without PARTITION BY, the parser reads all later arguments as terms of ORDER BY. */
    private void assignOperand(SqlNode operand) {
        if (!(operand instanceof SqlOrderBy ordered)
                || ordered.orderList.stream().noneMatch(TableArguments::isDescriptor)) {
            assignArgument(operand);
            return;
        }
        if (ordered.fetch != null || ordered.offset != null) {
            throw tree.createError(operand, name + " takes no LIMIT or OFFSET");
        }
        List<SqlNode> terms = ordered.orderList.stream()
                .takeWhile(term -> !isDescriptor(term))
                .toList();
        for (SqlNode term : terms) {
            orderTerms.addAll(
                    term instanceof SqlCall row && term.getKind() == SqlKind.ROW
                            ? row.getOperandList()
                            : List.of(term));
        }
        assignArgument(ordered.query);
        ordered.orderList.stream().skip(terms.size()).forEach(this::assignArgument);
    }

    private static boolean isDescriptor(SqlNode node) {
        return node instanceof SqlCall descriptor
                && ExpressionBinder.getFunctionName(descriptor).equals("DESCRIPTOR");
    }

    private void assignArgument(SqlNode operand) {
        if (arguments.size() == 1
                && !partitionKeys.isEmpty()
                && orderTerms.isEmpty()
                && operand instanceof SqlIdentifier) {
            // The parser reads the b of PARTITION BY a, b as the next argument.
            partitionKeys.add(operand);
            return;
        }
        SqlNode value = operand;
        String parameter = arguments.size() < parameters.size() ? parameters.get(arguments.size()) : "";
        if (operand instanceof SqlCall assignment && operand.getKind() == SqlKind.ARGUMENT_ASSIGNMENT) {
            value = assignment.operand(0);
            parameter = assignment.<SqlIdentifier>operand(1).getSimple().toUpperCase(Locale.ROOT);
        }
        if (!parameters.contains(parameter) || arguments.put(parameter, unwrapPartitioning(value)) != null) {
            throw tree.createError(
                    operand,
                    "unexpected argument; " + name + " takes " + String.join(", ", parameters)
                            + (parameters.contains("SIZE")
                                    ? "; for a window offset, shift the time column in a subquery"
                                    : ""));
        }
    }

    private SqlNode unwrapPartitioning(SqlNode argument) {
        if (!(argument instanceof SqlCall table) || argument.getKind() != SqlKind.SET_SEMANTICS_TABLE) {
            return argument;
        }
        partitionKeys.addAll(table.<SqlNodeList>operand(1));
        orderTerms.addAll(table.<SqlNodeList>operand(2));
        return table.operand(0);
    }
}
