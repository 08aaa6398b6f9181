package org.australis.engine.expression;

import java.lang.reflect.Method;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.australis.engine.expression.function.Comparisons;
import org.jspecify.annotations.Nullable;

/**
 * A conjunct that compares a DOUBLE column with a constant.
 *
 * @param comparison the method that tests whether its first argument is below its second, or not above it
 * @param isLowerBound whether the constant is the first argument
 */
record Threshold(int column, Method comparison, boolean isLowerBound, double bound) {
    private static final Set<String> COMPARISON_NAMES = Set.of("isLess", "isLessOrEqual");

    static @Nullable Threshold matchTerm(Term term) {
        if (!(term instanceof Term.Invoke(Method method, List<Term> arguments))
                || method.getDeclaringClass() != Comparisons.class
                || !COMPARISON_NAMES.contains(method.getName())) {
            return null;
        }
        boolean isLowerBound = arguments.getFirst() instanceof Term.Constant;
        return arguments.get(isLowerBound ? 0 : 1) instanceof Term.Constant constant
                        && constant.value() instanceof Double bound
                        && arguments.get(isLowerBound ? 1 : 0) instanceof Term.Input input
                        && !input.isRight()
                ? new Threshold(input.index(), method, isLowerBound, bound)
                : null;
    }

    /** Returns the thresholds among the operands of an AND, or the term's own, each with its term. */
    static Map<Threshold, Term> collectConjuncts(Term term) {
        Map<Threshold, Term> thresholds = new LinkedHashMap<>();
        Threshold own = matchTerm(term);
        if (own != null) {
            thresholds.put(own, term);
        } else if (term instanceof Term.Control control && control.kind() == Term.Control.Kind.AND) {
            control.arguments().forEach(argument -> thresholds.putAll(collectConjuncts(argument)));
        }
        return thresholds;
    }

    boolean isStrict() {
        return comparison.getName().equals("isLess");
    }

    /** Returns true only if every value that passes this threshold passes {@code other}. */
    boolean implies(Threshold other) {
        return isLowerBound == other.isLowerBound
                && (bound == other.bound
                        ? comparison.equals(other.comparison)
                        : isLowerBound ? bound > other.bound : bound < other.bound);
    }
}
