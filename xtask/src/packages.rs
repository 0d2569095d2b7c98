//! Assembles the Android library, the Swift package and the React Native package in `target/packages`.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use anyhow::{Context, ensure};

use crate::command::{create_cargo_command, create_command, get_repository_root, run_command};
use crate::{mobile, web};

/// Each ABI, its Rust target, and the name of its compiler in the NDK, which fixes the API level.
const ANDROID_TARGETS: [[&str; 3]; 3] = [
    ["arm64-v8a", "aarch64-linux-android", "aarch64-linux-android24-clang"],
    ["armeabi-v7a", "armv7-linux-androideabi", "armv7a-linux-androideabi24-clang"],
    ["x86_64", "x86_64-linux-android", "x86_64-linux-android24-clang"],
];
const APPLE_TARGETS: [&str; 3] =
    ["aarch64-apple-ios", "aarch64-apple-ios-sim", "aarch64-apple-darwin"];
const NDK_VARIABLE: &str = "ANDROID_NDK_HOME";
const FFI_MODULE: &str = "muster_mobileFFI";

pub fn pack_android() -> anyhow::Result<()> {
    let toolchain = find_ndk_toolchain()?;
    build_generator("dev")?;
    let directory = create_directory("android/muster")?;
    copy_directory("sdks/mobile/android", &directory)?;
    copy_directory("sdks/mobile/kotlin/src", &directory.join("src/main/java/muster"))?;
    add_android_core(&toolchain, &directory)?;
    println!("wrote the Gradle module {}", directory.display());
    Ok(())
}

pub fn pack_swift() -> anyhow::Result<()> {
    build_generator("release")?;
    let directory = create_directory("swift/Muster")?;
    assemble_swift_package("release", &directory)?;
    println!("wrote the Swift package {}", directory.display());
    Ok(())
}

/// It has Android's libraries if there is an NDK, and those of iOS on a Mac.
pub fn pack_react_native() -> anyhow::Result<()> {
    let is_mac = cfg!(target_os = "macos");
    let has_android = !is_mac || env::var_os(NDK_VARIABLE).is_some();
    let toolchain = has_android.then(find_ndk_toolchain).transpose()?;
    build_generator("dev")?;
    let directory = create_directory("react-native")?;
    copy_directory("sdks/react-native", &directory)?;
    let (android, ios) = (directory.join("android"), directory.join("ios"));
    if let Some(toolchain) = toolchain {
        copy_directory("sdks/mobile/android", &android)?;
        fs::remove_file(android.join("build.gradle.kts"))?;
        add_android_core(&toolchain, &android)?;
    } else {
        fs::remove_dir_all(android)?;
    }
    if is_mac {
        copy_directory("sdks/mobile/swift/Sources/MusterCore", &ios)?;
        add_xcframework(&add_swift_bindings("debug", &ios, &directory.join("headers"))?, &ios)?;
    } else {
        fs::remove_dir_all(ios)?;
    }
    web::pack_sdk()?;
    run_command(create_command("npm", "pack --pack-destination target").arg(directory))
}

/// The generator and the library of this machine are in `target/{profile_directory}`.
pub fn assemble_swift_package(profile_directory: &str, directory: &Path) -> anyhow::Result<()> {
    let sources = directory.join("Sources");
    copy_directory("sdks/mobile/swift/Sources", &sources)?;
    let manifest = get_repository_root().join("sdks/mobile/swift/Package.swift");
    fs::copy(manifest, directory.join("Package.swift"))?;
    let (core, module) = (sources.join("MusterCore"), sources.join(FFI_MODULE));
    let headers = add_swift_bindings(profile_directory, &core, &module)?;
    if cfg!(target_os = "macos") {
        return add_xcframework(&headers, directory);
    }
    let library = get_repository_root().join("target").join(profile_directory);
    fs::copy(library.join("libmuster_mobile.so"), directory.join("libmuster_mobile.so"))?;
    Ok(())
}

/// Returns the empty directory `target/packages/{name}`.
pub fn create_directory(name: &str) -> anyhow::Result<PathBuf> {
    let directory = get_repository_root().join("target/packages").join(name);
    if directory.exists() {
        fs::remove_dir_all(&directory)?;
    }
    fs::create_dir_all(&directory)?;
    Ok(directory)
}

