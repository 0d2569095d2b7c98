//! Puts a [`Link`] in front of a server's port.

use std::io;
use std::net::Ipv4Addr;

use muster_cluster::PortReservation;
use tokio::net::TcpListener;
use tokio::task::JoinSet;

use super::Link;

/// Invariant: the proxies stop accepting connections when this is dropped.
#[derive(Default)]
pub struct Proxies {
    tasks: JoinSet<()>,
    ports: Vec<PortReservation>,
}

impl Proxies {
    /// Returns a port of `address` whose connections reach `target_port` through `link`.
    pub fn add_proxy(
        &mut self,
        link: &Link,
        address: Ipv4Addr,
        target_port: u16,
    ) -> io::Result<u16> {
        let reservation = PortReservation::reserve().map_err(io::Error::other)?;
        let port = reservation.get_port();
        let socket = tokio::net::TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind((address, port).into())?;
        let listener = socket.listen(1_024)?;
        self.tasks.spawn(forward_connections(listener, link.clone(), address, target_port));
        self.ports.push(reservation);
        Ok(port)
    }
}

async fn forward_connections(
    listener: TcpListener,
    link: Link,
    address: Ipv4Addr,
    target_port: u16,
) {
    while let Ok((stream, _)) = listener.accept().await {
        let link = link.clone();
        tokio::spawn(async move {
            stream.set_nodelay(true)?;
            link.attach(stream, &address.to_string(), target_port).await
        });
    }
}
