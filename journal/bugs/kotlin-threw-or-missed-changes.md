# Kotlin threw on a `numeric` NaN, missed `lastError`, and kept a store after a cancelled opening

Found by the independent test of the clients, by a model, by reading.

**How it showed.** The getter threw `NumberFormatException`. `status` did not emit after a failed attempt to connect. A
cancelled `open` returned while the opening still ran.

**Cause.** `BigDecimal` has no NaN. The flow waited for events, and `lastError` has none. The opening is a spawned task.

**Fix.** Such a value is `Unknown`. `status` also reads the status every second. A cancelled `open` waits for the
opening, and closes the store. Distant years already worked, and only the manual said otherwise.

**Cost.** One read of the status per second while it is collected.

**Tests.** `testNonFiniteDecimals`, `testLastError` and `testCancelledOpening` in `Main.kt`.
