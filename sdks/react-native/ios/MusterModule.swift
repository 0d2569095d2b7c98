import ExpoModulesCore

/// `NativeModule` of `sdks/web/src/native/device.ts`.
public class MusterModule: Module {
    public func definition() -> ModuleDefinition {
        Name("Muster")
        Constant("directory") { FileManager.default.urls(for: .applicationSupportDirectory, in: .userDomainMask)[0].appendingPathComponent("muster").path }
        AsyncFunction("call") { (call: String) async -> String in await callBridge(call: call) }
        OnCreate { observeSystemEvents() }
        OnDestroy { closeBridge() }
    }
}
