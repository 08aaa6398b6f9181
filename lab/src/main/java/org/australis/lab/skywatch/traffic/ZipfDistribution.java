package org.australis.lab.skywatch.traffic;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Draws ranks from 0 with a probability proportional to {@code (rank + 1)^-exponent}, by Vose's alias method. */
final class ZipfDistribution {
    private final double[] probabilities;
    private final double[] thresholds;
    private final int[] aliases;

    ZipfDistribution(int rankCount, double exponent) {
        double[] weights = new double[rankCount];
        Arrays.setAll(weights, rank -> StrictMath.pow(rank + 1, -exponent));
        double totalWeight = Arrays.stream(weights).sum();
        probabilities =
                Arrays.stream(weights).map(weight -> weight / totalWeight).toArray();
        thresholds = Arrays.stream(probabilities)
                .map(probability -> probability * rankCount)
                .toArray();
        aliases = IntStream.range(0, rankCount).toArray();

        Deque<Integer> underfull = new ArrayDeque<>();
        Deque<Integer> overfull = new ArrayDeque<>();
        for (int rank = 0; rank < rankCount; rank++) {
            (thresholds[rank] < 1 ? underfull : overfull).push(rank);
        }
        while (!underfull.isEmpty() && !overfull.isEmpty()) {
            int rank = underfull.pop();
            int alias = overfull.pop();
            aliases[rank] = alias;
            thresholds[alias] -= 1 - thresholds[rank];
            (thresholds[alias] < 1 ? underfull : overfull).push(alias);
        }
    }

    double getProbability(int rank) {
        return probabilities[rank];
    }

    int drawRank(SplittableRandom random) {
        double position = random.nextDouble() * aliases.length;
        int rank = (int) position;
        return position - rank < thresholds[rank] ? rank : aliases[rank];
    }
}
