package org.australis.core.schema;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A function in SQL, or a model. The two kinds share one namespace.
 *
 * @param outputs for a function, one field with the type of its result
 * @param content the expression of a function, or the encoded file of a model
 */
public record RoutineDefinition(String name, Kind kind, Schema inputs, Schema outputs, String content) {
    private static final String DEPENDENCY_SUFFIX = "()";

    /** The keyword of the statements. */
    public enum Kind {
        FUNCTION,
        MODEL;

        public String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Returns the form in which a routine appears among the names of the tables and views that some SQL depends on. */
    public static String formatDependency(String name) {
        return name + DEPENDENCY_SUFFIX;
    }

    /** Returns the name of the routine that {@code dependency} stands for, or null if it is another object. */
    public static @Nullable String findRoutineName(String dependency) {
        return dependency.endsWith(DEPENDENCY_SUFFIX)
                ? dependency.substring(0, dependency.length() - DEPENDENCY_SUFFIX.length())
                : null;
    }
}
