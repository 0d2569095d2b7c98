# `cargo xtask pack-react-native` adds MusterCore of the Swift package, and the native library.
package = JSON.parse(File.read(File.join(__dir__, '..', 'package.json')))

Pod::Spec.new do |spec|
  spec.name = 'MusterReactNative'
  spec.version = package['version']
  spec.summary = package['description']
  spec.license = package['license']
  # CocoaPods requires these three, and uses none of them for a local pod.
  spec.author = 'Muster'
  spec.homepage = 'https://muster.invalid'
  spec.source = { git: '' }
  spec.platforms = { ios: '15.1' }
  spec.swift_version = '5.9'
  spec.static_framework = true
  spec.source_files = '*.swift'
  spec.vendored_frameworks = 'muster_mobileFFI.xcframework'
  spec.frameworks = 'Network', 'Security'
  spec.dependency 'ExpoModulesCore'
  spec.pod_target_xcconfig = { 'DEFINES_MODULE' => 'YES' }
end
