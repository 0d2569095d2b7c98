//! Reads standard input on its own thread, so that a request has the basis of its arrival however long it waits.

use std::io::{self, BufRead, Read};

use bytes::{Buf, Bytes};
use muster_device::WriteBasis;
use tokio::sync::{mpsc, watch};

const CHUNK_SIZE_MAX: usize = 64 << 10;
/// The writer waits if the device is this many chunks behind.
const QUEUE_LENGTH: usize = 256;

pub struct InputLines {
    chunks: mpsc::Receiver<io::Result<(Bytes, WriteBasis)>>,
    /// What is left of the last chunk.
    rest: Option<(Bytes, WriteBasis)>,
    /// The start of the next line.
    line: Option<(Vec<u8>, WriteBasis)>,
}

impl InputLines {
    /// `printed_basis` is that of the last lines of standard output.
    pub fn start(printed_basis: watch::Receiver<WriteBasis>) -> Self {
        let (sender, chunks) = mpsc::channel(QUEUE_LENGTH);
        std::thread::spawn(move || {
            let mut buffer = vec![0; CHUNK_SIZE_MAX];
            loop {
                let chunk = match io::stdin().read(&mut buffer) {
                    Ok(0) => return,
                    Ok(size) => {
                        let basis = *printed_basis.borrow();
                        Ok((Bytes::copy_from_slice(&buffer[..size]), basis))
                    }
                    Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                    Err(error) => Err(error),
                };
                if sender.blocking_send(chunk).is_err() {
                    return;
                }
            }
        });
        Self { chunks, rest: None, line: None }
    }

    /// Cancel safe. The basis is that of the line's first byte.
    pub async fn read_line(&mut self) -> io::Result<Option<(Vec<u8>, WriteBasis)>> {
        loop {
            if let Some((rest, basis)) = self.rest.as_mut().filter(|(rest, _)| !rest.is_empty()) {
                let (line, _) = self.line.get_or_insert((Vec::new(), *basis));
                rest.reader().read_until(b'\n', line)?;
                if line.pop_if(|byte| *byte == b'\n').is_some() {
                    return Ok(self.line.take());
                }
            }
            self.rest = self.chunks.recv().await.transpose()?;
            if self.rest.is_none() {
                return Ok(self.line.take());
            }
        }
    }
}
