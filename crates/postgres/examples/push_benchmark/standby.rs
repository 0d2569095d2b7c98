//! Makes commits slow in the way that a distant standby does.

use std::time::Duration;

use anyhow::Result;
use muster_cluster::DatabaseCluster;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep_until};

/// Reconnects the standby through a proxy that delays its acknowledgements by `delay`.
pub async fn delay_standby(cluster: &DatabaseCluster, delay: Duration) -> Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let standby = cluster.get_psql(1);
    let connection = standby.run_sql("SHOW primary_conninfo")?;
    standby.run_sql(&format!(
        "ALTER SYSTEM SET primary_conninfo = '{} port={}'; SELECT pg_reload_conf()",
        connection.trim(),
        listener.local_addr()?.port()
    ))?;
    let port = cluster.get_psql(0).run_sql("SHOW port")?.trim().parse()?;
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(forward_connection(socket, port, delay));
        }
    });
    Ok(())
}

async fn forward_connection(standby: TcpStream, primary_port: u16, delay: Duration) -> Result<()> {
    let primary = TcpStream::connect(("127.0.0.1", primary_port)).await?;
    standby.set_nodelay(true)?;
    primary.set_nodelay(true)?;
    let (mut standby_reader, mut standby_writer) = standby.into_split();
    let (mut primary_reader, mut primary_writer) = primary.into_split();
    let (sender, mut receiver) = tokio::sync::mpsc::channel(1 << 16);
    tokio::spawn(async move { tokio::io::copy(&mut primary_reader, &mut standby_writer).await });
    tokio::spawn(async move {
        let mut buffer = [0; 4096];
        while let Ok(length @ 1..) = standby_reader.read(&mut buffer).await
            && sender.send((Instant::now() + delay, buffer[..length].to_vec())).await.is_ok()
        {
        }
    });
    while let Some((time, bytes)) = receiver.recv().await {
        sleep_until(time).await;
        primary_writer.write_all(&bytes).await?;
    }
    Ok(())
}
