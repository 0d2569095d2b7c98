# A renamed column or nine days offline hid a divergence

An independent test, by a model, gave both leads. The edit after a rejected or skipped one overwrote the office's, if the first verdict was lost with the link.

**Cause.** A stored scope names its columns, so it matched no guard after a rename. The record of a skip is among a write's effects, which expire after 8 days.

**Fix.** A scope with a missing column stands for all columns. A skip does not expire, as a rejection does not.

**Limits.** A rename is not noticed if another column gets the old name.

**Cost.** One catalog lookup per column of a stored scope, and a row per skip.

**Tests.** `stored_divergence_cases.py`.
