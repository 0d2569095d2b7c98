// swift-tools-version:6.0
// `cargo xtask test swift` builds a copy of it beside the packed package, as an application would.
import PackageDescription

let package = Package(
    name: "MusterTests",
    platforms: [.macOS(.v13)],
    dependencies: [.package(path: "../Muster")],
    targets: [.executableTarget(name: "MusterTests", dependencies: ["Muster"])]
)
