# Node.js SDK

The web SDK failed in Node.js with `navigator is not defined`. Both options had passed a smoke test.

| Option | For | Against |
|---|---|---|
| A native module from UniFFI's bindings | Native SQLite and TLS with early data | A binary per platform, a generator that cannot read UniFFI 0.33, and a second implementation of the TypeScript API |
| **The web SDK's module in a worker thread** | One package and one API. Node.js has `BroadcastChannel` between threads, so the tab and the hub are unchanged. | WebSocket only, and a browser's speed |

`Platform` and `Host` are what differs. [React Native](mobile-sdks.md) needs a native module, because Hermes has no WebAssembly.

Node.js has no `flock`. A file with a process id fails between containers and after the reuse of an id, and an abstract socket
excludes only one network namespace. One socket with a fixed name has a race between two processes that both find it stale.
So each contender listens on its own socket in the directory, and then tries the others'.
