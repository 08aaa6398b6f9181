package org.australis.connectors.input;

/** Scans delimited lines whose fields are unquoted or have one enclosing pair of quotes. */
final class DelimitedScanner implements BlockScanner {
    private final DelimitedFormat format;
    private final int fieldCount;
    private final NullMarker nullMarker;
    private final int firstCommentCharacter;

    DelimitedScanner(DelimitedFormat format, InputLayout layout) {
        this.format = format;
        fieldCount = format.getFieldNames().size();
        nullMarker = layout.nullMarker();
        firstCommentCharacter =
                layout.commentPrefix() == null ? 0 : layout.commentPrefix().charAt(0);
    }

    @Override
    public boolean scanLines(LineBlock lines, RowAssembler assembler) {
        if (!lines.isValidText()) {
            return false;
        }
        FieldCursor field = new FieldCursor(lines.bytes, format.getDelimiter().toAsciiByte());
        for (int line = 0; line < lines.size(); line++) {
            field.startLine(lines.getStart(line), lines.getEnd(line));
            // Other whitespace or a byte order mark may precede a comment.
            byte first = field.findFirstVisibleByte();
            if (first <= ' ' || first == firstCommentCharacter || !scanFields(field, assembler)) {
                return false;
            }
        }
        return true;
    }

    private boolean scanFields(FieldCursor field, RowAssembler assembler) {
        boolean hasValue = false;
        for (int index = 0; index < fieldCount; index++) {
            if (!field.advanceField()
                    || format.mayBeHeader(index, field)
                    || (field.isQuotedAndEmpty() && format.hasEmptyStrings())) {
                return false;
            }
            hasValue |= !field.isEmpty();
            boolean isNull = field.isEmpty() || nullMarker.matchesField(field);
            assembler.appendText(index, isNull ? null : field);
        }
        return hasValue && !field.hasNextField();
    }
}
