package org.australis.engine.expression;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.australis.core.schema.DataType;
import org.australis.core.schema.PhysicalType;
import org.australis.core.selection.RangeFilter;
import org.australis.engine.expression.function.Astronomy;
import org.australis.engine.expression.function.LikePattern;
import org.australis.engine.expression.function.TextFunctions;
import org.australis.engine.expression.function.TimestampField;
import org.australis.engine.expression.function.Transcendentals;
import org.australis.engine.expression.function.WideArithmetic;
import org.australis.engine.plan.Expression;
import org.jspecify.annotations.Nullable;

/** A predicate or join condition, split into conjuncts that each have a loop. It is thread-safe. */
public final class CompiledCondition {
    private static final List<Class<?>> EXPENSIVE_FUNCTIONS = List.of(
            StrictMath.class,
            Transcendentals.class,
            Astronomy.class,
            WideArithmetic.class,
            TextFunctions.class,
            LikePattern.class,
            TimestampField.class);

    /** That of one comparison, because both bounds are tested at once. */
    private static final long INTERVAL_COST = 3;

    /** The groups of conjuncts, in evaluation order. */
    enum Tier {
        /** Cheap and unable to fail, so a filter may reorder them. */
        REORDERABLE,
        /** These follow their guards, so {@code x <> 0 AND 1 / x > y} counts no error. */
        FALLIBLE,
        EXPENSIVE
    }

    /**
     * One operand of the outermost AND.
     *
     * @param cost the number of operations and operands
     * @param interval the values that satisfy the conjunct, if it is one threshold or two on one column
     */
    record Conjunct(
            BoundTerm term,
            Tier tier,
            long cost,
            boolean hasBranchFreeForm,
            @Nullable Threshold threshold,
            @Nullable DoubleInterval interval) {
        boolean implies(Conjunct other) {
            return term.equals(other.term)
                    || (interval != null && other.interval != null && other.interval.contains(interval));
        }
    }

    public static final CompiledCondition TRUE = new CompiledCondition(List.of());

    private final List<Conjunct> conjuncts;

    private CompiledCondition(List<Conjunct> conjuncts) {
        this.conjuncts = conjuncts;
    }

    public static CompiledCondition compilePredicate(Expression predicate) {
        return compileConjunction(List.of(predicate), Integer.MAX_VALUE, Kernel.Loop.RANGE);
    }

    /** Compiles the conjunction of {@code conditions}, in which the right columns follow the left ones. */
    public static CompiledCondition compileJoinCondition(List<Expression> conditions, int leftColumnCount) {
        return compileConjunction(conditions, leftColumnCount, Kernel.Loop.PAIRS);
    }

    /**
     * Returns a filter whose rejected rows neither satisfy {@code predicate} nor count an error in it. Only the conjuncts of the
     * first {@link Tier} give ranges, and only for columns before index {@code columnCount}.
     */
    public static RangeFilter deriveRangeFilter(Expression predicate, int columnCount) {
        return lowerConjuncts(List.of(predicate), Integer.MAX_VALUE).stream()
                .filter(term -> classifyTerm(term) == Tier.REORDERABLE)
                .map(new RangeAnalysis(columnCount)::deriveFilter)
                .reduce(RangeFilter.ALL_ROWS, RangeFilter::intersect);
    }

    private static List<Term> lowerConjuncts(List<Expression> conditions, int leftColumnCount) {
        ExpressionLowering lowering = new ExpressionLowering(leftColumnCount);
        List<Term> conjuncts = new ArrayList<>();
        for (Expression condition : conditions) {
            addConjuncts(CastLowering.coerce(lowering.lowerExpression(condition), DataType.BOOLEAN), conjuncts);
        }
        return conjuncts;
    }

    private static CompiledCondition compileConjunction(
            List<Expression> conditions, int leftColumnCount, Kernel.Loop loop) {
        List<Term> conjuncts = lowerConjuncts(conditions, leftColumnCount);
        List<Conjunct> compiled = new ArrayList<>();
        while (!conjuncts.isEmpty()) {
            Term term = conjuncts.removeFirst();
            DoubleInterval interval = loop == Kernel.Loop.RANGE ? findInterval(term) : null;
            for (int index = 0; interval != null && index < conjuncts.size(); index++) {
                DoubleInterval other = findInterval(conjuncts.get(index));
                DoubleInterval intersection = other == null ? null : interval.intersect(other);
                if (intersection != null && !intersection.equals(interval) && !intersection.equals(other)) {
                    term = new Term.Control(
                            Term.Control.Kind.AND, List.of(term, conjuncts.remove(index)), boolean.class);
                    interval = intersection;
                    break;
                }
            }
            compiled.add(createConjunct(term, loop, interval));
        }
        compiled.sort(Comparator.comparing(Conjunct::tier));
        return new CompiledCondition(compiled);
    }

