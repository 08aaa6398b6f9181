package org.australis.protocol.source;

import java.util.List;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/**
 * The term of each entry of a log.
 *
 * @param termStarts the first position of each term, in ascending order
 */
public record LogOutline(List<LogPosition> termStarts, long lastIndex) {
    public static final LogOutline EMPTY = new LogOutline(List.of(), 0);

    public static LogOutline read(WireReader reader) {
        return new LogOutline(reader.readList(LogPosition::read), reader.readVarLong());
    }

    public void write(WireWriter writer) {
        writer.writeList(termStarts, (target, position) -> position.write(target));
        writer.writeVarLong(lastIndex);
    }

    public LogPosition getLastPosition() {
        return getPosition(lastIndex);
    }

    /** Returns the position of the entry at {@code index}. Its term is {@link Term#NONE} if the outline omits it. */
    public LogPosition getPosition(long index) {
        for (LogPosition start : termStarts.reversed()) {
            if (start.index() <= index) {
                return new LogPosition(start.term(), index);
            }
        }
        return new LogPosition(Term.NONE, index);
    }

    public boolean contains(LogPosition position) {
        return position.index() <= lastIndex && getPosition(position.index()).equals(position);
    }

    /** Returns the length of the prefix that this log shares with another. */
    public long findCommonIndex(LogOutline other) {
        for (LogPosition start : termStarts.reversed()) {
            if (other.termStarts.contains(start)) {
                return Math.min(findTermEnd(start), other.findTermEnd(start));
            }
        }
        return 0;
    }

    /** Returns an outline that omits all but the last {@code termCount} terms. */
    public LogOutline retainLastTerms(int termCount) {
        return new LogOutline(
                termStarts.subList(Math.max(0, termStarts.size() - termCount), termStarts.size()), lastIndex);
    }

    private long findTermEnd(LogPosition start) {
        int next = termStarts.indexOf(start) + 1;
        return next < termStarts.size() ? termStarts.get(next).index() - 1 : lastIndex;
    }
}
