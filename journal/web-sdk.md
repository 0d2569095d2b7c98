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

## The SDK's own VFS

The pool VFS of `sqlite-wasm-rs` acquired its files one after another, after the module had loaded, and passed each 4 kB page to the
browser alone. Three builds of the SDK with the same core ran alternately against one node binary, three runs each, on 8 reserved cores
while the load average was 85 to 190. Each cell has the three runs' medians, in ms.

| Build | Open with 500 writes, new browser | The same after a reload | First open | Million-row download | The native download in those runs |
|---|---|---|---|---|---|
| The pool VFS | 337, 310, 323 | 308, 279, 275 | 681, 629, 600 | 1,840, 2,276, 1,777 | 715, 829, 666 |
| A fixed set of files, acquired while the tab compiles the module; appending writes are combined | 255, 246, 264 | 121, 114, 116 | 557, 530, 583 | 1,539, 1,508, 1,992 | 697, 693, 913 |
| Adjacent writes are combined in any order (chosen) | 258, 239, 235 | 120, 110, 109 | 576, 502, 522 | 1,330, 1,234, 1,170 | 764, 698, 737 |

Write to screen (5.4 to 6.7 ms) did not change. The worst download took 19.1 s with the first build, in a run whose worst native one took 16.4 s.
The second build's parts were not timed separately. Its buffer combined almost nothing in the WAL, because SQLite writes a frame's page before
its header; that was the wrong guess that the third corrects.

Why the buffer loses nothing:

- Only the confirmed file is buffered. The queue, with every write of the user, goes to the browser at once.
- A sync writes the buffer first, and SQLite orders its WAL and its file only by syncs. Between two syncs, the WAL's checksums allow any order.
- The buffer is written before any output reaches a tab, so an unsynced batch of a download survives a tab's crash.
- If the browser refuses the buffer, it stays and is still read, and the next sync fails. The cost: while the quota is exhausted, a small
  checkpoint cannot be stored either, even if it would fit, until the store is opened again.

A test kills the browser during a download and after it, and compares all rows, read offline, with the database.

## Half of the download was the benchmark

A profile showed the worker idle for 40% of a download, evenly spread. The first suspect was the node's window, which was wide open. The benchmark
ran under Playwright, which attaches a debugger to the worker and copies every WebSocket message, and through the tests' proxy, in the same Node.js
process. Without both, the chosen build's download went from 1,874 to 964 ms (native: 713 and 539), in one run each. So the benchmark now drives
Chromium over a pipe and attaches to nothing but the page. The table above was measured that way, and the earlier sections were not.

## What remains

Of the worker's 1.1 s of work in a profiled download, flushes are 0.24 s, writes 0.10 and zstd 0.15. Every byte is written twice, to the WAL and
to the file. In a profiled opening of 315 ms, the module is ready at 90 ms. The rest is the first run of each function, which V8 compiles
at its first call: the same code takes less than half as long after a reload.
Not tried: writing a set's pages outside the WAL, moving the ICU data out of the module, and a second worker that compiles ahead.
