package org.australis.sql.function;

/** Replacements for the functions of other dialects. */
final class FunctionRewrites {
    private FunctionRewrites() {}

    /** Returns advice for an upper-case name that is not a function. */
    static String suggestRewrite(String name) {
        return switch (name) {
            case "TUMBLE", "HOP", "SESSION", "CUMULATE" -> "use FROM TABLE(" + name + "(TABLE t, DESCRIPTOR(ts), ...))";
            case "TUMBLE_START", "TUMBLE_END", "HOP_START", "HOP_END", "SESSION_START", "SESSION_END" ->
                "use window_start and window_end of a window table function";
            case "LISTAGG", "STRING_AGG", "GROUP_CONCAT", "COLLECT" -> "use ARRAY_AGG";
            case "APPROX_COUNT_DISTINCT" -> "use COUNT(DISTINCT x)";
            case "COUNT_IF", "BOOL_AND", "BOOL_OR", "EVERY" -> "use COUNT(*) FILTER (WHERE ...)";
            case "ANY_VALUE" -> "use MIN";
            case "BIT_AND", "BIT_OR", "BIT_XOR" -> "use BITAND, BITOR or BITXOR for two values";
            case "DATEDIFF", "DATE_DIFF" -> "use TIMESTAMPDIFF";
            case "SIMILAR TO", "NOT SIMILAR TO", "RLIKE", "NOT RLIKE" -> "use REGEXP_LIKE";
            case "ILIKE", "NOT ILIKE" -> "use LOWER(x) LIKE";
            case "ROW", "ARRAY", "MAP", "ITEM" -> "use one column for each value";
            default -> "use a function that docs/sql.md lists";
        };
    }
}
