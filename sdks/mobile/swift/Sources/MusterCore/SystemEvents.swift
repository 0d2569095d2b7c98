import Foundation

#if canImport(Network)
    import Network
#endif
#if canImport(UIKit)
    import UIKit
#endif

/// Makes the process's clients reconnect at once when the network changes or the application returns to the foreground.
/// Only the first call has an effect.
public func observeSystemEvents() {
    _ = observers
}

nonisolated(unsafe) private let observers: [Any] = {
    #if canImport(Network)
        let monitor = NWPathMonitor()
        monitor.pathUpdateHandler = { _ in notifyNetworkChange() }
        monitor.start(queue: .global())
        #if canImport(UIKit)
            let name = UIApplication.willEnterForegroundNotification
            return [monitor, NotificationCenter.default.addObserver(forName: name, object: nil, queue: nil) { _ in notifyNetworkChange() }]
        #else
            return [monitor]
        #endif
    #else
        // The core itself watches the interfaces of Linux.
        return []
    #endif
}()
