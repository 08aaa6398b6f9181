package org.australis.benchmarks.throughput;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.australis.benchmarks.workload.ResultDigest;

/** The comparison of two trials' results over the seconds of event time that both completed. */
record Agreement(long comparedRowCount, List<String> differences) {
    static Agreement compareResults(Trial.Result expected, Trial.Result actual) {
        long rowCount = 0;
        List<String> differences = new ArrayList<>();
        for (Map.Entry<String, List<ResultDigest.Second>> query :
                expected.digests().entrySet()) {
            List<ResultDigest.Second> actualSeconds =
                    Objects.requireNonNull(actual.digests().get(query.getKey()));
            for (int second = 0; second < Math.min(query.getValue().size(), actualSeconds.size()); second++) {
                ResultDigest.Second digest = query.getValue().get(second);
                if (!digest.agreesWith(actualSeconds.get(second))) {
                    differences.add("second " + second + " of " + query.getKey() + " is " + actualSeconds.get(second)
                            + "; expected " + digest);
                    break;
                }
                rowCount += digest.rowCount();
            }
        }
        return new Agreement(rowCount, differences);
    }
}
