<?xml version="1.0" encoding="utf-8"?>
<manifest xmlns:android="http://schemas.android.com/apk/res/android">
    <uses-permission android:name="android.permission.INTERNET" />
    <uses-permission android:name="android.permission.ACCESS_NETWORK_STATE" />
    <application>
        <provider
            android:name="muster.android.SystemEventProvider"
            android:authorities="${applicationId}.muster-system-events"
            android:exported="false" />
    </application>
</manifest>
