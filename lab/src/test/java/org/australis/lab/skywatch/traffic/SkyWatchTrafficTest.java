package org.australis.lab.skywatch.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.DoublePredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.core.batch.RowOrder;
import org.australis.core.time.Timestamps;
import org.junit.jupiter.api.Test;

class SkyWatchTrafficTest {
    private static final long START = SkyWatchTraffic.DEFAULT_START_TIME;
    private static final SkyWatchTraffic TRAFFIC = new SkyWatchTraffic(1, 400_000, 60, START);
    private static final Batch FIRST_SECOND = TRAFFIC.generateAllDetections(0, 20);

    @Test
    void ticksDependOnlyOnTheArguments() {
        long digest = RowHash.computeDigest(TRAFFIC.generateDetections(7, 205));
        assertThat(RowHash.computeDigest(new SkyWatchTraffic(1, 400_000, 60, START).generateDetections(7, 205)))
                .isEqualTo(digest);
        assertThat(RowHash.computeDigest(new SkyWatchTraffic(2, 400_000, 60, START).generateDetections(7, 205)))
                .isNotEqualTo(digest);
        assertThat(new SkyWatchTraffic(1, 400_000, 60, 0)
                        .generateDetections(7, 205)
                        .getDoubles(7))
                .isEqualTo(TRAFFIC.generateDetections(7, 205).getDoubles(7));
    }

    @Test
    void rowsBelongToTheirSiteTickAndCell() {
        Batch batch = TRAFFIC.generateDetections(13, 5);
        assertThat(batch.rowCount()).isGreaterThan(100);
        assertThat(batch.findTimeColumn()).isZero();
        for (int row = 0; row < batch.rowCount(); row++) {
            assertThat(batch.times()[row]).isBetween(TRAFFIC.getTickStart(5), TRAFFIC.getTickStart(6) - 1);
            assertThat(batch.times()[row] % Timestamps.MICROSECOND).isZero();
            assertThat(batch.getInts(1)[row]).isBetween(650, 699);
            assertThat(batch.getInts(2)[row]).isEqualTo(13);
            int raBin = (int) (batch.getDoubles(4)[row] / 360 * 256);
            int declinationBin = (int) ((Math.sin(Math.toRadians(batch.getDoubles(5)[row])) + 1) * 96);
            assertThat(batch.getInts(3)[row]).isEqualTo(declinationBin * 256 + raBin);
        }
    }

    @Test
    void burstRaisesTheRateInItsTicksOnly() {
        SkyWatchTraffic.Schedule schedule = new SkyWatchTraffic.Schedule(
                0, SkyWatchTraffic.TickRange.EMPTY, new SkyWatchTraffic.TickRange(5, 10), 120_000);
        SkyWatchTraffic traffic = new SkyWatchTraffic(1, 40_000, 60, START, schedule);
        int normalRowCount = traffic.generateAllDetections(0, 5).rowCount();

        assertThat(traffic.generateAllDetections(5, 10).rowCount()).isCloseTo(3 * normalRowCount, withinPercentage(5));
        assertThat(traffic.generateAllDetections(10, 15).rowCount()).isCloseTo(normalRowCount, withinPercentage(5));
    }

    @Test
    void siteUsesAllOfItsStreams() {
        Batch rows = new SkyWatchTraffic(1, 4_000_000, 2, 500, START, new SkyWatchTraffic.Schedule(0, 0, 0))
                .generateDetections(1, 0);

        assertThat(IntStream.of(rows.getInts(1))
                        .limit(rows.rowCount())
                        .distinct()
                        .sorted()
                        .toArray())
                .isEqualTo(IntStream.range(500, 1000).toArray());
    }

    @Test
    void hotKeyAddsBrightRowsOfOneSiteAndCellInItsTicksOnly() {
        SkyWatchTraffic traffic = new SkyWatchTraffic(1, 400_000, 60, START, new SkyWatchTraffic.Schedule(0, 5, 15));
        Set<Long> otherTimesAndDms = IntStream.range(0, FIRST_SECOND.rowCount())
                .mapToObj(row -> hashTimeAndDm(FIRST_SECOND, row))
                .collect(Collectors.toSet());
        Batch all = traffic.generateAllDetections(0, 20);
        int[] addedRows = IntStream.range(0, all.rowCount())
                .filter(row -> !otherTimesAndDms.contains(hashTimeAndDm(all, row)))
                .toArray();
        Batch added = all.gather(addedRows, addedRows.length);

        assertThat(added.rowCount())
                .isEqualTo(all.rowCount() - FIRST_SECOND.rowCount())
                .isCloseTo(30_000, withinPercentage(3));
        assertThat(added.slice(traffic.getTickStart(5), traffic.getTickStart(15))
                        .rowCount())
                .isEqualTo(added.rowCount());
        assertThat(streamInts(added, 2).distinct()).hasSize(1);
        assertThat(streamInts(added, 3).distinct()).hasSize(1);
        assertThat(Arrays.stream(added.getDoubles(6)).average().orElseThrow()).isCloseTo(500.5, withinPercentage(2));
        assertThat(Arrays.stream(added.getDoubles(7)).average().orElseThrow()).isCloseTo(8, withinPercentage(1));
    }

    private static long hashTimeAndDm(Batch batch, int row) {
        return RowHash.mix(batch.times()[row]) ^ Double.doubleToLongBits(batch.getDoubles(6)[row]);
    }

    @Test
    void noiseKeysFollowZipfDistributions() {
        assertThat(FIRST_SECOND.rowCount()).isCloseTo(390_000, withinPercentage(1));
        assertZipf(streamInts(FIRST_SECOND, 2), 60, 0.5);
        assertZipf(streamInts(FIRST_SECOND, 1).map(stream -> stream % 50), 50, 0.7);
        assertZipf(streamInts(FIRST_SECOND, 3), 49_152, 1.0);
    }

