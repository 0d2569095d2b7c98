# The web SDK

All times are from a 32-core machine that other work kept at a load average of 45 to 600. Call counts
are exact; time differences below about 30% are noise.

## Sharing a store between tabs

OPFS access handles are exclusive and exist only in dedicated workers, so a shared worker cannot own the
store. One tab wins a Web Lock and starts the worker. Every tab, the owner included, uses one
`BroadcastChannel`, so there is one code path and one order of notifications.

A tab whose `mutate` is unanswered when the owner dies cannot know whether it was saved.

| Option | Verdict |
|---|---|
| Fail the call | The application cannot retry safely |
| Send it again | Duplicates: 2 of 8 runs of the owner-death tests failed with the receipts turned off |
| A request key in the core's write queue | Changes a stored format for one SDK |
| A receipt file beside the store (chosen) | One unflushed 96-byte write per mutation. It has to outlive a tab, and no tab outlives the machine. |

The owner-death tests hit that window by chance, so another test drops the response on purpose.

## Bugs

- **A store could not be opened twice.** The confirmed store ran `PRAGMA auto_vacuum` before
  `locking_mode = EXCLUSIVE`. That reads the file, and a WAL file in normal locking mode needs shared memory.
  Natively it worked, so only the browser's tests found it.
- **The benchmark reported a native download of 5 ms.** It took the first progress event, which also has
  `row_count`, for the result.
- **The freeze test froze nothing.** `Page.setWebLifecycleState` did not hand the store over under Playwright.
  The test now dispatches the event.
- **The tutorial's test failed on 2 cores.** It then shared a process with a test that had run Vite, which sets
  `NODE_ENV=production`, so `npm install` omitted Vite itself. The test no longer passes that variable on.
- **A crash signed the technician out.** The SIGKILL test failed on idle machines and passed on busy ones. The suspects were the
  service worker's cache and the device's store, and both were wrong: the failure's DOM was the sign-in screen, served offline. The
  application kept its session in `localStorage`, which Chromium writes about 5 s later. A bare page lost its value when it was killed after 0, 2 and
  4 s, and kept it after 6 s; only a slow machine took that long from sign-in to kill. The same delay could undo a sign-out, and show one
  technician's jobs to the next. The state is now in IndexedDB with strict durability. The unchanged test went from 0 passes of 2 to 6 of 6.

## The gap to the native device

Opening is the worst ratio (about 230 ms against 15) and the download the largest difference (2.0 s against
0.5). An opening is worker start 25 ms, module fetch and instantiation 40 to 90, acquiring the OPFS files 50,
and the first run of SQLite 50 to 100, of which I/O is about 10. Without Playwright attached it was 213 to 308 ms.

| Change | By itself | Kept |
|---|---|---|
| 6 pooled files instead of 12; they are acquired one after another | That stage: median 90 to 62 ms, 8 openings each | Yes |
| `opt-level = "s"` with LTO instead of 3 without | Module 5.8 to 4.2 MB. Three alternating pairs: opening 236, 529, 552 to 243, 345, 334 ms; download 2.1, 4.3, 4.8 to 2.0, 3.3, 2.9 s. The load favoured the new build, so only "no slower" is certain. | Yes |
| `auto_vacuum` set only on a new file | Per opening: 7 to 2 writes, 5 to 4 flushes | Yes |
| A `MessageChannel` task instead of two nested timers per step of pending work | Nothing: 2.1, 3.1, 3.2 s before and 2.1, 4.3, 4.8 s after | Yes, because new inputs can no longer postpone a due step |
| 16 kB pages for the confirmed data | Download: 33,000 to 13,000 writes and 128 to 60 flushes, but no less time in them. Pairs: 6.9, 3.3, 5.2 s to 2.5, 10.3, 3.0 s. | No |

Wrong guess: the download fell from 11 s to 2.7 s in the run after the timer change, and its commit message
credits the 4 ms timer clamp. Alternating runs showed no effect; the machine's load had changed.

OPFS calls are about 40% of a download, and every byte is written twice, to the WAL and to the file.
Not tried: writing a set's pages outside the WAL, and moving the ICU data out of the module.
