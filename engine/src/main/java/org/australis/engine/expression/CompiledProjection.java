package org.australis.engine.expression;

import java.util.stream.IntStream;
import org.australis.core.AustralisException;
import org.australis.core.batch.Column;
import org.australis.core.schema.PhysicalType;
import org.australis.engine.plan.Expression;
import org.australis.engine.state.ScratchArrays;
import org.jspecify.annotations.Nullable;

/** Computes one expression for every row of a batch. It is thread-safe. */
public final class CompiledProjection {
    /** Bounds the computed text of rows that the caller does not divide. */
    public static final long MAX_TEXT_BYTES = 32 << 20;

    private final Term term;

    /** Null for a plain column reference, whose column is passed through. */
    private final @Nullable BoundTerm boundTerm;

    public CompiledProjection(Expression expression) {
        term = new ExpressionLowering(Integer.MAX_VALUE)
                .lowerExpression(expression)
                .term();
        PhysicalType storage = expression.type().physicalType();
        boolean isPassThrough = term instanceof Term.Input input && input.storage() == storage;
        boundTerm = isPassThrough ? null : new BoundTerm(term, storage, Kernel.Loop.PROJECTION);
    }

    /** Returns the double that code generation folds {@code expression} to, or NaN if it folds to no double constant. */
    public static double foldDoubleConstant(Expression expression) {
        Term term = new ExpressionLowering(Integer.MAX_VALUE)
                .lowerExpression(expression)
                .term();
        return term instanceof Term.Constant constant && constant.value() instanceof Double value ? value : Double.NaN;
    }

    /** Returns the indexes of the columns that the expression reads. */
    public IntStream streamInputColumns() {
        return term.streamTerms().filter(Term.Input.class::isInstance).mapToInt(input -> ((Term.Input) input).index());
    }

    public boolean isPassThrough() {
        return boundTerm == null;
    }

    public Column evaluate(Column[] input, int rowCount, FailureListener failures) {
        try (ScratchArrays arrays = new ScratchArrays(rowCount, true)) {
            Column column = tryEvaluate(input, rowCount, arrays, failures, MAX_TEXT_BYTES);
            if (column == null) {
                throw createTextLimitError(rowCount);
            }
            return column;
        }
    }

    public static AustralisException createTextLimitError(int rowCount) {
        return new AustralisException(
                AustralisException.Code.LIMIT_EXCEEDED,
                "expressions produced more than " + MAX_TEXT_BYTES + " bytes of text for " + rowCount + " row(s)");
    }

    /** Computes the column in an array from {@code arrays}. Returns null if it computes more than {@code maxTextBytes} of text. */
    public @Nullable Column tryEvaluate(
            Column[] input, int rowCount, ScratchArrays arrays, FailureListener failures, long maxTextBytes) {
        return boundTerm == null
                ? input[((Term.Input) term).index()]
                : boundTerm.tryProject(input, rowCount, arrays, failures, maxTextBytes);
    }
}
