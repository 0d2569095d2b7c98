# Kotlin SDK

## Interface to Rust

Options: pass the JSON lines of `muster device`, or typed UniFFI records. Kotlin's standard library has no JSON parser,
and JSON shows an unknown value as `null` with a side list, so the records won. The exported functions are `async`.
Only opening needs tokio; the other futures wait on channels, so Kotlin polls them directly.

The status, rejection and download flows share one conflated counter of the client's events. Acknowledging a rejection
causes no event, so it increments the counter itself; otherwise a collector would keep showing the rejection.

## Android and iOS

The build scripts of SQLite, zstd and ring run a C compiler even under `cargo check`, and neither the NDK nor Xcode was
available. A script that wrote empty object files failed twice: a compiler cache refused it, and then `cc` passed it
MSVC's flags. `true` as compiler and archiver works. This checks the Rust code only.

## Timing

`cargo xtask benchmark-kotlin --dev`: the dev profile, on a shared 32-core machine, with a list of 50 rows. "Write to
result" ends when the collector has the row; no screen is drawn. Kotlin's open also parses the bundled catalog, and its
figures include the JVM's warm-up.

| Run | Load | SDK | Open (median) | Write to result (median) | 500-write reconnect | Million-row download |
| --- | --- | --- | --- | --- | --- | --- |
| Whole results | 70 to 28 | Kotlin | 11.5 ms | 3.23 ms | 44 ms | 1.95 s |
| | | Rust | 4.6 ms | 1.12 ms | 48 ms | 1.89 s |
| Differences | 41 to 27 | Kotlin | 9.2 ms | 3.28 ms | 52 ms | 1.92 s |
| | | Rust | 2.0 ms | 1.66 ms | 67 ms | 2.15 s |

Each line is one run. The reconnect and the download show no gap. The guess for the write was that every change converted
all rows, so a subscription now sends only the difference. **The guess was wrong at 50 rows**: the time did not change.
The change stays because unchanged rows keep their identity and only changed rows are converted; it was not timed on long
lists.

Those downloads included the node's build of the set, which hid the SDKs' part. The benchmark now builds the set first, and uses the web
benchmark's data, with a list of 200 rows.

A profile of the writes has almost no samples in the bindings, and the gap grows with the machine's load, which points to thread wake-ups:
a result passes from Rust's thread to a dispatcher, and from there to the collector. JNA also attaches Rust's thread to the JVM for each
callback. **Keeping it attached (`CallbackThreadInitializer`) gained nothing**, and was dropped. Write to result, in ms, in seven alternating
pairs with the dev profile at a load average of about 65:

| Rust's thread is | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| attached for each callback | 2.88 | 2.37 | 3.06 | 2.35 | 2.79 | 1.54 | 1.57 |
| kept attached | 1.73 | 2.60 | 2.22 | 2.11 | 2.92 | 2.53 | 1.98 |
