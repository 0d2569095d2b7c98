# An outside check of the fixes since 4f7e059

A model that wrote none of the code made this check and this review. It read the user documents and the promises, wrote its own ticket
application, and drove a `dev` build of `muster dev`, `check`, `deploy`, `restore` and `device` with scripts, on one node and PostgreSQL 15.
The scripts are not kept. It did not test the SDKs, several nodes, failover, wrong device clocks or any timing.

## What was tried

| Rule | Cases |
|---|---|
| No result shows a stored rejection | 8 histories with closed queries and an offline restart, and 210 random ones |
| An old image admits no row against newer data | 6 histories |
| `current` and `stale` tell the truth | A locked table, and a paused replication stream |
| A write shows at once, also with computed values | 9 histories |
| No flicker | 8 histories, three with a new catalog, and 103 random ones with 14 steps each |
| Large sets and derived queries follow the same rules | 7 histories, and 60 random ones on 10,500 rows |
| A write that rests on a rejected one is rejected | 24 guards and histories |
| Values are exact | 29 values |
| PostgreSQL decides order and comparison | 112 comparisons under six collations |
| Schema changes | 17 changes under a live query and two queued writes |
| A write is rejected or waits for the right reason | 19 errors and changes |
| A replay overwrites no later write | One physical restore, with 13 rows that three devices and plain SQL wrote |
| A device gets no unselected value | 12 queries and 8 failing mutations, with a search of the store's bytes |
| The access check | 49 applications. Four were refused for a parameter's type, which says nothing about the check |
| Losing access removes the data | 8 tokens, sign-outs and revocations, and 9 deployments |

The random histories compare each result with PostgreSQL's, after running the pending writes without their guards in a transaction that is rolled back.
A trigger keeps the pushes waiting. The first version of that trigger missed writes that matched no row, so their early rejections looked like ghosts.

## Findings

| Finding | State |
|---|---|
| An old image of a join partner admitted a new comment, although the query had confirmed that the partner left | Fixed and checked again |
| An empty lookup by primary key was no evidence, so a deleted row entered closed lists | Fixed and checked again |
| A rejected rename of one of five witnesses emptied a closed `EXISTS` list | Fixed and checked again |
| A version guard that reached its row through a join or `EXISTS` recorded no dependency, and overwrote another writer's edit | Fixed and checked again |
| An argument that `to_tsquery`, `jsonpath`, `date_trunc` or a trigger's `CASE` refused made the write wait for ever | Fixed and checked again |
| A `NOT EXISTS` list lacked or gained a row beside a pending write, and did not say that it awaits confirmation | Fixed and checked again |
| A new ticket enters a join through an old image of its project, although the query has confirmed that the project's other tickets left | The result now awaits confirmation. The row still enters, because no data on the device disproves the project |
| The access check accepts `UPDATE sites ... WHERE id = :id AND tenant_id = :auth_tenant; DELETE FROM jobs WHERE id = :id`. With integer keys, the owner of site 7 deletes any tenant's job 7 | Fixed: `key_of_one_table_does_not_restrict_an_unrelated_table` |
| A deployment asks nothing if it tightens and renames a query, or removes or masks a column, and the old catalog goes on serving the old rows | Fixed: `deployment_that_removes_a_definition_or_a_column_must_keep_or_retire_the_old_one` |
| Without an image of the row that links to it, a guard depends on every rejected write of the linked table, so an independent write is rejected and reported | See `bugs/linked-guard-rejects-independent-write.md` |
| A new column whose default violates its domain rejects a queued insert, which should wait | Fixed: `default_that_fails_by_itself_makes_an_insert_wait` |
| With a token that lacks a claim, a derived query shows `error` while its parent shows `hidden`. Neither has rows | Fixed: `a_query_is_hidden_while_an_unverified_token_lacks_its_claim` |

## Review of the changed tests

The review covers `git diff 4f7e059` of the tests and workloads. The model read the changed assertions, constants and workloads, and compared the lists of test names.
Three checkers and the overlay's random histories were rewritten. For those it compared the rules, in their documents and types, and the tests that make them fail.
It did not read all of their code or the rewritten tests of the access check, and it ran none of these tests.

No timeout was extended, no test was disabled, and no number of histories fell.

### Weaker than before

