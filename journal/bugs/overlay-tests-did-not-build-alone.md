# `cargo test -p muster-overlay` did not build

**Found by** a model that ran this command of the manual.

**Cause.** `muster-catalog` uses `tokio_postgres::types::Json`, whose feature only other crates enabled. CI builds the whole workspace, which unifies the features.

**Fix.** The crate enables `with-serde_json-1`. **Test.** That command. CI does not run it.
