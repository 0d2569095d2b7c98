# The search of assets needed the exact accents

Found by an independent test of the example app, by a model.

**How it showed.** `hallstrom` and `HALLSTRÖM` found none of the 196 assets of `Hallström`.

**Cause.** The query used `ILIKE` under `"C"`, which folds only ASCII.

**Fix.** A trigger stores each asset's text in lower case and without accents, and the page normalizes the search in the
same way. A generated column was tried first: it stands for its expression, which made the parent a re-executed query,
and those have no derived queries. A chain of `replace` in the derived query would lose the device's index, and know
only the listed letters.

**Cost.** About 30 bytes for each asset, on the server and on a tablet. The app's database must be created again.

**Test.** `unsaved-input.spec.ts`, "the search of assets ignores letter case and accents".
