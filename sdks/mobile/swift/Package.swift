// swift-tools-version:6.0
// `cargo xtask pack-swift` adds the generated bindings and the native library to a copy of this package.
import PackageDescription

#if os(macOS)
    let nativeLibrary = Target.binaryTarget(name: "muster_mobileFFI", path: "muster_mobileFFI.xcframework")
    let linkerSettings: [LinkerSetting] = [.linkedFramework("Network"), .linkedFramework("Security")]
#else
    let nativeLibrary = Target.systemLibrary(name: "muster_mobileFFI")
    let linkerSettings: [LinkerSetting] = [.linkedLibrary("muster_mobile")]
#endif

let package = Package(
    name: "Muster",
    platforms: [.iOS(.v15), .macOS(.v12)],
    products: [.library(name: "Muster", targets: ["Muster"])],
    targets: [
        nativeLibrary,
        .target(name: "MusterCore", dependencies: ["muster_mobileFFI"], linkerSettings: linkerSettings),
        .target(name: "Muster", dependencies: ["MusterCore"]),
    ]
)
