package muster.reactnative

import expo.modules.kotlin.exception.Exceptions
import expo.modules.kotlin.functions.Coroutine
import expo.modules.kotlin.modules.Module
import expo.modules.kotlin.modules.ModuleDefinition
import uniffi.muster_mobile.callBridge
import uniffi.muster_mobile.closeBridge

/** `NativeModule` of `sdks/web/src/native/device.ts`. */
class MusterModule : Module() {
    override fun definition() = ModuleDefinition {
        Name("Muster")
        Constant("directory") { (appContext.reactContext ?: throw Exceptions.ReactContextLost()).noBackupFilesDir.resolve("muster").path }
        AsyncFunction("call") Coroutine { call: String -> callBridge(call) }
        OnDestroy { closeBridge() }
    }
}
