# Pushes that wait for the application's advisory lock delay other devices

Found by an independent test, by a model. With 40 such devices and four connections, an unrelated write took 4.4 s, against 1.1 s with a row lock.

## Cause

The scheduler takes each wait for an advisory lock for one on another push's keys, and never preempts it.

## State

Open. Not attempted.

Tests: none. The finder's script compares times, which no test in CI may do.
