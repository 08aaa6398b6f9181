package org.australis.core.schema;

import java.util.List;
import java.util.stream.Stream;

/** The columns of a table or of an operator's output. */
public record Schema(List<Field> fields) {
    public Schema {
        fields = List.copyOf(fields);
    }

    public static Schema of(Field... fields) {
        return new Schema(List.of(fields));
    }

    public int size() {
        return fields.size();
    }

    public Field getField(int index) {
        return fields.get(index);
    }

    public DataType getType(int index) {
        return fields.get(index).type();
    }

    /** Returns the index of the column with this name, ignoring case, or -1. */
    public int indexOf(String name) {
        for (int index = 0; index < fields.size(); index++) {
            if (fields.get(index).name().equalsIgnoreCase(name)) {
                return index;
            }
        }
        return -1;
    }

    public Schema append(List<Field> moreFields) {
        return new Schema(Stream.concat(fields.stream(), moreFields.stream()).toList());
    }

    public Schema select(List<Integer> indexes) {
        return new Schema(indexes.stream().map(fields::get).toList());
    }

    public boolean startsWith(Schema prefix) {
        return prefix.size() <= size() && fields.subList(0, prefix.size()).equals(prefix.fields);
    }

    public Schema selectPrefix(int columnCount) {
        return new Schema(fields.subList(0, columnCount));
    }
}
