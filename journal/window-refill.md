# Refilling a window

**Problem.** A list with `LIMIT 50` has 25 spare rows, and a tablet queues 500 writes. In the Wicklow app with 140 open jobs, Top 50 showed a new
job of rank 73 after 26 offline closes, and one row after 75, although another list on the device had 66 open jobs.

**Decision.** The device continues the membership from another one of the same position. Beyond that the list is an exact prefix, and a written row
after its end has `has_unknown_rank`.
