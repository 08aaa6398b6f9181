package org.australis.benchmarks.jet;

import com.hazelcast.function.ComparatorEx;
import com.hazelcast.jet.aggregate.AggregateOperation1;
import com.hazelcast.jet.aggregate.AggregateOperations;
import com.hazelcast.jet.core.SlidingWindowPolicy;
import com.hazelcast.jet.core.processor.Processors;
import com.hazelcast.jet.datamodel.Tuple2;
import com.hazelcast.jet.datamodel.Tuple3;
import java.util.Objects;
import java.util.Set;
import org.australis.benchmarks.jet.Event.Detection;
import org.australis.benchmarks.workload.LocalReference;
import org.australis.benchmarks.workload.ResultDigest;
import org.australis.benchmarks.workload.Variant;

/** The queries A to D, with Jet's own aggregate operations. */
final class DetectionQueries {
    private DetectionQueries() {}

    static void addQuery(ProcessorChain chain, Variant variant) {
        long duration = variant.durationMillis();
        double minSnr = variant.minSnr();
        if (minSnr > 0) {
            chain.addProcessor(Processors.<Detection>filterP(row -> row.snr() > minSnr));
        }
        SlidingWindowPolicy tumbling = SlidingWindowPolicy.tumblingWinPolicy(duration);
        AggregateOperation1<Detection, ?, Long> count = AggregateOperations.counting();
        AggregateOperation1<Detection, ?, Double> average = AggregateOperations.averagingDouble(Detection::snr);
        switch (variant.shape()) {
            case A -> {
                AggregateOperation1<Detection, ?, Detection> peak =
                        AggregateOperations.maxBy(ComparatorEx.comparingDouble(Detection::snr));
                chain.addWindow(
                        tumbling,
                        Detection::timeMillis,
                        Detection::cell,
                        AggregateOperations.allOf(count, peak, average));
                chain.<Tuple3<Long, Detection, Double>>addWindowSink((output, result) -> {
                    output.addLong(Objects.requireNonNull(result.f0()));
                    output.addDouble(Objects.requireNonNull(result.f1()).snr());
                    output.addDouble(Objects.requireNonNull(result.f2()));
                });
            }
            case B -> {
                chain.addWindow(
                        SlidingWindowPolicy.slidingWinPolicy(duration, Variant.SLIDE_MILLIS),
                        Detection::timeMillis,
                        Detection::stream,
                        AggregateOperations.allOf(count, average));
                chain.<Tuple2<Long, Double>>addWindowSink((output, result) -> {
                    output.addLong(Objects.requireNonNull(result.f0()));
                    output.addDouble(Objects.requireNonNull(result.f1()));
                });
            }
            case C -> {
                LocalReference<ResultDigest> digest = chain.digest;
                chain.addProcessor(() -> new SelfJoinProcessor(duration, digest.getTarget()));
            }
            case D -> {
                AggregateOperation1<Detection, ?, Set<Integer>> sites =
                        AggregateOperations.mapping(Detection::site, AggregateOperations.<Integer>toSet());
                chain.addWindow(tumbling, Detection::timeMillis, Detection::cell, sites);
                chain.<Set<Integer>>addWindowSink((output, result) -> output.addLong(result.size()));
            }
        }
    }
}
