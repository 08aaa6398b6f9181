package org.australis.engine.expression;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.stream.Stream;

/** Emits instructions from reflected classes and methods. */
final class Bytecode {
    private Bytecode() {}

    static ClassDesc describeClass(Class<?> type) {
        return ClassDesc.ofDescriptor(type.descriptorString());
    }

    static MethodTypeDesc describeMethod(Method method) {
        return MethodTypeDesc.of(
                describeClass(method.getReturnType()),
                Stream.of(method.getParameterTypes())
                        .map(Bytecode::describeClass)
                        .toList());
    }

    /** Returns the method of {@code owner} with this name, which must not be overloaded. */
    static Method findMethod(Class<?> owner, String name) {
        return Stream.of(owner.getDeclaredMethods())
                .filter(method -> method.getName().equals(name))
                .findFirst()
                .orElseThrow();
    }

    static void emitCall(CodeBuilder code, Class<?> owner, String name) {
        emitCall(code, findMethod(owner, name));
    }

    static void emitCall(CodeBuilder code, Method method) {
        Class<?> owner = method.getDeclaringClass();
        Opcode instanceOpcode = owner.isInterface() ? Opcode.INVOKEINTERFACE : Opcode.INVOKEVIRTUAL;
        Opcode opcode = Modifier.isStatic(method.getModifiers()) ? Opcode.INVOKESTATIC : instanceOpcode;
        code.invoke(opcode, describeClass(owner), method.getName(), describeMethod(method), owner.isInterface());
    }

    /** Pops the top of the stack into a new local variable and returns its slot. */
    static int storeInNewLocal(CodeBuilder code, Class<?> type) {
        int slot = code.allocateLocal(TypeKind.from(type));
        code.storeLocal(TypeKind.from(type), slot);
        return slot;
    }
}
