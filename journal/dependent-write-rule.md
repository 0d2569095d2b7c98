# One rule for dependent writes

## Problem

[Patterns and trials](hidden-dependencies.md) decided whether a write rested on a rejected one, and an unrecognized form was applied. Independent
tests of 0.4.0 overwrote another writer in eight new forms. The check also changed what valid writes did, because they committed under
`SERIALIZABLE`, and it traced the whole rest of a push after one write in doubt.

## Design

Undeclared code is a guard on every row, and writes every row. `-- no version:` replaces the trials. A mutation's guards and scopes are read from the
catalogs once per session, so a write without a guard reads no rejection.

| Question | Options | Chosen, and why |
|---|---|---|
| How does a traced write commit? | Under `SERIALIZABLE`, or in a second, plain run | The second. It locks the rows that the trace changed, and must have the same counts and versions. |
| Must each write in doubt be traced? | Always, or only if the statistics show a scan that no key accounts for | The latter. An update with a clock and an audit trigger runs once, in its shared transaction. |
| Which own versions are seen? | A row per write, or a row per transaction with the exceptions | The latter. An insert needs no check, and a plain write adds nothing. |
| Does a deployment require the declaration? | Yes, or `muster check` prints it | It prints it. A refusal would break every application with a trigger that follows the manual of 0.4.0. |
| Does applied undeclared code diverge? | Always, or on evidence of a skip | On evidence. Without a required declaration, a trigger that updates a shared total would reject each backlog from its second write, with no conflict at all. |

The last choice left an overwrite: code that skips silently, and still updates a row of that other table. [The replaced rows](replaced-rows.md) close most of it. The options in this table were compared by reading.

## What failed

- The trace takes values from sequences, so a replayed insert gets another key than before. `setval` cannot return them without a lock that stops
  the application's inserts. `restore_rule_protects_keys.py` takes as many values in its history.
- Checking the target of every plain write before a function call took 2 ms per write on shared rows, and 30 backlogs missed 30 s (14,165 of 15,000 writes). A transaction
  stops after 16 unseen versions, and counts its further updates as unchecked. They then took 4.7 s (one run each, on a busy machine).
- A plain application checks no target. If a write in doubt meets a version of its own transaction, that is rolled back once and repeated with the checks.
- One time for both the rule of restores and the doubt superseded an independent write. Such a write has two traces.
- A cold session reads the state of each rejected mutation. The planner called `is_identifier` for all of `pg_attribute`, 575,388 times for 222 states.
- A `CHECK` first concerned every row if its statement had a subquery, and every column if it copied any. Without its annotations, Wicklow then
  had writes of three other jobs rejected (`wicklow_without_annotations_spares_other_jobs.py`). Its storm without them has not been measured.
