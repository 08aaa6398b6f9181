package org.australis.engine.expression;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.AustralisException;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.PhysicalType;
import org.australis.engine.state.ScratchArrays;
import org.jspecify.annotations.Nullable;

/** A shape with the columns and constants of one term. It is thread-safe. */
final class BoundTerm {
    /** Keeps a kernel well below the JVM's limit of 64 KiB of code per method. */
    private static final int MAX_TERM_COUNT = 1200;

    /** The rows between two checks of a text column's size. Each can add 1 MiB. */
    private static final int TEXT_RANGE_LENGTH = 4;

    private final Term shapeTerm;
    private final PhysicalType storage;
    private final Term.Input[] inputs;
    private final Object[] parameters;

    /** Kernels have no fields, so a data race on this array is harmless. */
    private final @Nullable Kernel[] kernels = new Kernel[Kernel.Loop.values().length * 4];

    /** Obtains the plain kernel for {@code expectedLoop} now, so that the first batch does not wait for class loading. */
    BoundTerm(Term term, PhysicalType storage, Kernel.Loop expectedLoop) {
        long termCount = term.streamTerms().count();
        if (termCount > MAX_TERM_COUNT) {
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "an expression has " + termCount + " operations and operands; the limit is " + MAX_TERM_COUNT);
        }
        List<Term.Input> inputList = new ArrayList<>();
        List<Object> parameterList = new ArrayList<>();
        this.shapeTerm = extractShape(term, inputList, parameterList);
        this.storage = storage;
        this.inputs = inputList.toArray(Term.Input[]::new);
        this.parameters = parameterList.toArray();
        getKernel(expectedLoop, false, false);
    }

    int filter(
            Kernel.Loop loop,
            boolean isBranchFree,
            Column[] left,
            Column[] right,
            int from,
            int to,
            RowPairs rows,
            FailureListener failures) {
        Column[] columns = selectInputs(left, right);
        return getKernel(loop, hasNulls(columns), isBranchFree)
                .filter(columns, parameters, failures, from, to, rows.leftRows(), rows.rightRows());
    }

    /** Returns null if the column has more than {@code maxTextBytes} of text. */
    @Nullable
    Column tryProject(Column[] input, int rowCount, ScratchArrays arrays, FailureListener failures, long maxTextBytes) {
        Column[] columns = selectInputs(input, input);
        ColumnBuilder output = arrays.acquireBuilder(storage);
        Kernel kernel = getKernel(Kernel.Loop.PROJECTION, hasNulls(columns), false);
        int rangeLength = storage == PhysicalType.BYTES ? TEXT_RANGE_LENGTH : rowCount;
        for (int from = 0; from < rowCount; from += rangeLength) {
            kernel.project(columns, parameters, failures, from, Math.min(rowCount, from + rangeLength), output);
            if (output.getDataBytes() > maxTextBytes) {
                return null;
            }
        }
        return output.build();
    }

    Kernel getKernel(Kernel.Loop loop, boolean hasNulls, boolean isBranchFree) {
        int variant = loop.ordinal() * 4 + (hasNulls ? 2 : 0) + (isBranchFree ? 1 : 0);
        Kernel kernel = kernels[variant];
        if (kernel == null) {
            kernel = KernelCache.getKernel(new Kernel.Shape(shapeTerm, storage, loop, hasNulls, isBranchFree));
            kernels[variant] = kernel;
        }
        return kernel;
    }

    private Column[] selectInputs(Column[] left, Column[] right) {
        Column[] columns = new Column[inputs.length];
        for (int index = 0; index < columns.length; index++) {
            columns[index] = (inputs[index].isRight() ? right : left)[inputs[index].index()];
        }
        return columns;
    }

    /** Tests the data, not the declared type: a failed evaluation puts NULL in a NOT NULL column. */
    private static boolean hasNulls(Column[] columns) {
        for (Column column : columns) {
            if (column.nulls() != null) {
                return true;
            }
        }
        return false;
    }

    private static Term extractShape(Term term, List<Term.Input> inputs, List<Object> parameters) {
        List<Term> arguments = new ArrayList<>();
        for (Term argument : term.arguments()) {
            arguments.add(extractShape(argument, inputs, parameters));
        }
        return switch (term) {
            case Term.Input input -> {
                if (!inputs.contains(input)) {
                    inputs.add(input);
                }
                yield new Term.Input(inputs.indexOf(input), input.isRight(), input.storage(), input.type());
            }
            case Term.Constant constant -> {
                parameters.add(constant.value());
                yield new Term.Parameter(parameters.size() - 1, constant.type());
            }
            case Term.Invoke call -> new Term.Invoke(call.method(), arguments);
            case Term.Control control -> new Term.Control(control.kind(), arguments, control.type());
            case Term.Null _, Term.Parameter _ -> term;
        };
    }
}
