package org.australis.engine.expression.function;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import java.util.Objects;
import org.australis.core.value.Values;

/**
 * The replacement of REGEXP_REPLACE. {@code $1} and {@code ${name}} are groups of {@code pattern}, and a backslash escapes the
 * next character. A group that is not part of the match is empty.
 */
record ReplacementTemplate(String template, Pattern pattern) {
    void appendReplacement(StringBuilder result, Matcher match) throws EvaluationException {
        int index = 0;
        while (index < template.length()) {
            char character = template.charAt(index++);
            if (character == '\\' && index < template.length()) {
                result.append(template.charAt(index++));
            } else if (character == '$' && isDigitAt(index)) {
                int group = template.charAt(index++) - '0';
                while (isDigitAt(index) && group * 10 + template.charAt(index) - '0' <= pattern.groupCount()) {
                    group = group * 10 + template.charAt(index++) - '0';
                }
                result.append(readGroup(match, group));
            } else if (character == '$' && template.startsWith("{", index)) {
                int end = template.indexOf('}', index);
                String name = end < 0 ? "" : template.substring(index + 1, end);
                result.append(readGroup(match, pattern.namedGroups().getOrDefault(name, -1)));
                index = end + 1;
            } else {
                result.append(character);
            }
            TextFunctions.checkLength(result.length());
        }
    }

    private boolean isDigitAt(int index) {
        return index < template.length() && template.charAt(index) >= '0' && template.charAt(index) <= '9';
    }

    private String readGroup(Matcher match, int group) throws EvaluationException {
        if (group < 0 || group > pattern.groupCount()) {
            throw new EvaluationException("replacement " + Values.quoteText(template) + " names no group of "
                    + Values.quoteText(pattern.pattern()));
        }
        return Objects.requireNonNullElse(match.group(group), "");
    }
}
