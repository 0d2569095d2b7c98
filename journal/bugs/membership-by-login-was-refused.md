# A membership by a login is refused

Found by the independent test of the access fixes, by a model.

**How it showed.** A team's messages through `members (team_id, login)` are refused if `messages` has a `login` too and
no table of teams exists.

**Cause.** The check takes `login` for a possible owner within which `team_id` is numbered.

**Fix.** None, because it is no bug. With `notebooks (notebook_id, login)` and their pages, the same schema and query
list other users' pages. The definition is ambiguous, and a foreign key or the printed `-- unrestricted:` line decides
it. I first listed `login` among the names for a person, which rightly changed nothing. A refused join through Django's
`auth_user` to a profile, reported with it, no longer repeated.

**Cost.** None.

**Tests.** The cases with `purchases` and `profiles` in `access_proofs.rs`.
