# Astronomy functions and regular expressions

## Problem

Stable output must have the same bits on every CPU, and a function must not block the event loop.

## HEALPix

| Option | Verdict |
|---|---|
| CDS HEALPix | It is packaged by Debian but not on Maven Central, so the build would need a system package. Not tried. |
| The published projection, written with `StrictMath` | Chosen: 80 lines for the index and the cell centre. |

The usual polar formula, `sqrt(3 * (1 - |sin decl|))`, loses half of its digits near a pole. The sine of half the polar distance
is the same number without the cancellation. All 156 test positions have astropy-healpix 2.0.1's index, at orders from 0 to 29.

## Galactic coordinates

The textbook pole (192.85948, 27.12825) is in FK5 and rounded. Astropy 8.0.1 puts it at (192.8594779, 27.1282524) in the ICRS, 11
milliarcseconds away. Users will compare with astropy, so its three angles are used, and the results agree to 1e-9 degrees.

## Regular expressions

`java.util.regex` backtracks, and whether it overflows the stack depends on the JVM's options, so two replicas could differ. RE2/J
takes linear time. It expands counted repetitions when it compiles, so their product is limited, and a pattern must be a literal
that is checked when the query is planned.