    private static @Nullable DoubleInterval findInterval(Term term) {
        Threshold threshold = Threshold.matchTerm(term);
        return threshold == null ? null : DoubleInterval.fromThreshold(threshold);
    }

    /** Returns whether all conjuncts are cheap and unable to fail, so that testing more or fewer rows has no effect. */
    public boolean isReorderable() {
        return conjuncts.stream().allMatch(conjunct -> conjunct.tier() == Tier.REORDERABLE);
    }

    /** Returns true only if every row that satisfies this predicate satisfies {@code other}. */
    public boolean implies(CompiledCondition other) {
        for (Conjunct conjunct : other.conjuncts) {
            if (!impliesConjunct(conjunct)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the conjunction of two {@linkplain #isReorderable reorderable} predicates. It {@linkplain #implies implies} both. */
    public CompiledCondition intersect(CompiledCondition other) {
        List<Conjunct> result = new ArrayList<>(conjuncts);
        for (Conjunct conjunct : other.conjuncts) {
            if (!impliesConjunct(conjunct)) {
                result.removeIf(conjunct::implies);
                result.add(conjunct);
            }
        }
        return new CompiledCondition(result);
    }

    private boolean impliesConjunct(Conjunct other) {
        for (Conjunct conjunct : conjuncts) {
            if (conjunct.implies(other)) {
                return true;
            }
        }
        return false;
    }

    public AdaptiveFilter createFilter(FailureListener failures) {
        return new AdaptiveFilter(conjuncts, failures);
    }

    private static void addConjuncts(Term term, List<Term> conjuncts) {
        if (term instanceof Term.Control control && control.kind() == Term.Control.Kind.AND) {
            control.arguments().forEach(argument -> addConjuncts(argument, conjuncts));
            return;
        }
        if (term instanceof Term.Control control
                && control.kind() == Term.Control.Kind.OR
                && classifyTerm(term) == Tier.REORDERABLE) {
            // After the OR they would reject nothing, and so would never move ahead of it.
            addCommonThresholds(control.arguments(), conjuncts);
        }
        conjuncts.add(term);
        Term band = deriveDeclinationBand(term);
        if (band != null) {
            conjuncts.add(band);
        }
    }

    /** Adds the thresholds that every alternative implies: {@code x > 7} for {@code (x > 9 AND a) OR (x > 7 AND b)}. */
    private static void addCommonThresholds(List<Term> alternatives, List<Term> conjuncts) {
        List<Map<Threshold, Term>> thresholds =
                alternatives.stream().map(Threshold::collectConjuncts).toList();
        Map<Threshold, Term> candidates = new LinkedHashMap<>();
        thresholds.forEach(candidates::putAll);
        for (Map<Threshold, Term> alternative : thresholds) {
            candidates
                    .keySet()
                    .removeIf(candidate -> alternative.keySet().stream()
                            .noneMatch(own -> own.column() == candidate.column() && own.implies(candidate)));
        }
        conjuncts.addAll(candidates.values());
    }

    /** Returns a cheap necessary condition for {@code ANGULAR_SEPARATION(...) < radius}, or null for any other term. */
    private static @Nullable Term deriveDeclinationBand(Term term) {
        if (!isCallOf(term, "isLess") && !isCallOf(term, "isLessOrEqual")) {
            return null;
        }
        Term separation = term.arguments().getFirst();
        if (!isCallOf(separation, "computeCheckedSeparation") && !isCallOf(separation, "computeSeparation")) {
            return null;
        }
        List<Term> coordinates = separation.arguments();
        Term band = Terms.createCall(
                Astronomy.class,
                "isWithinBand",
                coordinates.get(1),
                coordinates.get(3),
                term.arguments().get(1));
        return classifyTerm(band) == Tier.REORDERABLE ? band : null;
    }

    private static Conjunct createConjunct(Term term, Kernel.Loop loop, @Nullable DoubleInterval interval) {
        return new Conjunct(
                new BoundTerm(term, PhysicalType.INT, loop),
                classifyTerm(term),
                (interval == null ? term.streamTerms().count() : INTERVAL_COST),
                KernelGenerator.findBranchFreeMethod(term) != null,
                Threshold.matchTerm(term),
                interval);
    }

    private static Tier classifyTerm(Term term) {
        return term.streamTerms()
                .map(CompiledCondition::classifyOperation)
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    private static Tier classifyOperation(Term term) {
        if (!(term instanceof Term.Invoke call) || isCallOf(term, "isWithinBand")) {
            return Tier.REORDERABLE;
        }
        if (EXPENSIVE_FUNCTIONS.contains(call.method().getDeclaringClass())) {
            return Tier.EXPENSIVE;
        }
        return call.canFail() ? Tier.FALLIBLE : Tier.REORDERABLE;
    }

    private static boolean isCallOf(Term term, String methodName) {
        return term instanceof Term.Invoke call && call.method().getName().equals(methodName);
    }
}
