# The roofline of a storm

What one reconnect of a Wicklow device costs at each stage, against what the hardware allows. The device brings 59 mutations, which change about 68 rows, and resumes
30 queries.

## Method

- **Node:** `perf record -e cpu-clock --call-graph dwarf` on both nodes for 8 s of `storm.toml`, cut to 500 devices and 2 million rows, with the relay. 426 devices reconnected,
  with 40 kB each, and the checker passed. Each of 3,830 samples went to the first stage that its stack names. Both nodes hold most views, so they apply each change twice. It is one run
  on a busy machine. The full-size T1 costs the nodes 21.6 ms per device, against 9.0 here; it has three times the bytes, slower machines and ten times as long a window.
- **Primary:** `push_benchmark`, as in `push-throughput.md` and `change-stream.md`, and the same profile of its backends and its walsender on PostgreSQL 18.
- **Limits:** `openssl speed` and `pg_test_fsync` on the same EPYC guest. "Estimate" assumes 0.1 us per cache miss and 5 us per socket write.

## Stages

Times are CPU per device unless stated. A share is of the nodes' CPU, or of the primary's when it is saturated.

| Stage | Limit | Measured | Share |
|---|---|---|---|
| Handshake | 0.10 ms: two X25519 operations of 40 us and a P-256 signature of 24 us | 0.35 ms | 4% of the nodes |
| Token check | One Ed25519 verification, which takes OpenSSL 0.09 ms | 0.07 ms | 1% |
| Resume: finding 30 views | 0.03 ms (estimate: 10 misses each) | 0.06 ms | 1% |
| Resume and later checkpoints: comparing versions | 0.1 ms (estimate: 10 misses per changed row, and a digest per query) | 1.09 ms | 12% |
| Push, on the node | 0.04 ms (estimate: 350 arguments to text) | 0.48 ms, and 0.36 in the connections that it shares with fetches | 9% |
| Push, on the primary | 5.5 ms: the statements alone, 87% of the profile below | 6.3 ms (106 us per mutation) | 86% of the primary |
| WAL | 70 kB (1.2 kB per mutation once pages have their images) and a flush of 0.19 ms | 220 kB just after a checkpoint; 0.1 to 0.3 ms in the standby's sender | 1% of the primary, without insertion |
| Decoding, on the primary | 0.5 ms: without the 46% that are system calls | 0.9 ms per slot | 11% of the primary |
| Decoding, on the nodes | 0.14 ms (estimate: 1 us per row on each node) | 0.63 ms | 7% of the nodes |
| View update | 0.4 ms (estimate: 10 misses in each of 3 views per row, on each node) | 2.33 ms, and 0.50 for fetches | 32% |
| Encoding | 0.25 ms (estimate: 120 kB through zstd at 500 MB/s) | 0.51 ms, and 0.16 for large sets | 7% |
| Fan-out | 0.01 ms of AES-GCM at 3.6 GB/s, and 5 us per frame | 0.57 ms | 6% |
| Socket reads, sessions, the scheduler | | 1.9 ms | 21% |
| Device commit, wall time | One fsync of 0.22 ms per checkpoint | 12 ms until the lists settle in the full-size T1, nearly all on light devices | 2% of the settle time |

No stage's CPU decides T1. Of its mean of 675 ms, the link alone takes 417 ms and backoff 100 ms. CPU decides the cases that saturate something.

## Inside a push

Shares of the backends' samples, before the last change of `push-throughput.md`:

| Work | Share | Can Muster avoid it? |
|---|---|---|
| Finding rows, writing them and their index entries | 36% | No |
| Foreign key checks | 16% | No. 7% check an unchanged key again, because the same transaction wrote the row before |
| The application's triggers | 6% | No |
| Starting each statement: plan cache, executor, CHECK constraints | 17% | Only with larger sets, which needs reordering or merging devices |
| The PL/pgSQL loop, savepoints and advisory locks | 9% | In part |
| Expressions that went through the executor after an error | 4% | Removed; it gained 2% |
| Zeroing new WAL segments, and page faults in shared memory | 9% | No. `min_wal_size` and huge pages should; neither was measured |
| Commit, planning and the rest | 4% | |

## The gaps, largest first

1. **The engine's thread** has 43% of the nodes' CPU, at 6 to 10 times its estimate, and is the only serial stage. It bounds T2. Row changes are 16% of the nodes' CPU, flushing
   views 10% and building checkpoints 10%, with no single function to remove.
2. **A slot per node** was the largest gap on the primary: 49 of 190 us with three nodes. The relay closed it.
3. **Commits behind a hot row** bound `storm.toml` while the primary is 57% busy. Nothing that keeps the default's guarantees helped (`push-throughput.md`).
4. **A push** is within 15% of its own SQL, so T5 scales only with shards or cores. On the virtual machines a write cost the primary about 300 us with two slots, against about 140 here; their
   dataset is 19 times larger, and their profile is led by buffer lookups and index comparisons.
