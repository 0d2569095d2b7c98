# A small list failed because other devices' views had filled the budget

**Found by** a model, which examined why a test of `node_overload.rs` failed on busy machines.

**How it showed.** The test always took 64 s of its 90 s. A device's list stopped at its next change, and returned only when the node closed
another device's idle connection after 60 s. So the test passed without showing what its name says.

**Cause.** A new view could take the total beyond the limit by its own size. Every smaller view then failed as soon as it grew by a byte.

**Fix.** A new or large view exceeds the limit by at most 1 MB. A subscribed list of up to 1 MB may grow beyond that excess, by 3% of the budget.

**Rejected.** A fixed 1 MB of room for such lists let a small budget be exceeded by half.

**Cost.** 3% more memory at the limit. A large list that grows fails somewhat earlier.

**Test.** `views_beyond_the_memory_budget_are_refused_and_existing_ones_stay_live` now requires that the other connection is still open. It takes 3 s.
