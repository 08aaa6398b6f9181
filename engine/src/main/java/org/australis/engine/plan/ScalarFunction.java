package org.australis.engine.plan;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * The scalar functions. Their JSON names are part of the stored plan format.
 *
 * <p>The result of a JSON name never changes: replicas replay input from different checkpoints, and a query stops if their
 * output differs. A function whose result changes gets a new JSON name. The planner no longer emits its {@code _V1} constant,
 * which only stored plans contain.
 */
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
    /** Equality in which NULL equals NULL. */
    IS_NOT_DISTINCT_FROM,
    IS_NULL,
    IS_NOT_NULL,
    IS_TRUE,
    IS_FALSE,
    /** A value, then non-null literals. */
    IN,
    /** Condition and result pairs, then the ELSE result. */
    CASE,
    COALESCE,
    /**
     * Converts to the call's type. It truncates to INT, BIGINT and TIMESTAMP, and rounds half away from zero to DECIMAL.
     * As numbers, TIMESTAMP and INTERVAL are nanoseconds; only stored plans have such casts.
     */
    CAST,
    /** Numbers, or TIMESTAMP and INTERVAL operands. */
    ADD,
    /** Numbers, or TIMESTAMP and INTERVAL operands. */
    SUBTRACT,
    /** Numbers, or an INTERVAL and a number. */
    MULTIPLY,
    /** Numbers or INTERVAL operands. It truncates if the call's type is INT or BIGINT. */
    DIVIDE,
    MODULO,
    NEGATE,
    ABS,
    SIGN,
    /** A number, or a TIMESTAMP and the INTERVAL to whose multiple since the epoch it is rounded. */
    FLOOR,
    /** The arguments of {@link #FLOOR}. */
    CEIL,
    /** A number and an optional count of fractional digits. It rounds half away from zero. */
    ROUND,
    /** The arguments of {@link #ROUND}. It rounds toward zero. */
    TRUNCATE,
    /** NULL if any argument is NULL, as is {@link #LEAST}. */
    GREATEST,
    LEAST,
    SQRT,
    @JsonProperty("POWER_V2")
    POWER,
    /** Gives NaN or an infinity outside its domain. */
    @JsonProperty("POWER")
    POWER_V1,
    EXP,
    LN,
    LOG10,
    LOG2,
    CBRT,
    SINH,
    COSH,
    TANH,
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
    /** Text and an optional set of characters, by default a space. So are LTRIM and RTRIM. */
    TRIM,
    LTRIM,
    RTRIM,
    CHAR_LENGTH,
    /** Text, a one-based start and an optional length, in code points. */
    SUBSTRING,
    /** The text to find, then the text to search. The result is one-based, or 0. */
    POSITION,
    /** Text, a separator and a zero-based field index. */
    SPLIT_INDEX,
    REPLACE,
    LEFT,
    RIGHT,
    /** Text, the result's length and the padding. So is RPAD. */
    LPAD,
    RPAD,
    REPEAT,
    REVERSE,
    /** Text and a pattern. */
    REGEXP_LIKE,
    /** Text, a pattern and a group index. The result is empty if there is no match. */
    REGEXP_EXTRACT,
    /** Text, a pattern and a replacement. */
    @JsonProperty("REGEXP_REPLACE_V2")
    REGEXP_REPLACE,
    /** Inserts "null" for a named group that is not part of the match, and lets an empty match split a surrogate pair. */
    @JsonProperty("REGEXP_REPLACE")
    REGEXP_REPLACE_V1,
    /** A TIMESTAMP and a pattern. */
    DATE_FORMAT,
    /** Text, a pattern and an optional escape character. */
    LIKE,
    /**
     * A VARCHAR field name and a TIMESTAMP, in UTC. The fields are YEAR, QUARTER, MONTH, WEEK, DAY, DOY, DOW (Sunday is
     * 1), ISODOW, HOUR, MINUTE, SECOND and EPOCH (whole seconds), and MILLISECOND, MICROSECOND and NANOSECOND, which
     * include the seconds.
     */
    EXTRACT,
    /** Two right ascension and declination pairs, all in degrees. */
    @JsonProperty("ANGULAR_SEPARATION_V2")
    ANGULAR_SEPARATION,
    /** Does not validate the positions. */
    @JsonProperty("ANGULAR_SEPARATION")
    ANGULAR_SEPARATION_V1,
    /** Decimal text or a DOUBLE to a TIMESTAMP, rounded once to the precision of the call's type. */
    FROM_MJD,
    @JsonProperty("HMS_TO_DEG_V2")
    HMS_TO_DEG,
    @JsonProperty("DMS_TO_DEG_V2")
    DMS_TO_DEG,
    /** Treats unit symbols as separators, as does DMS_TO_DEG_V1. */
    @JsonProperty("HMS_TO_DEG")
    HMS_TO_DEG_V1,
    @JsonProperty("DMS_TO_DEG")
    DMS_TO_DEG_V1,
    /** Degrees and an optional count of fractional digits. So is DEG_TO_DMS. */
    DEG_TO_HMS,
    DEG_TO_DMS,
    TO_MJD,
    /** An order, a right ascension and a declination. */
    @JsonProperty("HEALPIX_V2")
    HEALPIX,
    /** Gives a wrong base cell where rounding moves a position across RA 360 at the edge of a polar cap. */
    @JsonProperty("HEALPIX")
    HEALPIX_V1,
    /** An order and a nested index. So is HEALPIX_TO_DEC. */
    HEALPIX_TO_RA,
    HEALPIX_TO_DEC,
    GALACTIC_LONGITUDE,
    GALACTIC_LATITUDE,
    GALACTIC_TO_RA,
    GALACTIC_TO_DEC,
    /** A dispersion measure, a frequency and an optional reference frequency, in MHz. The result is seconds. */
    DISPERSION_DELAY,
    /** Two integers, as 64 bits in two's complement. So are BITOR and BITXOR. */
    BITAND,
    BITOR,
    BITXOR,
    /** An integer and a distance from 0 to 63. So is SHIFTRIGHT, which keeps the sign. */
    SHIFTLEFT,
    SHIFTRIGHT,
    /** A TIMESTAMP and a divisor of 12. It rounds down to the start of a month whose zero-based index is a multiple of that. */
    FLOOR_TO_MONTHS,
    /** JSON text and a JSON Pointer. The result is NULL unless that selects a string, a number or a boolean. */
    JSON_VALUE,
    /** The literals of a model's name, its encoded file and the index of an output value, and then the features as DOUBLEs. */
    ML_PREDICT
}