| Test or rule | What was lost | Judgement |
|---|---|---|
| `invariants_hold_in_rare_histories_of_nested_subqueries_and_unknown_rows` | Deleted, with seven seeds that had each found a fault | The new generator gives those numbers other histories. The default run grew from 400 to 2,000 seeds, but nothing shows that it reaches those seven cases. |
| The overlay's random histories | A history has 40 steps, not 60 | The default run has 80,000 steps instead of 24,000, but it no longer reaches a fault that needs a longer history. After this review the constant went back to 60. |
| `a_device_on_a_full_disk_refuses_writes_keeps_its_lists_and_recovers` | The disk grew from 12 to 30 MB. The large set need no longer survive the full disk and the restart | It follows from the reserve and from giving up cached data first. The disk is still filled completely, and the test now fails where it used to be skipped. |
| `a_confirmation_waits_for_an_earlier_checkpoint_that_is_held_with_a_new_list` | Deleted without a replacement | It tested a hold that no longer exists. The simulation still checks that no list starts behind another query. |
| The overlay's `Isolation`, and the checker's rule that rows change only with their own membership | A result may now also change with a verdict or with another query's checkpoint | Necessary for a rollback in closed queries. `Flicker`, `Retention` and the ghost rules limit such changes. |
| The overlay's `Restart` | It required an equal result, and now only equal expected and written rows. It excuses a result that awaits confirmation after another writer changed a link | Weaker for rows that are merely retained. |
| `Agreement` in the promise check | Once two lists have separated, they are compared again only when neither awaits confirmation. A pending task may outlast its job | Weaker while writes are pending. The report counts the suspended comparisons. |
| The simulation's values of a row that an insert copies | Not checked if a pending write assigns the column from another column | A narrow exemption for copies of rows that the database lacks. |

Three more weakenings were undone after this review reported them. The simulation had stopped combining a revocation with a restore, and had lost its test of skipped retention.
The overlay's deliberate bugs could take 4,000 seeds to show, although the default run had 2,000. The limit is now 2,000 for both; it was 400.

The simulation's new `NoFlicker` and `Completeness` rules have no predecessor, but they are narrower than the promise. They skip a join or a subquery across another writer's change of
a link column, and a LIMIT with an insert that will fail. The bound in the new `slow_links.rs` was widened twice after seeds failed; [slow-links.md](slow-links.md) has the reasons.

### As strict, or stricter

| Change | Why it is no weaker |
|---|---|
| 15 fault workloads gained `has_relay = false` | That was the simulator's default, so they run as before. Their `relay_` twins are unchanged. |
| Tests of holds became tests of retention | They require the written row to stay, and now also require every other row to advance at once. |
| `Rollback` in every checker, and `only_a_failed_query_rolls_back_before_its_watermark_and_only_once` | The old rule allowed a rejected write until the watermark. The new one forbids it from the report on. |
| The simulation's and the promise check's workloads | Every old action and fault remains, beside new ones. The old application has 40% of the 600 histories, and each seed gives another history. |
| The simulated heartbeat of 2.2 s | It equals the node's. |
| The final result of a set without a digest | An UPDATE that changes no value needs no checkpoint, and one that changes a value still does. |
| `stored_frames_still_decode` | The protocol has a new version, and the test requires a refusal by version. The stored writes of the release must still apply once. |
| `every_connection_uses_verified_tls` | It moved to `connections.rs`, and also refuses a wrong host name and a server without TLS. |
| Restores in tests are declared; `Retry` became `Waiting`; `lost` needs the server's verdict | The assertions name the code or the sequence, which most did not before. |
| `rewrite_is_noticed_without_the_event_trigger` | The trigger is dropped before the node starts, so only the rewrite can cause the invalidation. |
| `partitions_are_reported_under_their_root` | It accepts a repeated invalidation after TRUNCATE, and still requires one. |
| An undecodable value; collations; row-level security at deployment; `FOR ALL TABLES` | The behaviour changed on purpose, and `stream.rs`, `refusals.rs`, `deployments.rs` and `coexistence.rs` test the new one. |
| `a_silent_node_makes_results_stale_and_is_replaced` | A partial frame no longer keeps a result `current`. |
| The old depot's rows after a changed claim | The history must now have an incomplete result between the two depots. |
| The SDKs' scenarios | Every step now checks the flags too. |
