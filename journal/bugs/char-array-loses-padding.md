# A re-executed `char(n)[]` lost its padding

**Found by** an independent test, by a model.

**How it showed.** The elements arrived without their trailing spaces.

**Cause.** The array was cast to `text[]`.

**Fix.** It is cast through its text form.

**Cost.** None.

**Test.** `char_array_loses_padding.py`.
