# How much of Calcite to use

## Problem

Calcite 1.42 has a parser, a validator, a converter to relational algebra, and rewrite rules. Trials made before the design
found that it truncates intervals and timestamp casts to milliseconds without an error, and that it rejects
`INTERVAL '50' MILLISECOND`, `ts1 - ts2`, `window_time`, `SESSION(... PARTITION BY ...)` and columns named `dec`, `time` or
`value`. Both of its decorrelators turn `NOT EXISTS` into an aggregate without a window. Australis also has its own rules for NaN
and for failing expressions, and must name a line and column when it refuses unbounded state, which is known only late in planning.

## Options

1. **The whole stack.** Each trap needs a workaround: rescaled intervals, a replacement type system, replacement operators for
   the window functions and for timestamp arithmetic, an anti-join rule, and no expression simplification. Positions must be
   carried beside the relational operators. Not built, so there are no numbers for it.
2. **Parser and validator, with our own translation.** The validator still has to be taught the rejected forms, and its types
   still have to be mapped to the engine's. Not built.
3. **The parser only.** Chosen. Names, types and grouping are checked by our own binder.

Printing the parse trees of the troublesome forms decided it. `SESSION` with `PARTITION BY`, `TIMESTAMPDIFF` in microseconds and
nine-digit timestamp literals all parse, and the literals keep their text. So nearly every trap lies behind the parser. The two
that do not, reserved words and interval units, are removed by rewriting tokens. The rewritten text has one token per line, so
Calcite's line number is an index into the source tokens and no position is lost.

The cost is the `bind` and `function` packages. A new function is one entry in `FunctionTable`. A new operator is a `Relation`
record, and exhaustive switches then list every place that must handle it.

## One pass instead of rules

`OperatorPlanner.planRelation(relation, selection)` returns exactly the requested rows and columns, and passes a narrower request
to each input. That is filter pushdown and column pruning together. It is valid anywhere because an expression that fails yields
NULL instead of stopping the query. No algebraic identity is used; only casts of literals and constant intervals are folded. A
filter on a `DOUBLE` key is not pushed below a grouping, because `0.0` and `-0.0` share a group and a cast to text tells them apart.

Both sides of a self-join select from one plan that has the disjunction of their filters. For `rfi_veto` this gives one scan of six
columns, where two scans would have six and two. One scan halves the subscriptions and sends more bytes. That trade was not measured.

The planner compiles each step once before it accepts a plan. Without that, an expression above the engine's size limit would be
stored in the catalog and then fail on every node.

## Figures

On a 32-core machine that other builds were using, in a fresh JVM:

| What | Time |
|---|---|
| Splitting the Sky Watch script into statements, without Calcite | 0.15 s |
| First plan, which loads Calcite's parser | 0.53 s |
| All 200 plans, including the first | 2.0 s |
| The same with each step compiled, at a load average of about 120 | 3.8, 4.3 and 4.7 s |

The last row does not isolate the cost of compiling, because the load differed.

## What the tests found

- `RandomQueryTest` composes up to four operators at random and compares with DuckDB under each placement, with parallelism 1 and 3.
  3,000 queries showed no difference.
- `MalformedQueryTest` edits valid queries at random. 4,500 edits gave only plans or errors with a position.
- 20,000 repetitions of `NOT` overflowed the parser's stack, since the nesting limit counted only parentheses. It now counts prefix
  operators too.
