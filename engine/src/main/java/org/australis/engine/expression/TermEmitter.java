package org.australis.engine.expression;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.util.Iterator;
import java.util.List;
import org.australis.engine.expression.function.EvaluationException;

/**
 * Emits the evaluation of a term for one row. NULL is a jump, not a value. Every value is kept in a local variable, so
 * the operand stack is empty at each jump. The class file library removes the paths that nothing jumps to.
 */
final class TermEmitter {
    private final CodeBuilder code;
    private final LeafEmitter leaves;
    private final int reportedRow;

    TermEmitter(CodeBuilder code, LeafEmitter leaves, int reportedRow) {
        this.code = code;
        this.leaves = leaves;
        this.reportedRow = reportedRow;
    }

    void emitPrologue(Term term) {
        leaves.emitPrologue(term);
    }

    /** Jumps to {@code onNull}, or continues with the value in the returned slot. */
    int emitValue(Term term, Label onNull) {
        return switch (term) {
            case Term.Input input -> leaves.emitRead(input, onNull);
            case Term.Parameter parameter -> leaves.getParameterSlot(parameter);
            case Term.Constant constant -> throw new IllegalArgumentException("a shape contains " + constant);
            case Term.Null nullTerm -> {
                code.goto_(onNull);
                yield code.allocateLocal(TypeKind.from(nullTerm.type()));
            }
            case Term.Invoke call -> emitCall(call, onNull);
            case Term.Control control ->
                switch (control.kind()) {
                    case CASE, COALESCE -> emitChoice(control, onNull);
                    case AND, OR, NOT, IS_NULL -> emitConditionValue(control, onNull);
                };
        };
    }

    /** Jumps to one of the three labels. */
    void emitBranch(Term term, Label onTrue, Label onFalse, Label onNull) {
        List<Term> arguments = term.arguments();
        switch (term instanceof Term.Control control ? control.kind() : null) {
            case AND -> emitJunction(arguments, true, onTrue, onFalse, onNull);
            case OR -> emitJunction(arguments, false, onFalse, onTrue, onNull);
            case NOT -> emitBranch(arguments.getFirst(), /* onTrue= */ onFalse, /* onFalse= */ onTrue, onNull);
            case IS_NULL -> {
                emitValue(arguments.getFirst(), onTrue);
                code.goto_(onFalse);
            }
            case null, default -> {
                int value = emitValue(term, onNull);
                code.iload(value).ifeq(onFalse).goto_(onTrue);
            }
        }
    }

    /** Emits AND, whose neutral value is true, or OR. The first other non-null value decides the result. */
    private void emitJunction(List<Term> arguments, boolean neutral, Label onNeutral, Label onDecided, Label onNull) {
        code.iconst_0();
        int sawNull = Bytecode.storeInNewLocal(code, boolean.class);
        for (Term argument : arguments) {
            Label next = code.newLabel();
            Label onNullArgument = code.newLabel();
            emitBranch(argument, neutral ? next : onDecided, neutral ? onDecided : next, onNullArgument);
            code.labelBinding(onNullArgument).iconst_1().istore(sawNull).labelBinding(next);
        }
        code.iload(sawNull).ifne(onNull).goto_(onNeutral);
    }

    private int emitConditionValue(Term condition, Label onNull) {
        Label onTrue = code.newLabel();
        Label onFalse = code.newLabel();
        Label end = code.newLabel();
        emitBranch(condition, onTrue, onFalse, onNull);
        code.labelBinding(onTrue).iconst_1().goto_(end);
        code.labelBinding(onFalse).iconst_0().labelBinding(end);
        return Bytecode.storeInNewLocal(code, boolean.class);
    }

    /** Emits CASE or COALESCE. Both have a last argument that applies if no earlier one does. */
    private int emitChoice(Term.Control choice, Label onNull) {
        TypeKind kind = TypeKind.from(choice.type());
        Label end = code.newLabel();
        Iterator<Term> arguments = choice.arguments().iterator();
        Term argument = arguments.next();
        for (; arguments.hasNext(); argument = arguments.next()) {
            Label next = code.newLabel();
            int value;
            if (choice.kind() == Term.Control.Kind.CASE) {
                Label onTrue = code.newLabel();
                emitBranch(argument, onTrue, next, next);
                code.labelBinding(onTrue);
                value = emitValue(arguments.next(), onNull);
            } else {
                value = emitValue(argument, next);
            }
            code.loadLocal(kind, value).goto_(end).labelBinding(next);
        }
        int lastValue = emitValue(argument, onNull);
        code.loadLocal(kind, lastValue).labelBinding(end);
        return Bytecode.storeInNewLocal(code, choice.type());
    }

    private int emitCall(Term.Invoke call, Label onNull) {
        List<Term> arguments = call.arguments();
        int[] slots = new int[arguments.size()];
        for (int index = 0; index < slots.length; index++) {
            slots[index] = emitValue(arguments.get(index), onNull);
        }
        for (int index = 0; index < slots.length; index++) {
            code.loadLocal(TypeKind.from(arguments.get(index).type()), slots[index]);
        }
        Label callStart = code.newBoundLabel();
        Bytecode.emitCall(code, call.method());
        if (call.canFail()) {
            emitFailureHandler(callStart, onNull);
        }
        return Bytecode.storeInNewLocal(code, call.type());
    }

    private void emitFailureHandler(Label callStart, Label onNull) {
        Label callEnd = code.newBoundLabel();
        Label succeeded = code.newLabel();
        code.goto_(succeeded);
        code.exceptionCatch(
                callStart, callEnd, code.newBoundLabel(), Bytecode.describeClass(EvaluationException.class));
        code.aload(KernelGenerator.FAILURES).swap().iload(reportedRow).swap();
        Bytecode.emitCall(code, FailureListener.class, "reportFailure");
        code.goto_(onNull).labelBinding(succeeded);
    }
}
