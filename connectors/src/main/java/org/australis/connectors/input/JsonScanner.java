package org.australis.connectors.input;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Scans one JSON object per line. It gives up on an array or object in a field that is read. */
final class JsonScanner implements BlockScanner {
    private final JsonLinesFormat format;
    private final NullMarker nullMarker;

    /** What the format says about one path, cached for a block. Keys usually come in the order of the previous line. */
    private final class Member {
        final int field;
        final boolean isParent;
        final String childPrefix;

        /** The key as it was first spelled, with its quotes. */
        final byte[] quotedKey;

        final Map<String, Member> childrenByKey = new HashMap<>();

        @Nullable
        Member firstChild;

        @Nullable
        Member nextSibling;

        Member(@Nullable String path, byte[] quotedKey) {
            field = path == null ? -1 : format.findField(path);
            isParent = path == null || format.isParent(path);
            childPrefix = path == null ? "" : path + ".";
            this.quotedKey = quotedKey;
        }
    }

    JsonScanner(JsonLinesFormat format, InputLayout layout) {
        this.format = format;
        nullMarker = layout.nullMarker();
    }

    @Override
    public boolean scanLines(LineBlock lines, RowAssembler assembler) {
        if (!lines.isValidText()) {
            return false;
        }
        BlockScan scan = new BlockScan(new JsonCursor(lines.bytes), assembler);
        for (int line = 0; line < lines.size(); line++) {
            if (!scan.scanLine(lines.getStart(line), lines.getEnd(line))) {
                return false;
            }
        }
        return true;
    }

    private final class BlockScan {
        private final JsonCursor cursor;
        private final RowAssembler assembler;
        private final Member root = new Member(null, new byte[0]);
        private final boolean[] present = new boolean[format.getFieldNames().size()];
        private boolean hasUnknownKey;

        BlockScan(JsonCursor cursor, RowAssembler assembler) {
            this.cursor = cursor;
            this.assembler = assembler;
        }

        boolean scanLine(int start, int end) {
            cursor.startLine(start, end);
            Arrays.fill(present, false);
            hasUnknownKey = false;
            if (!cursor.acceptToken('{') || !scanMembers(root) || !cursor.isAtLineEnd()) {
                return false;
            }
            for (int field = 0; field < present.length; field++) {
                if (!present[field]) {
                    assembler.appendText(field, null);
                }
            }
            return !hasUnknownKey || format.findAbsentField(present) < 0;
        }

        /** Scans an object after its opening brace. */
        private boolean scanMembers(Member object) {
            if (cursor.acceptToken('}')) {
                return true;
            }
            Member member = null;
            do {
                member = scanKey(object, member);
                if (member == null || !cursor.acceptToken(':') || !scanValue(member)) {
                    return false;
                }
            } while (cursor.acceptToken(','));
            return cursor.acceptToken('}');
        }

        private @Nullable Member scanKey(Member object, @Nullable Member previous) {
            Member predicted = previous == null ? object.firstChild : previous.nextSibling;
            if (predicted != null && cursor.acceptToken(predicted.quotedKey)) {
                return predicted;
            }
            if (!cursor.advanceKey()) {
                return null;
            }
            Member member = object.childrenByKey.computeIfAbsent(
                    cursor.getText().toString(), key -> new Member(object.childPrefix + key, cursor.copyToken()));
            if (previous == null) {
                object.firstChild = member;
            } else {
                previous.nextSibling = member;
            }
            return member;
        }

        private boolean scanValue(Member member) {
            int field = member.field;
            if (field < 0) {
                if (member.isParent && cursor.acceptToken('{')) {
                    return scanMembers(member);
                }
                hasUnknownKey = true;
                return !(member.isParent && cursor.acceptToken('[')) && cursor.skipValue(0);
            }
            if (present[field] || !cursor.advanceScalar()) {
                return false;
            }
            present[field] = true;
            CharSequence text = cursor.getText();
            assembler.appendText(field, cursor.isNull() || nullMarker.matchesField(text) ? null : text);
            return true;
        }
    }
}
