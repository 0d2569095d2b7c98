//! A reload of React Native closes every store of the process, so this test has a process of its own.

use std::time::{Duration, Instant};

use futures_util::FutureExt;
use muster_mobile::{call_bridge, close_bridge};
use serde_json::json;

#[tokio::test]
async fn reload_during_an_opening_releases_the_store() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("store");
    let call = json!({"method": "open", "storePath": path, "urls": ["ws://127.0.0.1:1"], "isOnline": false});
    let mut opening = Box::pin(call_bridge(call.to_string()));
    let early_result = opening.as_mut().now_or_never();
    close_bridge();
    if early_result.is_none() {
        opening.await;
    }

    let deadline = Instant::now() + Duration::from_secs(30);
    loop {
        let result = call_bridge(call.to_string()).await;
        if !result.contains("error") {
            return;
        }
        assert!(result.contains("store_in_use") && Instant::now() < deadline, "{result}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
