package org.australis.sql.bind;

import java.util.List;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.australis.core.AustralisException;
import org.australis.sql.logical.Lists;
import org.australis.sql.parse.SyntaxTree;

/** Expands a GROUP BY clause into its grouping sets, each a list of key indexes. */
final class GroupingSets {
    private static final int MAX_SET_COUNT = 64;

    private final SyntaxTree tree;
    private final ToIntFunction<SqlNode> keyBinder;

    /** {@code keyBinder} binds one key expression and returns its index. */
    GroupingSets(SyntaxTree tree, ToIntFunction<SqlNode> keyBinder) {
        this.tree = tree;
        this.keyBinder = keyBinder;
    }

    /** Returns the cross product of the sets of {@code elements}. As in the standard, repeated sets are kept. */
    List<List<Integer>> expandElements(List<SqlNode> elements) {
        return multiplySets(elements, this::expandElement);
    }

    private List<List<Integer>> expandElement(SqlNode node) {
        if (node instanceof SqlNodeList list) {
            return expandElements(list);
        }
        List<SqlNode> operands = node instanceof SqlCall call ? call.getOperandList() : List.of();
        return switch (node.getKind()) {
            case ROW -> expandElements(operands);
            case GROUP_BY_DISTINCT ->
                expandElements(operands).stream().distinct().toList();
            case GROUPING_SETS ->
                limitSets(node, operands.stream().flatMap(operand -> expandElement(operand).stream()));
            case ROLLUP ->
                limitSets(
                        node,
                        IntStream.rangeClosed(0, operands.size())
                                .boxed()
                                .flatMap(count -> expandElements(operands.subList(0, count)).stream()));
            case CUBE ->
                multiplySets(operands, operand -> Lists.concatenate(expandElement(operand), List.of(List.of())));
            default -> List.of(List.of(keyBinder.applyAsInt(node)));
        };
    }

    private List<List<Integer>> multiplySets(List<SqlNode> elements, Function<SqlNode, List<List<Integer>>> expander) {
        List<List<Integer>> product = List.of(List.of());
        for (SqlNode element : elements) {
            List<List<Integer>> factor = expander.apply(element);
            product = limitSets(
                    element, product.stream().flatMap(left -> factor.stream().map(right -> uniteSets(left, right))));
        }
        return product;
    }

    private static List<Integer> uniteSets(List<Integer> left, List<Integer> right) {
        return Stream.concat(left.stream(), right.stream()).distinct().sorted().toList();
    }

    private List<List<Integer>> limitSets(SqlNode node, Stream<List<Integer>> sets) {
        List<List<Integer>> result = sets.limit(MAX_SET_COUNT + 1L).toList();
        if (result.size() > MAX_SET_COUNT) {
            throw tree.getPosition(node)
                    .createError(
                            AustralisException.Code.LIMIT_EXCEEDED,
                            "GROUP BY has more than " + MAX_SET_COUNT
                                    + " grouping sets; list the needed ones in GROUPING SETS");
        }
        return result;
    }
}
