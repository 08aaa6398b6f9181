package org.australis.engine.expression;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.invoke.MethodType;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.australis.core.batch.Column;
import org.australis.core.schema.PhysicalType;
import org.australis.engine.expression.function.Text;

/** Loads the arrays and parameters of a kernel into local variables before its loop, and reads them inside it. */
final class LeafEmitter {
    private final CodeBuilder code;
    private final boolean hasNulls;
    private final int leftRow;
    private final int rightRow;
    private final Map<Term, Integer> valueSlots = new HashMap<>();
    private final Map<Term, Integer> nullFlagSlots = new HashMap<>();

    LeafEmitter(CodeBuilder code, boolean hasNulls, int leftRow, int rightRow) {
        this.code = code;
        this.hasNulls = hasNulls;
        this.leftRow = leftRow;
        this.rightRow = rightRow;
    }

    void emitPrologue(Term term) {
        if (term instanceof Term.Input input && !valueSlots.containsKey(input)) {
            loadColumn(input);
        } else if (term instanceof Term.Parameter parameter) {
            loadParameter(parameter);
        }
        term.arguments().forEach(this::emitPrologue);
    }

    int getParameterSlot(Term.Parameter parameter) {
        return Objects.requireNonNull(valueSlots.get(parameter));
    }

    /** Reads the current row's value into a new local variable and returns its slot. */
    int emitRead(Term.Input input, Label onNull) {
        int row = input.isRight() ? rightRow : leftRow;
        Integer nullFlags = nullFlagSlots.get(input);
        if (nullFlags != null) {
            Label notNull = code.newLabel();
            code.aload(nullFlags).ifnull(notNull);
            code.aload(nullFlags).iload(row).baload().ifne(onNull).labelBinding(notNull);
        }
        code.aload(Objects.requireNonNull(valueSlots.get(input))).iload(row);
        switch (input.storage()) {
            case INT ->
                code.iaload()
                        .conversion(TypeKind.INT, TypeKind.from(input.type()).asLoadable());
            case LONG -> code.laload();
            case DOUBLE -> code.daload();
            case BYTES -> Bytecode.emitCall(code, Text.class, "read");
        }
        return Bytecode.storeInNewLocal(code, input.type());
    }

    private void loadColumn(Term.Input input) {
        Class<?> columnClass = switch (input.storage()) {
            case INT -> Column.Ints.class;
            case LONG -> Column.Longs.class;
            case DOUBLE -> Column.Doubles.class;
            case BYTES -> Column.Bytes.class;
        };
        code.aload(KernelGenerator.INPUTS).loadConstant(input.index()).aaload();
        code.checkcast(Bytecode.describeClass(columnClass));
        if (hasNulls) {
            Bytecode.emitCall(code.dup(), columnClass, "nulls");
            nullFlagSlots.put(input, Bytecode.storeInNewLocal(code, boolean[].class));
        }
        if (input.storage() != PhysicalType.BYTES) {
            Bytecode.emitCall(code, columnClass, "values");
        }
        valueSlots.put(input, Bytecode.storeInNewLocal(code, Object.class));
    }

    private void loadParameter(Term.Parameter parameter) {
        Class<?> boxedType = MethodType.methodType(parameter.type()).wrap().returnType();
        code.aload(KernelGenerator.PARAMETERS).loadConstant(parameter.index()).aaload();
        code.checkcast(Bytecode.describeClass(boxedType));
        if (parameter.type().isPrimitive()) {
            Bytecode.emitCall(code, boxedType, parameter.type().getName() + "Value");
        }
        valueSlots.put(parameter, Bytecode.storeInNewLocal(code, parameter.type()));
    }
}
