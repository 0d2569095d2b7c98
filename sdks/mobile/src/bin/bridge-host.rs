//! Stands in for React Native's native module in tests. Each line of its input is a JSON array of a
//! number and a call, and each line of its output has that number and the call's result.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).build()?;
    for line in std::io::stdin().lines() {
        let (number, call): (u64, String) = serde_json::from_str(&line?)?;
        runtime.spawn(async move {
            println!("{}", serde_json::json!([number, muster_mobile::call_bridge(call).await]));
        });
    }
    Ok(())
}
