# Exact sums

## Problem

Stable output must be the same to the bit on every replica, whatever the row order, batch edges and partitioning.
Floating-point addition is not associative: `1e16 + 1 - 1e16` is 0 or 1, depending on the order. In the trials for the
starting design, two failure-free Flink runs differed in the last bits of 10.9% of their averages.

## Options

| Option | Result |
|---|---|
| A fixed summation order | Deterministic for one plan only, and every stage would have to sort its input. Not built. |
| A full superaccumulator per group | Exact. The starting design's trials gave 3.7 ns per value with 3,000 groups and 23 ns with 49,152, against 0.5 ns for a plain sum. It spans the 2,098 bits of the double range, and a 60 s hopping window holds 180,000 groups with two sums each. Not built here, because of that size. |
| Two doubles, and an overflow for what they cannot hold | Exact, in 16 bytes. Chosen. |

## Design

`DoubleSumAccumulator` keeps `high + low + overflow` without rounding. One TwoSum adds the value to `high`, and a second
adds its rounding error to `low`. If the second has an error too, or anything is not finite, that term goes to the
group's `WideSum`: a `BigInteger` with a binary exponent, and counts of infinities and NaNs. The split between the
three parts depends on the order, but their total does not, and only the total is rounded.

- `SUM` is `high + low`: one IEEE addition is correctly rounded.
- `AVG` is the exact sum divided by the count, rounded once. An FMA gives the remainder of the quotient, and
  `BigInteger` decides the cases that are too close to a tie. The average of three `Double.MAX_VALUE` is that value.
- A sum of zero is 0.0, never -0.0.
- Exact sums can be subtracted, so `OVER` removes expired rows without drift.
- Integer and decimal sums have 128 bits. Only the final total is checked against the result type, so the order cannot
  decide whether a sum overflows. An overflow yields NULL and is counted as an error.

## Measurements

`org.australis.lab.operator.OperatorBenchmark`; `window-aggregation.md` describes the set-up. Three runs of each variant.

| Variant | `beam_health` PARTIAL, ns/row | FINAL, ns/row | Bytes per partial row: `beam_health` | `sky_hotspot` |
|---|---|---|---|---|
| Plain sums (wrong; a lower bound) | 15.0, 10.1, 18.0 | 284, 337, 248 | 35.5 | 22.4 |
| Exact, `low` sent as its 64 bits | 19.3, 14.1, 20.1 | 478, 372, 352 | 51.5 | 30.4 |
| Exact, `low` sent bit-reversed (chosen) | 17.6, 14.5, 20.1 | 449, 283, 524 | 39.5 | 24.4 |

`beam_health` has two sums, so exactness costs 1 to 2 ns per value in the scan, and 2 bytes per sum on the wire.
`low` is a fraction of `ulp(high)` with a few significant bits. Reversing the bits of that fraction gives a small
integer, which the batch codec packs. The overflow column is empty and takes no bytes per row.

## Limits

A group whose terms span more than about 100 bits, such as 1e-20 beside 1e20, pays a `BigInteger` addition for many of
its values. That case is tested for correctness against `BigDecimal`, but was not timed.
