package org.australis.connectors.input;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.australis.core.AustralisException;
import org.australis.core.value.Values;

/** The fields of a Parquet schema by name. That of a member is its path, such as {@code candidate.ra}, in which an element of a list has its number. */
final class ParquetFields {
    /**
     * Where a field is stored.
     *
     * @param columnPath the names of its groups and its own, as in a column descriptor
     * @param elementIndex its index in the list that encloses it, or 0 if none does
     */
    record Location(List<String> columnPath, Type type, int elementIndex, boolean isInList) {}

    private final SequencedMap<String, Location> locationsByName = new LinkedHashMap<>();
    private final List<String> referencedNames;

    /** Only those elements of a list that {@code referencedNames} has are fields. */
    ParquetFields(MessageType schema, List<String> referencedNames) {
        this.referencedNames =
                referencedNames.stream().map(FieldNames::normalizeName).toList();
        addMembers("", new Location(List.of(), schema, 0, false));
    }

    List<String> listNames() {
        return List.copyOf(locationsByName.keySet());
    }

    /** Throws INVALID unless the field has one value per row. */
    Location getScalar(String name) {
        Location location = Objects.requireNonNull(locationsByName.get(name));
        Type type = location.type();
        if (!type.isPrimitive()
                || type.isRepetition(Type.Repetition.REPEATED)
                || type.getLogicalTypeAnnotation() instanceof LogicalTypeAnnotation.IntervalLogicalTypeAnnotation) {
            throw AustralisException.invalid(
                    "field " + Values.quoteText(name)
                            + " is a list, map, struct or interval; expected a number, Boolean, text or a time. The set option reads struct.field and list[1]");
        }
        return location;
    }

    /** Returns the members of {@code group}, which has {@code path}, that are or contain one of {@code columnPaths}. */
    static List<Type> selectColumns(GroupType group, List<String> path, Set<List<String>> columnPaths) {
        List<Type> selected = new ArrayList<>();
        for (Type type : group.getFields()) {
            List<String> memberPath = appendName(path, type);
            List<Type> members =
                    type.isPrimitive() ? List.of() : selectColumns(type.asGroupType(), memberPath, columnPaths);
            if (!members.isEmpty()) {
                selected.add(type.asGroupType().withNewFields(members));
            } else if (columnPaths.contains(memberPath)) {
                selected.add(type);
            }
        }
        return selected;
    }

    private void addMembers(String prefix, Location struct) {
        for (Type type : struct.type().asGroupType().getFields()) {
            addField(
                    prefix + type.getName(),
                    new Location(
                            appendName(struct.columnPath(), type), type, struct.elementIndex(), struct.isInList()));
        }
    }

    private void addField(String name, Location location) {
        locationsByName.put(name, location);
        Type type = location.type();
        if (type.isPrimitive() || type.isRepetition(Type.Repetition.REPEATED)) {
            return;
        }
        if (type.getLogicalTypeAnnotation() == null) {
            addMembers(name + ".", location);
        } else if (type.getLogicalTypeAnnotation() instanceof LogicalTypeAnnotation.ListLogicalTypeAnnotation
                && !location.isInList()) {
            addElements(name, location);
        }
    }

    /** It reads the standard layout, a repeated group with one member. */
    private void addElements(String name, Location list) {
        Type repeated = list.type().asGroupType().getType(0);
        if (repeated.isPrimitive() || repeated.asGroupType().getFieldCount() != 1) {
            return;
        }
        Type element = repeated.asGroupType().getType(0);
        List<String> columnPath = appendName(appendName(list.columnPath(), repeated), element);
        Pattern subscript =
                Pattern.compile(Pattern.quote(FieldNames.normalizeName(name)) + "\\.([1-9]\\d{0,8})(?:\\..*)?");
        referencedNames.stream()
                .map(subscript::matcher)
                .filter(Matcher::matches)
                .map(match -> Integer.parseInt(match.group(1)))
                .distinct()
                .forEach(number -> addField(name + "." + number, new Location(columnPath, element, number - 1, true)));
    }

    private static List<String> appendName(List<String> path, Type type) {
        return Stream.concat(path.stream(), Stream.of(type.getName())).toList();
    }
}
