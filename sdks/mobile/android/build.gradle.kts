// `cargo xtask pack-android` adds the Kotlin SDK, its bindings and the native libraries to a copy of this module.
plugins { id("com.android.library") }

// Version 9 of Android's plugin compiles Kotlin itself.
if (extensions.findByName("kotlin") == null) apply(plugin = "org.jetbrains.kotlin.android")

android {
    namespace = "muster.android"
    compileSdk = 35
    defaultConfig {
        // The SDK uses `java.time`.
        minSdk = 26
        consumerProguardFiles("consumer-rules.pro")
    }
    compileOptions {
        sourceCompatibility = JavaVersion.VERSION_17
        targetCompatibility = JavaVersion.VERSION_17
    }
}

dependencies {
    api("org.jetbrains.kotlinx:kotlinx-coroutines-android:1.10.2")
    implementation("net.java.dev.jna:jna:5.17.0@aar")
}
