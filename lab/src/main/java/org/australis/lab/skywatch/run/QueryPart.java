package org.australis.lab.skywatch.run;

import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.AustralisException;
import org.australis.lab.skywatch.workload.SkyWatchQuery;

/** Every {@code count}-th query of a list. {@code number} is from 1 to {@code count}. */
public record QueryPart(int number, int count) {
    public static final QueryPart ALL = new QueryPart(1, 1);

    public QueryPart {
        if (number < 1 || number > count) {
            throw AustralisException.invalid(
                    "the part number " + number + " is not between 1 and the part count " + count);
        }
    }

    public boolean isFirst() {
        return number == 1;
    }

    public List<SkyWatchQuery> selectQueries(List<SkyWatchQuery> queries) {
        return IntStream.range(0, queries.size())
                .filter(index -> index % count == number - 1)
                .mapToObj(queries::get)
                .toList();
    }
}
