# A reopened `EXISTS` list lacks the row of an accepted witness

**Found by** the fleet's checker, in [`boards.toml` with more conflicts](boards-with-more-conflicts-has-violations.md), as P3.

**How it shows.** A project is listed for a started card. The device finishes that card, and claims and starts another of the project. The list is closed, these writes are accepted,
and writes to other cards of the project are rejected. The reopened list lacks the project, is incomplete and awaits confirmation. The project returned with the next checkpoint, 0.3 s later.
Offline it stays missing. An open list keeps it.

**Cause.** A rejected write puts every root in doubt whose candidate witness it targets. `prove_other_witnesses` lifts that only by a proof at the query's own position. The new witness's image is
from a later one, so there is none. In the test, the row stays without the rejection, with an image of the list's position, or if the list is open.

**Fix.** The estimate ignores the rejected candidates beside any matching witness without a rejection, as it did beside a confirmed one. A proof at the later
position was no option, because it also needs the root's own filter there. 40,000 random histories had the same failures with and without the fix.

**Test.** `reopened_list_keeps_the_row_of_an_accepted_witness_beside_a_rejected_write`.
