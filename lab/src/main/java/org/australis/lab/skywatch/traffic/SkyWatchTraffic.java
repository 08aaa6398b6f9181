package org.australis.lab.skywatch.traffic;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.batch.RowHash;
import org.australis.core.time.Timestamps;

/**
 * Generates Sky Watch traffic. Every batch is a pure function of the constructor's and the method's arguments, and the
 * start time only shifts the timestamps. An instance is immutable and thread-safe, and takes about 1 MiB.
 *
 * <p>Time is divided into ticks of 50 ms, numbered from 0. The rows of a batch are not sorted.
 */
public final class SkyWatchTraffic {
    public static final long TICK_DURATION = 50 * Timestamps.MILLISECOND;
    public static final int TICKS_PER_SECOND = 20;
    public static final int FULL_SITE_COUNT = 60;
    public static final int SITES_PER_REGION = 5;
    public static final int BEAMS_PER_SITE = 50;
    /** 2027-01-01T00:00:00Z, a start for runs that do not follow the wall clock. */
    public static final long DEFAULT_START_TIME = 1_798_761_600L * Timestamps.SECOND;

    /** The rate of the hot key, relative to that of all sites: 60,000 detections per second in the full benchmark. */
    public static final double HOT_KEY_RATE_SHARE = 0.15;

    private static final int KNOWN_SOURCE_COUNT = 3000;
    private static final int FIRST_STORM_TICK = 10 * TICKS_PER_SECOND;
    private static final int STORM_PERIOD_TICKS = 30 * TICKS_PER_SECOND;
    private static final int STORM_DURATION_TICKS = 5 * TICKS_PER_SECOND;
    private static final double STORM_RATE_SHARE = 0.15;
    private static final double NOISE_RATE_SHARE = 1 - STORM_RATE_SHARE * STORM_DURATION_TICKS / STORM_PERIOD_TICKS;
    private static final double TRANSIENTS_PER_TICK = 2.0 / TICKS_PER_SECOND;
    private static final int FIRST_NOTICE_TICK = TICKS_PER_SECOND;
    private static final int NOTICE_PERIOD_TICKS = 5 * TICKS_PER_SECOND;
    private static final long MAX_COUNTERPART_DELAY = 4 * Timestamps.SECOND;
    /** The light travel time across the Earth. It is shorter than a tick. */
    private static final long MAX_ARRIVAL_DELAY = 42_500 * Timestamps.MICROSECOND;

    /** Selects one of the independent random sequences of a seed. */
    private enum Sequence {
        CONSTANTS,
        NOISE,
        STORM,
        STORM_ROWS,
        TRANSIENTS,
        NOTICE,
        HOT_KEY,
        HOT_KEY_ROWS
    }

    /**
     * The changes of the load during a run.
     *
     * @param rampTickCount the number of ticks in which the noise and the storms grow quadratically to the full rate
     * @param hotKeyTicks the ticks that have the hot key
     * @param burstTicks the ticks in which all sites together send {@code burstRate} detections per second
     */
    public record Schedule(long rampTickCount, TickRange hotKeyTicks, TickRange burstTicks, int burstRate) {
        /** Creates a schedule without a burst. */
        public Schedule(long rampTickCount, long firstHotKeyTick, long endHotKeyTick) {
            this(rampTickCount, new TickRange(firstHotKeyTick, endHotKeyTick), TickRange.EMPTY, 0);
        }
    }

    /** The ticks {@code [firstTick, endTick)}. */
    public record TickRange(long firstTick, long endTick) {
        public static final TickRange EMPTY = new TickRange(0, 0);

        boolean containsTick(long tick) {
            return tick >= firstTick && tick < endTick;
        }
    }

    /** One burst. {@code seed} determines the sites that detect it, and their rows. */
    private record Transient(long time, int cell, double dm, long seed) {}

    private record Notice(int cell, double ra, double declination, double radius, Transient counterpart) {}

    private final long seed;
    private final int rate;
    private final Schedule schedule;
    private final int siteCount;
    private final long startTime;
    private final ZipfDistribution cellRanks = new ZipfDistribution(Distributions.CELL_COUNT, 1.0);
    private final ZipfDistribution beamRanks;
    private final int beamsPerSite;
    private final int[] cellsByRank;
    private final int[] beamsByRank;
    private final double[] siteShares;
    private final Batch knownSources;
    private final int hotKeySite;
    private final int hotKeyCell;

