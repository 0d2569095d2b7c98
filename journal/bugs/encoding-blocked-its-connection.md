# The encoding of a large list blocked its connection

**Found by** a model that wrote the missing test of the keepalives in `list-copied-for-each-slow-device.md`.

**How it showed.** While a stalled disk held up the encoding of 20 MB lists, a device lost 13 connections in two minutes.

**Cause.** The encoding thread holds the connection's multiplexer, behind a blocking mutex. The next frame from the device made the connection's task
block on it. That stopped the keepalives, and took one of the threads that all connections share. So did each reconnect of that device.

**Fix.** The mutex is asynchronous. A connection that ends meanwhile saves its unfinished transfers in a task.

**Limit.** A stalled disk still blocks those threads when they read a transfer's file or write the log. Devices then treat the node as paused, and go to another.

**Cost.** An asynchronous lock in place of a blocking one for each batch of frames. It was not measured.

**Test.** `stalled_encoding_drops_connections.py`.
