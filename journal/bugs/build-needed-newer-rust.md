# The build needed a newer Rust than it declares

**Found by** a model, by reading.

**How it showed.** One `if let` guard of a `match` needs Rust 1.95, where the README names 1.93.

**Cause.** Every build and CI use 1.95.

**Fix.** The arm has a plain pattern.

**Test.** None in CI, which has one compiler. `cargo check --workspace` passed once with Rust 1.93.