    /**
     * Creates a generator.
     *
     * @param rate the mean number of detections per second of all sites together
     * @param siteCount the number of sites that share {@code rate}; {@link #FULL_SITE_COUNT} in the full benchmark
     * @param startTime the start of tick 0 in nanoseconds, a multiple of one microsecond
     */
    public SkyWatchTraffic(long seed, int rate, int siteCount, long startTime) {
        this(seed, rate, siteCount, startTime, new Schedule(0, 0, 0));
    }

    /** Creates a generator whose load follows {@code schedule}. */
    public SkyWatchTraffic(long seed, int rate, int siteCount, long startTime, Schedule schedule) {
        this(seed, rate, siteCount, BEAMS_PER_SITE, startTime, schedule);
    }

    /** Creates a generator whose sites each divide their rows among {@code beamsPerSite} streams. */
    public SkyWatchTraffic(long seed, int rate, int siteCount, int beamsPerSite, long startTime, Schedule schedule) {
        if (rate < 0 || siteCount < 1 || startTime % Timestamps.MICROSECOND != 0) {
            throw AustralisException.invalid("traffic needs rate >= 0, siteCount >= 1 and a startTime in whole "
                    + "microseconds, but got rate " + rate + ", siteCount " + siteCount + ", startTime " + startTime);
        }
        this.seed = seed;
        this.rate = rate;
        this.schedule = schedule;
        this.siteCount = siteCount;
        this.startTime = startTime;
        this.beamsPerSite = beamsPerSite;
        beamRanks = new ZipfDistribution(beamsPerSite, 0.7);
        SplittableRandom random = createRandom(Sequence.CONSTANTS, 0, 0);
        cellsByRank = Distributions.drawPermutation(random, Distributions.CELL_COUNT);
        beamsByRank = Distributions.drawPermutation(random, beamsPerSite);
        knownSources = drawKnownSources(random);
        SplittableRandom keyRandom = createRandom(Sequence.HOT_KEY, 0, 0);
        hotKeySite = keyRandom.nextInt(siteCount);
        hotKeyCell = keyRandom.nextInt(Distributions.CELL_COUNT);
        siteShares = Arrays.stream(Distributions.drawPermutation(random, siteCount))
                .mapToDouble(new ZipfDistribution(siteCount, 0.5)::getProbability)
                .toArray();
    }

    public int siteCount() {
        return siteCount;
    }

    /** Returns the site that sends the hot key, if the schedule has one. */
    public int getHotKeySite() {
        return hotKeySite;
    }

    public long getTickStart(long tick) {
        return startTime + tick * TICK_DURATION;
    }

    /** Returns the rows of {@code known_sources}. Their result times are {@link Timestamps#BEGINNING}. */
    public Batch getKnownSources() {
        return knownSources;
    }

    /** Returns the rows of {@code detections} of all streams of one site in one tick, or {@link Batch#EMPTY}. */
    public Batch generateDetections(int site, long tick) {
        Objects.checkIndex(site, siteCount);
        SplittableRandom random = createRandom(Sequence.NOISE, site, tick);
        int noiseCount = Distributions.drawPoisson(
                random, computeRate(tick) * NOISE_RATE_SHARE * siteShares[site] / TICKS_PER_SECOND);
        DetectionBuilder builder = new DetectionBuilder(site, beamsPerSite, noiseCount + 2);
        for (int row = 0; row < noiseCount; row++) {
            builder.appendInCell(
                    random,
                    drawTime(random, getTickStart(tick), TICK_DURATION),
                    beamsByRank[beamRanks.drawRank(random)],
                    cellsByRank[cellRanks.drawRank(random)],
                    random.nextDouble() < 0.2 ? 3 * random.nextExponential() : Distributions.drawDm(random),
                    6 + 0.5 * random.nextExponential());
        }
        appendStorm(builder, site, tick);
        appendHotKey(builder, site, tick);
        for (Transient burst : listTransients(tick)) {
            appendTransient(builder, burst, site, tick);
        }
        return builder.build();
    }

