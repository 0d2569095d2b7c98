# The evaluator ignored the application's overloads

With `CREATE OPERATOR = (LEFTARG = int, RIGHTARG = numeric, ...)`, or an operator for a domain, a list was `current` and wrong. The
binder resolved operations by base types alone. The same held for `upper(code)`, for a cast with a function, and for a delegated call
whose argument had lost its domain.

## Options

| Option | Result |
|---|---|
| Make such a domain opaque, as for enums | Failed earlier: fetches and the stream resolve a domain to its base type. It also does nothing for two built-in types. |
| Implement PostgreSQL's resolution rules | Not tried. It is the inference that this project is removing. |
| Delegate every operation whose name has an overload | One `=` would cost every query its routing and its access proof. |
| Ask PostgreSQL per operation, and check per statement | Chosen. |

1. The binder keeps the domain of a column or a cast. If an overload has the operation's name, PostgreSQL resolves the operation
   in a temporary function, and `pg_depend` says whether it chose the application's. A database without overloads gets no probe.
2. That alone is unsound: the syntax tree turns `NOT IN` into `NOT (=)` where PostgreSQL uses `<>`, and the binder does not follow a
   domain through `coalesce`. So the whole statement is resolved too, and a query is refused unless each overload in it is delegated.
3. A deployment stores each statement, and the overloads that it knew. The tables' facts have a version of the overloads, so creating one
   invalidates the views in that transaction. A node then resolves the affected statements again, and its fetches wait for that.
4. A plan without stored SQL fails if it has an operation of that name on related types. That is too strict on purpose, except for
   two integers, where PostgreSQL has an exact match and where most claims are compared.

## A fetch used an overload that its query does not

A fetch with a delegated call runs under the application's `search_path`, and gives each literal and parameter its base type. `code = 'a'`
on a domain resolves to the built-in operator, but the fetch's `t.code = CAST('a' AS text)` matched an application's `=(code, text)`
exactly. Four of the 13 lists of `unused_overloads_do_not_change_fetches` were `current` and lacked their row.

Every statement that runs under that path now names the schema of each built-in operator and function (`SqlNames::qualifies_built_ins`):
fetches, scans of large sets, delegated operations, `muster verify` and the access check of attachments. `IS DISTINCT FROM` and `nullif`
have no qualified form. Their operands are `coalesce(CAST(NULL AS type), operand)`, which has the base type. A cast would do that too,
but would fail on a column that has been widened since the deployment.

## Limits

- An overload that a superuser creates in `pg_catalog` itself is still a candidate in a fetch.
- A cast from `integer` to `text` with another meaning breaks Muster's own SQL. The first migration then fails with an error.
- An implicit cast without a function is not an overload here. It can only select another built-in function.

## `IS NULL` on a composite value in a plan of 0.3.0

The check ran in each fetch, and only on conditions. It could not cover the select list, because today's compiler has the same expression
there for `count(address)`. It is now one of the ambiguous constructs of `earlier_plans`: such a plan is served only after today's
compiler has deployed it.
