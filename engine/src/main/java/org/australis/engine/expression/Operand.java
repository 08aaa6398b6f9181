package org.australis.engine.expression;

import org.australis.core.schema.DataType;

/** A term with its SQL type. */
record Operand(Term term, DataType type) {
    /** Returns the type of an intermediate result, which may use all 64 bits. Its precision is 0. */
    static DataType createUnboundedDecimal(int scale) {
        return new DataType(DataType.Kind.DECIMAL, 0, scale, false);
    }

    boolean isDouble() {
        return term.type() == double.class;
    }

    boolean isWideDecimal() {
        return type.isWideDecimal();
    }

    /** Returns whether the term is a 64-bit integer. */
    boolean isExact() {
        return term.type() == long.class;
    }

    int scale() {
        return type.scale();
    }
}
