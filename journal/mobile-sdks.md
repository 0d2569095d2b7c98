# React Native, Swift and Android

No registry has an NDK, Xcode or Hermes as a library. So each design was judged by how little of it cannot be run here.

## React Native

| Option | For | Against |
|---|---|---|
| `uniffi-bindgen-react-native` over `CoreClient` | Generated JSI | It cannot read UniFFI 0.33, and builds for 9 minutes. `Client` would be written a second time in TypeScript. |
| A C++ TurboModule over a C interface | No Expo | A third native build, with unsafe code, whose registration cannot be compiled here |
| The device without I/O, with JavaScript's WebSocket | The browser's driver | SQLite and fsync on the JavaScript thread, and no early data |
| **An Expo module with one function of strings** | `Client`, `Link` and `Hub` are unchanged, so a new call of the web SDK needs no work. The native side is the Kotlin and Swift bindings, and 6 lines in each language. | It needs Expo's modules. Attachments cross as base64. |

`Hub` already allowed a late response, because a request can wait for the catalog. Its getters are synchronous, so each batch of lines
carries the status and the confirmations that follow it. The formatter of the lines moved from the WebAssembly crate into `device`.

The test context omits `crypto`, `BroadcastChannel`, `TextEncoder`, `ReadableStream` and WebAssembly, so a use of one in shared code fails a test.

## Swift

UniFFI's Swift calls ignore cancellation, which a `BGTask`'s expiration needs. A call that can wait without limit therefore runs in a
task of its own, and the caller stops waiting for it. The streams of the status use a call that returns each second, so none is left behind.

Two `AsyncSequence`s resume in separate jobs, and a list and its count could be drawn apart. `observe` calls all listeners in one job of the
main actor. It needs no Observation framework, which would have raised the minimum to iOS 17.

Debian 12 has no Swift, and that of Debian 13 needs a newer glibc. The compiler runs in a `debootstrap` root: 57 s to install, and 22 s to build the package and
its tests (one run each). The test program runs outside it with that root's loader, so it can start `psql` and `muster`.

## Network events

Android tells only Java about its networks. Calling `setOnline(true)` from the callback, as the manual used to say, undoes an application's own
`setOnline(false)`. The callbacks now reach the connector's `watch_network`, as the interfaces of Linux do.
