# The distinct proofs of a backlog exceeded the frame

**Found by** the model that fixed [the repeated ones](attachment-proofs-exceeded-frame.md).

**How it showed.** A device never synced again after 150 offline writes that named hashes of as many queries, each with 60 kB of arguments.
8,000 files of up to 1 kB do the same, because such a file is its own proof.

**Cause.** The push window counted a write's arguments and dependencies, and not its proofs. All proofs of a window are one message.

**Fix.** Proofs count toward a push's 256 kB and the window's 1 MB. `mutate` refuses a single write whose proofs exceed 4 MB.

**Cost.** One indexed statement per push on a device that has attachments. A backlog with megabytes of proofs takes more round trips.

**Test.** `distinct_proofs_cases.py`.
