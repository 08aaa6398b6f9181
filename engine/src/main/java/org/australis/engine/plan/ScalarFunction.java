package org.australis.engine.plan;

/** The scalar functions. The names are part of the stored plan format. */
public enum ScalarFunction {
    /** Two or more arguments. */
    AND,
    /** Two or more arguments. */
    OR,
    NOT,
    EQUAL,
    NOT_EQUAL,
    LESS,
    LESS_OR_EQUAL,
    GREATER,
    GREATER_OR_EQUAL,
    IS_NULL,
    IS_NOT_NULL,
    IS_TRUE,
    IS_FALSE,
    /** A value, then non-null literals. */
    IN,
    /** Condition and result pairs, then the ELSE result. */
    CASE,
    COALESCE,
    /** Converts to the call's type. */
    CAST,
    /** Numbers, or TIMESTAMP and INTERVAL operands. */
    ADD,
    /** Numbers, or TIMESTAMP and INTERVAL operands. */
    SUBTRACT,
    MULTIPLY,
    DIVIDE,
    MODULO,
    NEGATE,
    ABS,
    SIGN,
    FLOOR,
    CEIL,
    ROUND,
    GREATEST,
    LEAST,
    SQRT,
    POWER,
    EXP,
    LN,
    LOG10,
    SIN,
    COS,
    TAN,
    ASIN,
    ACOS,
    ATAN,
    ATAN2,
    DEGREES,
    RADIANS,
    CONCAT,
    UPPER,
    LOWER,
    TRIM,
    CHAR_LENGTH,
    SUBSTRING,
    REPLACE,
    LIKE,
    /** Two right ascension and declination pairs, all in degrees. */
    ANGULAR_SEPARATION,
    /** Decimal text or a DOUBLE to a TIMESTAMP, rounded once to the precision of the call's type. */
    FROM_MJD,
    HMS_TO_DEG,
    DMS_TO_DEG
}
