# A conflict rejected arithmetic on other rows

Found by an independent test, by a model. After one conflict, `SET total = price * :count` and `greatest(progress, :count)` were `dependency_rejected` if anybody had changed their rows. No release has this.

**Cause.** Any assigned expression with both an argument and a column counted as a guard.

**Fix.** It is none if each operation that has both is on a list of those that neither branch nor fail, such as a sum, a product or `greatest`. A constraint, a policy or another statement that can test the result still makes it one.

**Test.** `conflict_rejects_arithmetic.py`
