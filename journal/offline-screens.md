# Screens that open offline

## Problem

A trial of 0.3.0 as a field-service application found four gaps. An unvisited detail query stayed `loading` offline. `current_date` did not
advance. Each new argument rendered an empty list, and a growing `LIMIT` reset the scroll position. Keeping a query fresh needed a listener, which
received all its rows.

Derived queries already opened details and searches offline, also for a created row. They refused a composed parent, the time, and `LIMIT :count`.
None of the options below was timed.

## Details

| Option | Outcome |
|---|---|
| Answer any query of tables from the memberships that cover it | Not built. It needs a provisional membership and a completeness proof for each child, and whether a screen opens offline would depend on what else is stored |
| Joins between derived queries | Not built. Their parents can have different positions |
| A derived plan whose `parent` is a composed query | Dropped after reading the node: it looks up each parent's plan when it adapts a catalog, and 0.3.0 would panic |
| A composed query with its parent's parts, and one more block | Chosen. Adaptation to widened columns, holds and stored versions apply unchanged. Each open detail composes the whole parent again |

## The time

A value of the clock is a parameter that the device computes, with a formula in the plan. The evaluator, the indexes and the proofs then see
a constant, and midnight is a change of arguments.

- The zone is the device's, because "today" is the user's day, and a device has no zone database of the server's. The driver supplies one function from an instant to an offset.
- A conversion of a column would need that function in the evaluator, which nodes share. It is refused, with the range to write instead.
- The first design made these parameters claims. Nodes and stores compare claims to decide what a token may see, so they are a third kind. A device of 0.3.0 reports a missing argument.
- The path for a new version of a query was not reused. It holds the earlier rows while a written one would leave, so a job edited today would have held the list for ever.
- `date_trunc('day', now())` reads the minute. Values that only other formulas read are cleared, so such a query is computed once a day.

## Pages

One query with a growing `LIMIT` has one position. Separate pages by keyset would each have their own, so a moved row could show twice.

The parts of `LIMIT :count` already had sizes of 25, 100, 500 and 5,000, but their keys contained the count, so 20 rows after 10 needed the
network. A page now takes the arguments of a known page with the same parts. Dropping the count from the keys was rejected: stored keys have it, and the parts
without a `LIMIT` would advance with one size and leave the others at older positions, which shows nothing.

The previous query stays subscribed while the next one loads. A copy of its last rows would hide the user's writes for as long as the device is offline.
