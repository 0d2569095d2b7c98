# An error on another tenant's row

## Problem

The check listed the positions in which PostgreSQL evaluates an expression before the join that restricts its table. Each test found another: a barrier view, the optional
side of an outer join, and then, by reading the planner, a lateral function, a scalar subquery with several rows, `HAVING` without an aggregate, a materialized `WITH` query with the
claim outside, and `EXISTS (... LIMIT 1)`. An overflow was accepted whether or not the second statement existed, and that was missing under a role, in recursion and in functions.

Two proofs were wrong as well. A claim on the table itself does not come first: a scan orders its conditions by cost, so a claim from the token's payload (seven calls) follows
`amount * 2 > 4` (two), and a stored pattern (one) precedes an equality, which the planner appends. And a role beside a claim counted as the restriction of every table.

## Options

| Option | Outcome |
|---|---|
| Refuse every such position | Not built. It refuses `jsonb_array_elements` of a child table, and most views with a date or a total. |
| Catch the error in the expression | Not built. An error on the token's own row would become a wrong result. |
| Compile the role's policies into the second statement, and run it as the nodes' role | Not built. A function in it would read without policies. |
| Prefilter every table after any error, and refuse a known position whose table has no prefilter | Chosen |

The second statement does not depend on the list of positions, so an unknown one is covered if its table has a prefilter. The positions only decide refusals, and for a subquery's column the check lists the safe ones. PostgreSQL prepares
the statement during the check, which finds a need of a key or a row type. The check then tries it with fewer tables.

Under a role, the statement runs as that role if this reads the views' tables as their owner does, and as the nodes' role if no table has policies.

## Cost

One more prepared statement per re-executed query in the check. A query that fails runs twice. Four new refusals, which the manual lists. Of 25 ordinary queries that a model wrote to provoke them, and that the check had accepted, it refuses two:
a sum with the joined table in the condition of a recursive part, and a function with a product on the optional side of a lateral join.

## What remains

A prefilter has every chain of equalities whose SQL is known. If the chain that restricts a table passes through a recursive query, and an unrelated one reaches a claim too, it can admit another tenant's row.
Two runs take longer than one, so a device that measures them could learn that some row has failed the first.

Tests: `early_evaluation_cases.py` has 69 accepted forms and 6 refused ones.