/// Adds the contents of the repository's directory `source` to `destination`.
pub fn copy_directory(source: &str, destination: &Path) -> anyhow::Result<()> {
    fs::create_dir_all(destination)?;
    run_command(create_command("cp", &format!("-R {source}/.")).arg(destination))
}

fn build_generator(profile: &str) -> anyhow::Result<()> {
    let arguments = format!("build --profile {profile} --package muster-mobile --features bindgen");
    run_command(&mut create_cargo_command(&arguments))
}

/// Returns the library of the type `crate_type`. `rustup target add` installs a missing `target`.
fn build_library(
    target: &str,
    (crate_type, extension): (&str, &str),
    configure: impl FnOnce(&mut Command) -> &mut Command,
) -> anyhow::Result<PathBuf> {
    let mut command = create_cargo_command(&format!(
        "rustc --release --package muster-mobile --lib --crate-type {crate_type} --target {target}"
    ));
    run_command(configure(&mut command))?;
    Ok(get_repository_root().join(format!("target/{target}/release/libmuster_mobile.{extension}")))
}

/// Returns the directory of the NDK's compilers.
fn find_ndk_toolchain() -> anyhow::Result<PathBuf> {
    let ndk = env::var_os(NDK_VARIABLE)
        .with_context(|| format!("set {NDK_VARIABLE} to the directory of an Android NDK"))?;
    // The NDK has this name for the universal programs of macOS too.
    let host = if cfg!(target_os = "macos") { "darwin-x86_64" } else { "linux-x86_64" };
    let toolchain = std::path::absolute(ndk)?.join(format!("toolchains/llvm/prebuilt/{host}/bin"));
    ensure!(toolchain.is_dir(), "{NDK_VARIABLE} is no NDK: {} is missing", toolchain.display());
    Ok(toolchain)
}

/// Adds the bindings and the native libraries to the Gradle module `directory`.
fn add_android_core(toolchain: &Path, directory: &Path) -> anyhow::Result<()> {
    mobile::generate_bindings("debug", "kotlin", &directory.join("src/main/java"))?;
    for [abi, target, compiler] in ANDROID_TARGETS {
        let (compiler, suffix) = (toolchain.join(compiler), target.replace('-', "_"));
        let library = build_library(target, ("cdylib", "so"), |command| {
            command.env(format!("CARGO_TARGET_{}_LINKER", suffix.to_uppercase()), &compiler);
            command.env(format!("CC_{suffix}"), &compiler);
            command.env(format!("AR_{suffix}"), toolchain.join("llvm-ar"));
            // Android 15 can have pages of 16 kB.
            command.args(["--", "-Cstrip=symbols", "-Clink-arg=-Wl,-z,max-page-size=16384"])
        })?;
        let libraries = directory.join("src/main/jniLibs").join(abi);
        fs::create_dir_all(&libraries)?;
        fs::copy(library, libraries.join("libmuster_mobile.so"))?;
    }
    Ok(())
}

/// Writes the bindings to `sources`, and their C module to `headers`, which it returns.
fn add_swift_bindings(
    profile_directory: &str,
    sources: &Path,
    headers: &Path,
) -> anyhow::Result<PathBuf> {
    mobile::generate_bindings(profile_directory, "swift", headers)?;
    fs::rename(headers.join("muster_mobile.swift"), sources.join("Bindings.swift"))?;
    fs::rename(headers.join(format!("{FFI_MODULE}.modulemap")), headers.join("module.modulemap"))?;
    Ok(headers.into())
}

/// Moves `headers` into the framework.
fn add_xcframework(headers: &Path, directory: &Path) -> anyhow::Result<()> {
    let mut command = create_command("xcodebuild", "-create-xcframework -output");
    command.arg(directory.join(format!("{FFI_MODULE}.xcframework")));
    for target in APPLE_TARGETS {
        let library = build_library(target, ("staticlib", "a"), |command| {
            command
                .env("IPHONEOS_DEPLOYMENT_TARGET", "15.0")
                .env("MACOSX_DEPLOYMENT_TARGET", "12.0")
        })?;
        command.arg("-library").arg(library).arg("-headers").arg(headers);
    }
    run_command(&mut command)?;
    Ok(fs::remove_dir_all(headers)?)
}
