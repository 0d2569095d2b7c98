# A large list was kept once for each slow device

Found by the independent test of overload, by a model.

**How it showed.** 80 devices on 20 kB/s links opened one list of 30 MB, and the node took 3.3 GB.

**Cause.** Each connection encoded its update at once, on an unbounded number of threads, and kept the frame until the
link had carried it. No budget counted either.

**Fix.** Encoding takes permits by bytes, with separate budgets for small and large updates, and the connection sends
keepalives meanwhile. `FrameStore` keeps equal frames once, and writes frames beyond its memory budget to files. One
checkpoint has at most 64 MB of large updates, and a view no longer caches a large delta.

**Rejected.** Making a transfer wait for memory: a few slow links would hold the budget for half an hour, and fast
devices would wait behind them. Sharing by the transfer's id: that is a 64-bit hash which a tenant could make collide
with another tenant's frame.

**Cost.** One more hash and copy of each frame over 16 kB. Large updates queue in a storm. A device of protocol 1 gets
whole frames, which cannot go to a file, so it is told to retry while the budget is used up. So is any device when the
disk is full too.

**Tests.** `shared_list_is_copied_for_each_slow_device.py`; `distinct_lists_for_slow_devices.py`; `stalled_encoding_drops_connections.py`;
`frames_are_shared_then_kept_in_files_and_then_refused`.
