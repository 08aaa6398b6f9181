package org.australis.engine.expression;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Method;
import org.australis.core.batch.ColumnBuilder;
import org.australis.engine.expression.function.BranchFreeComparisons;
import org.australis.engine.expression.function.Comparisons;
import org.australis.engine.expression.function.Text;
import org.jspecify.annotations.Nullable;

/** Generates the class and the loop of a {@link Kernel}. No text or value from a query becomes part of the class. */
final class KernelGenerator {
    // The slots of the parameters of Kernel.filter and Kernel.project.
    static final int INPUTS = 1;
    static final int PARAMETERS = 2;
    static final int FAILURES = 3;
    private static final int INDEX = 4;
    private static final int END = 5;
    private static final int LEFT_ROWS = 6;
    private static final int RIGHT_ROWS = 7;
    private static final int OUTPUT = 6;

    private static final ClassDesc BASE_CLASS = Bytecode.describeClass(Kernel.class);
    private static final ClassDesc GENERATED_CLASS = ClassDesc.of(Kernel.class.getPackageName(), "GeneratedKernel");

    private final CodeBuilder code;
    private final Kernel.Shape shape;
    private final int leftRow;
    private final int rightRow;
    private final int selectedCount;
    private final TermEmitter terms;

    private KernelGenerator(CodeBuilder code, Kernel.Shape shape) {
        this.code = code;
        this.shape = shape;
        leftRow = code.allocateLocal(TypeKind.INT);
        rightRow = code.allocateLocal(TypeKind.INT);
        selectedCount = code.allocateLocal(TypeKind.INT);
        terms = new TermEmitter(code, new LeafEmitter(code, shape.hasNulls(), leftRow, rightRow), leftRow);
    }

    static Kernel generateKernel(Kernel.Shape shape) {
        Method method =
                Bytecode.findMethod(Kernel.class, shape.loop() == Kernel.Loop.PROJECTION ? "project" : "filter");
        byte[] bytes = ClassFile.of()
                .build(
                        GENERATED_CLASS,
                        builder -> builder.withSuperclass(BASE_CLASS)
                                .withFlags(ClassFile.ACC_FINAL)
                                .withMethodBody(
                                        ConstantDescs.INIT_NAME,
                                        ConstantDescs.MTD_void,
                                        0,
                                        code -> code.aload(0)
                                                .invokespecial(
                                                        BASE_CLASS, ConstantDescs.INIT_NAME, ConstantDescs.MTD_void)
                                                .return_())
                                .withMethodBody(
                                        method.getName(),
                                        Bytecode.describeMethod(method),
                                        0,
                                        code -> new KernelGenerator(code, shape).emitMethod()));
        try {
            Class<?> kernelClass =
                    MethodHandles.lookup().defineHiddenClass(bytes, true).lookupClass();
            return kernelClass.asSubclass(Kernel.class).getDeclaredConstructor().newInstance();
        } catch (ReflectiveOperationException exception) {
            throw new IllegalStateException("cannot load the kernel for " + shape, exception);
        }
    }

    /** Returns the branch-free equivalent of the term's outermost operation, or null if it has none. */
    static @Nullable Method findBranchFreeMethod(Term term) {
        if (term instanceof Term.Invoke call && call.method().getDeclaringClass() == Comparisons.class) {
            return Terms.findMethod(
                    BranchFreeComparisons.class,
                    call.method().getName(),
                    call.method().getParameterTypes());
        }
        return null;
    }

    private void emitMethod() {
        terms.emitPrologue(shape.term());
        code.iconst_0().istore(selectedCount);
        Label exit = code.newLabel();
        Label next = code.newLabel();
        Label head = code.newBoundLabel();
        code.iload(INDEX).iload(END).if_icmpge(exit);
        if (shape.loop() == Kernel.Loop.RANGE || shape.loop() == Kernel.Loop.PROJECTION) {
            code.iload(INDEX).istore(leftRow);
        } else {
            code.aload(LEFT_ROWS).iload(INDEX).iaload().istore(leftRow);
        }
        if (shape.loop() == Kernel.Loop.PAIRS) {
            code.aload(RIGHT_ROWS).iload(INDEX).iaload().istore(rightRow);
        }
        if (shape.loop() == Kernel.Loop.PROJECTION) {
            emitProjectionBody(next);
        } else {
            emitFilterBody(next);
        }
        code.labelBinding(next).iinc(INDEX, 1).goto_(head).labelBinding(exit);
        if (shape.loop() == Kernel.Loop.PROJECTION) {
            code.return_();
        } else {
            code.iload(selectedCount).ireturn();
        }
    }

    private void emitFilterBody(Label next) {
        Method branchFreeMethod = shape.isBranchFree() ? findBranchFreeMethod(shape.term()) : null;
        if (branchFreeMethod != null) {
            int increment = terms.emitValue(
                    new Term.Invoke(branchFreeMethod, shape.term().arguments()), next);
            emitRowStores();
            code.iload(selectedCount).iload(increment).iadd().istore(selectedCount);
        } else {
            Label onTrue = code.newLabel();
            terms.emitBranch(shape.term(), onTrue, next, next);
            code.labelBinding(onTrue);
            emitRowStores();
            code.iinc(selectedCount, 1);
        }
    }

    private void emitRowStores() {
        code.aload(LEFT_ROWS).iload(selectedCount).iload(leftRow).iastore();
        if (shape.loop() == Kernel.Loop.PAIRS) {
            code.aload(RIGHT_ROWS).iload(selectedCount).iload(rightRow).iastore();
        }
    }

    private void emitProjectionBody(Label next) {
        Label onNull = code.newLabel();
        int value = terms.emitValue(shape.term(), onNull);
        code.aload(OUTPUT).loadLocal(TypeKind.from(shape.term().type()), value);
        switch (shape.storage()) {
            case INT -> {
                code.conversion(TypeKind.from(shape.term().type()).asLoadable(), TypeKind.INT);
                Bytecode.emitCall(code, ColumnBuilder.class, "appendInt");
            }
            case LONG -> Bytecode.emitCall(code, ColumnBuilder.class, "appendLong");
            case DOUBLE -> Bytecode.emitCall(code, ColumnBuilder.class, "appendDouble");
            case BYTES -> Bytecode.emitCall(code, Text.class, "append");
        }
        code.goto_(next).labelBinding(onNull).aload(OUTPUT);
        Bytecode.emitCall(code, ColumnBuilder.class, "appendNull");
    }
}
