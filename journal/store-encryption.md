# Encrypting a device's store

| Option | Result |
|---|---|
| SQLCipher | Tried. After damage to one page it failed with `out of memory` where a plain store recovers. It added 4 MB on Android. The repair of [the schema](schema-copy.md) also reads pages below it, and a wrong key looks like damage. |
| An authenticated cipher per page | Not built. Its reserved bytes change every page's layout, so an existing store needs a second copy, for which a tablet may have no room. A browser cannot rename that copy into place. |
| **A cipher below SQLite that keeps lengths** | Chosen. SQLite and the repairs see the same bytes as without a key. It does not authenticate. |

With XTS, a block's ciphertext depends only on that block and its position. A WAL frame ends within a sector, so appending
rewrites the sector's earlier bytes, and with XTS it rewrites them unchanged. A wide-block cipher would let a torn write damage a committed frame.

The key encrypts the data itself. A wrapped data key would change in an instant, but the old key and an old copy of the key
file would still decrypt everything. One conversion in place then serves both the first encryption and a change of the key.

Natively the cipher is a VFS around SQLite's own, which needs unsafe code. In WebAssembly it is inside the SDK's file, because
that file system reads WAL headers to claim quota, and combines writes.

## Review

A reader who had not written it compared `vfs.rs` and `raw_file.rs` with SQLite's contracts, and found no fault in the unsafe code: the file's
layout and alignment, a failed `xOpen`, short reads, the files of `VACUUM`, and the order in which the descriptors of a conversion close.

**Found.** Without authentication, only checksums keep damage off the screen, and retained rows had none. A flipped bit changed a shown value
without a key, and with one it replaces 16 bytes, which a UUID or a `bytea` accepts. They now have a checksum. A test flips a bit in each used byte or block of the rows' tables.

**The mode stays our own 25 lines,** over the `aes` crate. RustCrypto's `xts` is an empty placeholder, `xts-mode` is 14 times slower, and ring has no XTS.
A property test compares the output with that of `xts-mode`.

Two findings need two faults at once, and were fixed later: [damage to the key file](bugs/damaged-key-file-encrypted-a-chunk-twice.md), and
[an opening without it](bugs/opening-without-key-deleted-the-log.md).

## Wrong guesses

- The first native VFS crashed. Its file had a `u128`, which needs an alignment of 16, and SQLite gives 8. A constant assertion now checks that.
- The crate `xts-mode` calls AES once per block. It encrypted 20 MB in 168 ms, and one call per page takes 12 ms. With the crate, a key made a million
  rows take 3.3 times as long natively and 8 times in Chromium, on a loaded machine. Now it is 1.2 and 3 times. The crate remains as the tests' reference.

## WebAssembly

Its AES is in software, at 80 MB/s. `opt-level = 3` and `+simd128` changed that by less than the noise, AES-128 gave 110 MB/s and ChaCha12 270. WebCrypto is asynchronous, so
a VFS cannot call it. That left the bytes: a set of 30 MB passed 213 MB through the cipher before it was current in Node.js.

| Change | Through the cipher | CPU without a key | With one |
|---|---|---|---|
| Before | 213 MB | 1.57 to 1.76 s | 4.2 to 5.0 s |
| Node.js queues background work with `setImmediate` | 114 MB | 1.13 to 1.27 s | 2.6 to 3.0 s |
| The first 2 MB of the WAL are cached as plaintext | 77 MB, by subtraction | 1.02 to 1.14 s | 2.2 to 2.3 s |

These are three downloads of a million rows each, with and without a key in turn, at a load of 70. The builds did not alternate.
**Wrong guess:** that it was all the cipher. Node.js runs up to 1,000 messages of a `MessageChannel` before it reads a socket, so the set's confirmation waited for its index and its parity.

## Not done

- A key still doubles a download's time in WebAssembly, where each page is encrypted for the WAL and again for the file. Node.js could use OpenSSL's AES.
- The SDKs were timed only on a loaded machine.
- The deterministic simulation, the full-disk reproducers and the fleet run without a key.
- A conversion reports no progress, and does not release the reserve on a full native disk.
- Keys are not erased from memory.

## Each SDK with and without a key

These are medians without and with `MUSTER_BENCHMARK_ENCRYPTED=1`, in milliseconds. The first four rows are three rounds of [the web SDK's
benchmark](../docs/web-sdk.md#performance), and the others one run of `cargo xtask benchmark-mobile --dev`. Native code had the dev profile.
**The machine had two to four times as many running threads as cores,** and fewer with the key, so the figures only rank the SDKs.

| Without a key, with one | Write to screen | First opening, to the confirmed list | Download of a million rows |
|---|---|---|---|
| `muster device` | 6.0, 4.9 | 186, 193 | 1,340, 1,340 |
| React Native's package, on V8 | 6.7, 5.1 | 120, 189 | 1,720, 1,590 |
| Node.js | 15, 12 | 820, 670 | 1,810, 2,540 |
| Chromium | 26, 25 | 2,010, 1,560 | 3,600, 4,410 |
| Rust | 3.7, 3.6 | | 1,430, 1,420 |
| Swift | 5.0, 4.3 | | 1,170, 1,650 |
| Kotlin | 11.5, 6.3 | | 2,420, 1,220 |
