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
lists. The gaps of about 2 ms per write and 7 ms per open remain, and were not profiled.
