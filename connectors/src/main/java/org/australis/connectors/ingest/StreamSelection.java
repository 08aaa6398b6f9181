package org.australis.connectors.ingest;

import java.util.List;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.value.Values;
import org.australis.protocol.admin.AdminMethods.StreamDescription;

/** The streams that an input covers. If it selects none, they are those that its rows name. */
public record StreamSelection(List<String> names, List<String> sites, boolean includesAll) {
    public boolean isEmpty() {
        return names.isEmpty() && sites.isEmpty() && !includesAll;
    }

    /** Returns whether the input may have rows of {@code stream}, apart from the streams that are listed by name. */
    boolean matchesStream(StreamDescription stream) {
        return isEmpty() || includesAll || sites.contains(stream.site());
    }

    boolean selectsStream(StreamDescription stream) {
        return names.contains(stream.name()) || includesAll || sites.contains(stream.site());
    }

    List<String> listNames(List<StreamDescription> tableStreams) {
        for (String site : sites) {
            if (tableStreams.stream().noneMatch(stream -> stream.site().equals(site))) {
                throw AustralisException.invalid("no stream of the table has site " + Values.quoteText(site));
            }
        }
        return Stream.concat(
                        names.stream(),
                        tableStreams.stream()
                                .filter(stream -> includesAll || sites.contains(stream.site()))
                                .map(StreamDescription::name))
                .toList();
    }
}