    /** Returns the rows of all sites in the ticks {@code [firstTick, endTick)}. */
    public Batch generateAllDetections(long firstTick, long endTick) {
        List<Batch> batches = new ArrayList<>();
        for (long tick = firstTick; tick < endTick; tick++) {
            for (int site = 0; site < siteCount; site++) {
                batches.add(generateDetections(site, tick));
            }
        }
        return Batch.concatenate(batches);
    }

    /** Returns the rows of {@code notices} in one tick: one row every 5 s, else {@link Batch#EMPTY}. */
    public Batch generateNotices(long tick) {
        if (tick < FIRST_NOTICE_TICK || (tick - FIRST_NOTICE_TICK) % NOTICE_PERIOD_TICKS != 0) {
            return Batch.EMPTY;
        }
        long noticeId = (tick - FIRST_NOTICE_TICK) / NOTICE_PERIOD_TICKS;
        Notice notice = drawNotice(noticeId);
        BatchBuilder builder = new BatchBuilder(TrafficSchemas.NOTICES, 1);
        builder.getColumn(0).appendLong(getTickStart(tick));
        builder.getColumn(1).appendInt(0);
        builder.getColumn(2).appendLong(noticeId);
        builder.getColumn(3).appendInt(notice.cell());
        builder.getColumn(4).appendDouble(notice.ra());
        builder.getColumn(5).appendDouble(notice.declination());
        builder.getColumn(6).appendDouble(notice.radius());
        builder.endRow(getTickStart(tick));
        return builder.buildWithTimeColumn(0);
    }

    private double computeRate(long tick) {
        if (schedule.burstTicks().containsTick(tick)) {
            return schedule.burstRate();
        }
        long rampTickCount = schedule.rampTickCount();
        return tick >= rampTickCount ? rate : rate * Math.pow((tick + 1.0) / rampTickCount, 2);
    }

    /** Appends interference at one site: bright, low-DM rows on three sky cells. */
    private void appendStorm(DetectionBuilder builder, int site, long tick) {
        long elapsedTicks = tick - FIRST_STORM_TICK;
        if (elapsedTicks < 0 || elapsedTicks % STORM_PERIOD_TICKS >= STORM_DURATION_TICKS) {
            return;
        }
        SplittableRandom stormRandom = createRandom(Sequence.STORM, 0, elapsedTicks / STORM_PERIOD_TICKS);
        if (stormRandom.nextInt(siteCount) != site) {
            return;
        }
        int[] cells = stormRandom.ints(3, 0, Distributions.CELL_COUNT).toArray();
        int[] beams = Distributions.drawPermutation(stormRandom, beamsPerSite);
        SplittableRandom random = createRandom(Sequence.STORM_ROWS, site, tick);
        int rowCount = Distributions.drawPoisson(random, computeRate(tick) * STORM_RATE_SHARE / TICKS_PER_SECOND);
        for (int row = 0; row < rowCount; row++) {
            builder.appendInCell(
                    random,
                    drawTime(random, getTickStart(tick), TICK_DURATION),
                    beams[beamRanks.drawRank(random)],
                    cells[random.nextInt(cells.length)],
                    3 * random.nextExponential(),
                    drawInterferenceSnr(random));
        }
    }

    /** Appends rows as bright as interference on one sky cell of one site. Their DM is uniform, so few filters drop them. */
    private void appendHotKey(DetectionBuilder builder, int site, long tick) {
        if (site != hotKeySite || !schedule.hotKeyTicks().containsTick(tick)) {
            return;
        }
        SplittableRandom random = createRandom(Sequence.HOT_KEY_ROWS, site, tick);
        int rowCount = Distributions.drawPoisson(random, rate * HOT_KEY_RATE_SHARE / TICKS_PER_SECOND);
        for (int row = 0; row < rowCount; row++) {
            builder.appendInCell(
                    random,
                    drawTime(random, getTickStart(tick), TICK_DURATION),
                    beamsByRank[beamRanks.drawRank(random)],
                    hotKeyCell,
                    random.nextDouble(1, 1000),
                    drawInterferenceSnr(random));
        }
    }

    private static double drawInterferenceSnr(SplittableRandom random) {
        return 6 + 2 * random.nextExponential();
    }

