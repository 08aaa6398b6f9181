package org.australis.benchmarks.jet;

import com.hazelcast.function.ComparatorEx;
import com.hazelcast.function.FunctionEx;
import com.hazelcast.function.ToLongFunctionEx;
import com.hazelcast.jet.aggregate.AggregateOperation;
import com.hazelcast.jet.aggregate.AggregateOperations;
import com.hazelcast.jet.core.SlidingWindowPolicy;
import com.hazelcast.jet.core.processor.Processors;
import com.hazelcast.jet.datamodel.KeyedWindowResult;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.australis.benchmarks.jet.Event.Bid;
import org.australis.benchmarks.workload.ResultDigest;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** The queries of nexmark.sql. */
final class NexmarkQueries {
    private static final long WINDOW_MILLIS = 10_000;
    private static final long SLIDE_MILLIS = 2000;
    private static final BigDecimal EXCHANGE_RATE = new BigDecimal("0.908");

    private NexmarkQueries() {}

    /** The name of a person who joined in a window, and whether that person opened an auction in it. */
    private static final class Seller {
        private @Nullable String name;
        private boolean hasAuction;
    }

    /** Projections and filters are fused into the sink, which saves a queue. */
    static void addQuery(ProcessorChain chain, String name) {
        switch (name) {
            case "q0" -> chain.<Bid>addSink((output, bid) -> writeBid(output, bid, bid.priceCents(), bid.timeMillis()));
            case "q1" ->
                chain.<Bid>addSink((output, bid) -> {
                    BigDecimal price = BigDecimal.valueOf(bid.priceCents(), 2).multiply(EXCHANGE_RATE);
                    writeBid(output, bid, price.scaleByPowerOfTen(price.scale()).longValue(), bid.timeMillis());
                });
            case "q2" ->
                chain.<Bid>addSink((output, bid) -> {
                    if (bid.auction() % 123 == 0) {
                        output.addLong(bid.auction());
                        output.addLong(bid.priceCents());
                        output.endRow(bid.timeMillis() * Timestamps.MILLISECOND);
                    }
                });
            case "q5" -> addHotItems(chain);
            case "q7" -> addHighestBid(chain);
            case "q8" -> addNewUsers(chain);
            case "q11" -> addSessions(chain);
            default -> throw new IllegalArgumentException("workload " + name + " has no Jet implementation");
        }
    }

    private static void addHotItems(ProcessorChain chain) {
        chain.addWindow(
                SlidingWindowPolicy.slidingWinPolicy(WINDOW_MILLIS, SLIDE_MILLIS),
                Bid::timeMillis,
                Bid::auction,
                AggregateOperations.<Bid>counting());
        chain.<KeyedWindowResult<Long, Long>>addWindow(
                SlidingWindowPolicy.tumblingWinPolicy(SLIDE_MILLIS),
                count -> count.end() - 1,
                _ -> 0,
                AggregateOperation.withCreate(() -> new ArrayList<KeyedWindowResult<Long, Long>>())
                        .<KeyedWindowResult<Long, Long>>andAccumulate(NexmarkQueries::retainLargestCounts)
                        .andExportFinish(List::copyOf));
        chain.<KeyedWindowResult<Integer, List<KeyedWindowResult<Long, Long>>>>addSink((output, window) -> {
            for (KeyedWindowResult<Long, Long> count : window.result()) {
                output.addLong(count.key());
                output.addLong(count.result());
                output.endRow(count.end() * Timestamps.MILLISECOND);
            }
        });
    }

    private static void retainLargestCounts(
            List<KeyedWindowResult<Long, Long>> largest, KeyedWindowResult<Long, Long> count) {
        int order = largest.isEmpty()
                ? 0
                : count.result().compareTo(largest.getFirst().result());
        if (order > 0) {
            largest.clear();
        }
        if (order >= 0) {
            largest.add(count);
        }
    }

    private static void addHighestBid(ProcessorChain chain) {
        ComparatorEx<Bid> tieOrder = ComparatorEx.comparingLong(Bid::timeMillis)
                .thenComparingLong(Bid::auction)
                .thenComparingLong(Bid::bidder);
        ComparatorEx<Bid> order = (left, right) -> left.priceCents() == right.priceCents()
                ? tieOrder.compare(right, left)
                : Long.compare(left.priceCents(), right.priceCents());
        chain.addWindow(
                SlidingWindowPolicy.tumblingWinPolicy(WINDOW_MILLIS),
                Bid::timeMillis,
                _ -> 0,
                AggregateOperations.<Bid>maxBy(order));
        chain.<KeyedWindowResult<Integer, Bid>>addSink((output, window) ->
                writeBid(output, window.result(), window.result().priceCents(), window.end()));
    }

    private static void addNewUsers(ProcessorChain chain) {
        chain.addWindow(
                SlidingWindowPolicy.tumblingWinPolicy(WINDOW_MILLIS),
                Event::timeMillis,
                event -> event instanceof Event.Person person ? person.id() : ((Event.Auction) event).seller(),
                AggregateOperation.withCreate(Seller::new)
                        .<Event>andAccumulate((seller, event) -> {
                            if (event instanceof Event.Person person) {
                                seller.name = person.name();
                            } else {
                                seller.hasAuction = true;
                            }
                        })
                        .andExportFinish(seller -> seller));
        chain.<KeyedWindowResult<Long, Seller>>addSink((output, window) -> {
            String name = window.result().name;
            if (name != null && window.result().hasAuction) {
                output.addLong(window.key());
                writeText(output, name);
                output.endRow(window.end() * Timestamps.MILLISECOND);
            }
        });
    }

    private static void addSessions(ProcessorChain chain) {
        ToLongFunctionEx<Bid> time = Bid::timeMillis;
        FunctionEx<Bid, Long> key = Bid::bidder;
        chain.addProcessor(Processors.aggregateToSessionWindowP(
                WINDOW_MILLIS, 0, List.of(time), List.of(key), AggregateOperations.counting(), KeyedWindowResult::new));
        chain.<KeyedWindowResult<Long, Long>>addSink((output, session) -> {
            output.addLong(session.key());
            output.addLong(session.result());
            output.addLong(session.start() * Timestamps.MILLISECOND);
            output.endRow(session.end() * Timestamps.MILLISECOND);
        });
    }

    private static void writeBid(ResultDigest output, Bid bid, long unscaledPrice, long dueMillis) {
        output.addLong(bid.auction());
        output.addLong(bid.bidder());
        output.addLong(unscaledPrice);
        writeText(output, bid.extra());
        output.endRow(dueMillis * Timestamps.MILLISECOND);
    }

    private static void writeText(ResultDigest output, String text) {
        output.addText(text.length(), text.charAt(0), text.charAt(text.length() - 1));
    }
}