    @Test
    void noiseValuesFollowTheirDistributions() {
        assertShare(FIRST_SECOND, 6, dm -> dm < 3, 0.2 * (1 - Math.exp(-1)));
        assertShare(FIRST_SECOND, 6, dm -> dm > 100, 0.8 * Math.log(30) / Math.log(300));
        assertShare(FIRST_SECOND, 7, snr -> snr >= 6, 1);
        assertShare(FIRST_SECOND, 7, snr -> snr > 7, Math.exp(-2));
        assertShare(FIRST_SECOND, 8, width -> width < 2, 3.0 / 7);
    }

    @Test
    void stormAddsBrightRowsAtOneSiteForFiveOfThirtySeconds() {
        SkyWatchTraffic traffic = new SkyWatchTraffic(3, 40_000, 10, START);
        assertThat(traffic.generateAllDetections(0, 600).rowCount()).isCloseTo(1_200_000, withinPercentage(0.5));
        assertThat(traffic.generateAllDetections(800, 900).rowCount()).isCloseTo(225_000, withinPercentage(1));
        Batch storm = traffic.generateAllDetections(200, 300);
        assertThat(storm.rowCount()).isCloseTo(225_000, withinPercentage(1));
        int[] brightRows = IntStream.range(0, storm.rowCount())
                .filter(row -> storm.getDoubles(7)[row] > 14 && storm.getDoubles(6)[row] < 9)
                .toArray();
        assertThat(brightRows.length)
                .isCloseTo((int) (30_000 * Math.exp(-4) * (1 - Math.exp(-3))), withinPercentage(15));
        Batch bright = storm.gather(brightRows, brightRows.length);
        assertThat(streamInts(bright, 2).distinct()).hasSize(1);
        assertThat(streamInts(bright, 3).distinct()).hasSize(3);
    }

    @Test
    void transientsAreSeenBySeveralSitesAndFollowNotices() {
        // With a rate of 0 there are only transients, and each has its own right ascension.
        SkyWatchTraffic traffic = new SkyWatchTraffic(4, 0, 60, START);
        Batch rows = traffic.generateAllDetections(0, 6010);
        List<Batch> bursts = IntStream.range(0, rows.rowCount())
                .boxed()
                .collect(Collectors.groupingBy(row -> rows.getDoubles(4)[row]))
                .values()
                .stream()
                .map(indexes ->
                        rows.gather(indexes.stream().mapToInt(row -> row).toArray(), indexes.size()))
                .map(RowOrder::sort)
                .filter(burst -> burst.times()[0] < traffic.getTickStart(6002))
                .toList();
        assertThat(bursts.size()).isCloseTo(660, within(80));
        assertThat(bursts.stream().mapToInt(Batch::rowCount).average().orElseThrow())
                .isCloseTo(7.5, within(0.4));
        for (Batch burst : bursts) {
            assertThat(streamInts(burst, 2)).doesNotHaveDuplicates().hasSizeBetween(3, 12);
            assertThat(burst.times()[burst.rowCount() - 1] - burst.times()[0]).isLessThan(42_500_000);
        }
        Batch known = traffic.getKnownSources();
        assertThat(known.rowCount()).isEqualTo(3000);
        assertThat(bursts.stream()
                        .filter(burst -> IntStream.range(0, known.rowCount())
                                .anyMatch(row -> known.getInts(0)[row] == burst.getInts(3)[0]
                                        && Math.abs(known.getDoubles(1)[row] - burst.getDoubles(6)[0]) <= 0.4)))
                .hasSizeBetween(85, 155);
        for (int tick = 0; tick < 6000; tick++) {
            Batch notice = traffic.generateNotices(tick);
            assertThat(notice.rowCount()).isEqualTo(tick % 100 == 20 ? 1 : 0);
            if (!notice.isEmpty()) {
                assertThat(notice.getDoubles(6)[0]).isBetween(2.0, 6.0);
                assertThat(bursts)
                        .anyMatch(burst -> burst.getInts(3)[0] == notice.getInts(3)[0]
                                && burst.times()[0] >= notice.times()[0]
                                && burst.times()[0] < notice.times()[0] + 4_042_500_000L);
            }
        }
    }

    @Test
    void startTimeMustHaveMicrosecondPrecision() {
        assertThatThrownBy(() -> new SkyWatchTraffic(1, 1000, 5, 1)).hasMessageContaining("startTime 1");
    }

    private static IntStream streamInts(Batch batch, int column) {
        return Arrays.stream(batch.getInts(column), 0, batch.rowCount());
    }

    private static void assertShare(Batch batch, int column, DoublePredicate predicate, double expectedShare) {
        long count = Arrays.stream(batch.getDoubles(column), 0, batch.rowCount())
                .filter(predicate)
                .count();
        assertThat((double) count / batch.rowCount()).isCloseTo(expectedShare, within(0.003));
    }

    private static void assertZipf(IntStream values, int valueCount, double exponent) {
        int[] counts = new int[valueCount];
        values.forEach(value -> counts[value]++);
        Arrays.sort(counts);
        double totalWeight = IntStream.rangeClosed(1, valueCount)
                .mapToDouble(rank -> Math.pow(rank, -exponent))
                .sum();
        for (int rank : new int[] {1, 2, 5, 20}) {
            assertThat((double) counts[valueCount - rank]
                            / Arrays.stream(counts).sum())
                    .isCloseTo(Math.pow(rank, -exponent) / totalWeight, withinPercentage(6));
        }
    }
}
