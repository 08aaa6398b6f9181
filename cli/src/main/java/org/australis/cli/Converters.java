package org.australis.cli;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Collections;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.australis.core.AustralisException;
import org.australis.core.value.Durations;
import org.australis.lab.skywatch.deployed.FaultTimes;
import org.australis.lab.skywatch.run.QueryPart;
import org.australis.lab.wan.LinkConditions;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses the quantities of the {@code cluster} and {@code bench} options. */
final class Converters {
    private static final String NUMBER = "([0-9]{1,15}(?:\\.[0-9]*)?|\\.[0-9]+) *";

    private Converters() {}

    /** A duration such as {@code 250ms} or {@code 10m}. A number without a unit is refused. */
    static final class DurationConverter implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            try {
                return Duration.ofNanos(Durations.parseDuration(text));
            } catch (AustralisException exception) {
                throw new TypeConversionException(exception.getMessage());
            }
        }
    }

    /** A duration such as {@code 10m}, or a number of seconds. */
    static final class SecondsConverter implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            return new DurationConverter().convert(text.matches(NUMBER) ? text + "s" : text);
        }
    }

    /** A probability, as {@code 1%} or {@code 0.01}. */
    static final class ProbabilityConverter implements ITypeConverter<Double> {
        private static final Pattern FORMAT = Pattern.compile(NUMBER + "(%?)");

        @Override
        public Double convert(String text) {
            Matcher matcher = matchText(FORMAT, text, "a probability such as 1% or 0.01");
            return Double.parseDouble(matcher.group(1)) / (matcher.group(2).isEmpty() ? 1 : 100);
        }
    }

    /** Bits per second, as {@code 100Mbit}, {@code 1Gbit/s}, {@code 10gbps} or {@code unlimited}. */
    static final class BandwidthConverter implements ITypeConverter<Long> {
        private static final Pattern FORMAT =
                Pattern.compile(NUMBER + "(?:([kmg])|([kmg]?)(?:bit(?:/s)?|bps))", Pattern.CASE_INSENSITIVE);

        @Override
        public Long convert(String text) {
            if (text.equalsIgnoreCase("unlimited")) {
                return LinkConditions.UNLIMITED;
            }
            Matcher matcher = matchText(FORMAT, text, "a bandwidth such as 100Mbit, 1Gbit/s or unlimited");
            String prefix = Objects.requireNonNullElse(matcher.group(2), matcher.group(3));
            int exponent = prefix.isEmpty() ? 0 : 1 + "kmg".indexOf(prefix.toLowerCase(Locale.ROOT));
            return Math.round(Double.parseDouble(matcher.group(1)) * Math.pow(1000, exponent));
        }
    }

    /** Mebibytes, as {@code 256m}, {@code 256MiB} or {@code 1g}. */
    static final class MebibytesConverter implements ITypeConverter<Integer> {
        private static final Pattern FORMAT = Pattern.compile(NUMBER + "([mg])(?:i?b)?", Pattern.CASE_INSENSITIVE);

        @Override
        public Integer convert(String text) {
            Matcher matcher = matchText(FORMAT, text, "a size such as 256m or 1g");
            return (int)
                    (Double.parseDouble(matcher.group(1)) * (matcher.group(2).equalsIgnoreCase("g") ? 1024 : 1));
        }
    }

    /** A part of the queries, as {@code 3/48}. */
    static final class QueryPartConverter implements ITypeConverter<QueryPart> {
        private static final Pattern FORMAT = Pattern.compile("([0-9]{1,6})/([0-9]{1,6})");

        @Override
        public QueryPart convert(String text) {
            Matcher matcher = matchText(FORMAT, text, "a part such as 3/48");
            try {
                return new QueryPart(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)));
            } catch (AustralisException exception) {
                throw new TypeConversionException(exception.getMessage());
            }
        }
    }

    /** Four times in seconds since the epoch, separated by commas. */
    static final class FaultTimesConverter implements ITypeConverter<FaultTimes> {
        private static final Pattern FORMAT =
                Pattern.compile(String.join(", *", Collections.nCopies(4, "([0-9]{1,10}(?:\\.[0-9]+)?)")));

        @Override
        public FaultTimes convert(String text) {
            Matcher matcher = matchText(FORMAT, text, "four times in seconds since 1970, separated by commas");
            long[] times = IntStream.rangeClosed(1, 4)
                    .mapToLong(group -> new BigDecimal(matcher.group(group))
                            .movePointRight(9)
                            .longValue())
                    .toArray();
            try {
                return new FaultTimes(times[0], times[1], times[2], times[3]);
            } catch (AustralisException exception) {
                throw new TypeConversionException(exception.getMessage());
            }
        }
    }

    private static Matcher matchText(Pattern format, String text, String expectation) {
        Matcher matcher = format.matcher(text.strip());
        if (!matcher.matches()) {
            throw new TypeConversionException("'" + text + "' is not " + expectation);
        }
        return matcher;
    }
}
