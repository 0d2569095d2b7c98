# A list skipped a member before a written row

**Found by** the fleet's checker, once in 69,516 results of `late_verdicts.toml`, which a model ran.

**How it showed.** A list of 50 jobs had 52 rows, and lacked a confirmed job that sorted before its 51st.

**Cause.** Reassigned jobs that stayed for their writes took up some of the first 50 places. A written job that was truly within the limit then stayed as if it were beyond it,
and such a row brings in none of the members before it.

**Fix.** It brings them in if it is proven to match, and is among the first proven rows up to the limit.

**Cost.** The list can be longer by one row for each that stays.

**Test.** `written_member_within_the_limit_follows_every_member_before_it`.