    /** Lists the transients that can have a detection in {@code tick}. */
    private List<Transient> listTransients(long tick) {
        List<Transient> transients = new ArrayList<>();
        for (long originTick = Math.max(0, tick - 1); originTick <= tick; originTick++) {
            SplittableRandom random = createRandom(Sequence.TRANSIENTS, 0, originTick);
            for (int count = Distributions.drawPoisson(random, TRANSIENTS_PER_TICK); count > 0; count--) {
                long time = drawTime(random, getTickStart(originTick), TICK_DURATION);
                boolean isKnown = random.nextDouble() < 0.2;
                int knownRow = random.nextInt(KNOWN_SOURCE_COUNT);
                int cell = isKnown ? knownSources.getInts(0)[knownRow] : random.nextInt(Distributions.CELL_COUNT);
                double dm = isKnown ? knownSources.getDoubles(1)[knownRow] : random.nextDouble(100, 2000);
                transients.add(new Transient(time, cell, dm, random.nextLong()));
            }
        }
        if (tick >= FIRST_NOTICE_TICK) {
            transients.add(
                    drawNotice((tick - FIRST_NOTICE_TICK) / NOTICE_PERIOD_TICKS).counterpart());
        }
        return transients;
    }

    /** Appends the detection of a burst, if {@code site} is one of the 3 to 12 that see it and sees it in {@code tick}. */
    private void appendTransient(DetectionBuilder builder, Transient burst, int site, long tick) {
        if (burst.time() >= getTickStart(tick + 1) || burst.time() + MAX_ARRIVAL_DELAY <= getTickStart(tick)) {
            return;
        }
        SplittableRandom burstRandom = new SplittableRandom(burst.seed());
        int detectingSiteCount = burstRandom.nextInt(3, 13);
        int siteRank = Distributions.drawPermutation(burstRandom, siteCount)[site];
        SplittableRandom siteRandom = new SplittableRandom(RowHash.mix(burst.seed() + site + 1));
        long time = drawTime(siteRandom, burst.time(), MAX_ARRIVAL_DELAY);
        if (siteRank < detectingSiteCount && time >= getTickStart(tick) && time < getTickStart(tick + 1)) {
            builder.appendRow(
                    time,
                    siteRandom.nextInt(beamsPerSite),
                    burst.cell(),
                    Distributions.drawRightAscension(burstRandom, burst.cell()),
                    Distributions.drawDeclination(burstRandom, burst.cell()),
                    burst.dm() + siteRandom.nextDouble(-0.4, 0.4),
                    burstRandom.nextDouble(12, 50) * siteRandom.nextDouble(0.8, 1.2),
                    Distributions.drawWidth(siteRandom));
        }
    }

    private Notice drawNotice(long noticeId) {
        SplittableRandom random = createRandom(Sequence.NOTICE, 0, noticeId);
        long noticeTime = getTickStart(FIRST_NOTICE_TICK + noticeId * NOTICE_PERIOD_TICKS);
        int cell = random.nextInt(Distributions.CELL_COUNT);
        Transient counterpart = new Transient(
                drawTime(random, noticeTime, MAX_COUNTERPART_DELAY),
                cell,
                random.nextDouble(100, 2000),
                random.nextLong());
        return new Notice(
                cell,
                Distributions.drawRightAscension(random, cell),
                Distributions.drawDeclination(random, cell),
                random.nextDouble(2, 6),
                counterpart);
    }

    private static Batch drawKnownSources(SplittableRandom random) {
        BatchBuilder builder = new BatchBuilder(TrafficSchemas.KNOWN_SOURCES, KNOWN_SOURCE_COUNT);
        for (int row = 0; row < KNOWN_SOURCE_COUNT; row++) {
            builder.getColumn(0).appendInt(random.nextInt(Distributions.CELL_COUNT));
            builder.getColumn(1).appendDouble(Distributions.drawDm(random));
            builder.endRow(Timestamps.BEGINNING);
        }
        return builder.build();
    }

    /** Draws a time in {@code [from, from + duration)} with microsecond precision. */
    private static long drawTime(SplittableRandom random, long from, long duration) {
        return from + random.nextInt((int) (duration / Timestamps.MICROSECOND)) * Timestamps.MICROSECOND;
    }

    private SplittableRandom createRandom(Sequence sequence, int site, long index) {
        long sequenceSeed = RowHash.mix(RowHash.mix(seed) + sequence.ordinal() + 1);
        return new SplittableRandom(RowHash.mix(RowHash.mix(sequenceSeed + site) + index));
    }
}
