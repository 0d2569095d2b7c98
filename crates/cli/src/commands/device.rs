//! `muster device`.

mod files;
mod input;

use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use muster_client::{Catalog, Driver, EncryptionKey, Options};
use muster_device::json::{JsonAdapter, format_error};
use muster_device::{Output, WriteBasis};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tokio::sync::{mpsc, oneshot, watch};

use self::files::FileCopy;
use self::input::InputLines;
use crate::signals::listen_for_termination;

/// Run one device, driven by JSON lines on standard input, until that input ends.
#[derive(clap::Args)]
pub struct Arguments {
    /// The store's file. It is created if it does not exist.
    #[arg(long)]
    store: PathBuf,
    /// The ws:// or wss:// URL of a node. Give several for failover.
    #[arg(long = "url", required = true, num_args = 1..)]
    urls: Vec<String>,
    /// The device's JWT. Without one, it works offline until a set_token request.
    #[arg(long, env = "MUSTER_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// Encrypt the store with this key of 64 hexadecimal digits.
    #[arg(long, env = "MUSTER_ENCRYPTION_KEY", hide_env_values = true)]
    encryption_key: Option<String>,
    /// If the store has this key, change it to --encryption-key.
    #[arg(long, env = "MUSTER_PREVIOUS_ENCRYPTION_KEY", hide_env_values = true)]
    previous_encryption_key: Option<String>,
    /// Trust the certificates in this PEM file instead of Mozilla's root certificates.
    #[arg(long)]
    root_certificate: Option<PathBuf>,
    /// Use this compiled catalog (JSON) instead of the node's newest one.
    #[arg(long)]
    catalog: Option<PathBuf>,
    /// Do not connect until a set_online request.
    #[arg(long)]
    offline: bool,
    /// A result of a large set with more rows has only the first ones; get_page reads the others.
    #[arg(long, default_value_t = 100_000)]
    result_row_count_max: u64,
    /// The size of the attachments that the device keeps although the server has them.
    #[arg(long, default_value_t = 1024)]
    attachment_cache_mb: u32,
}

/// How long the last lines wait for a reader after a signal.
const PRINT_TIMEOUT: Duration = Duration::from_secs(2);

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let mut termination = std::pin::pin!(listen_for_termination()?);
    let context = format!("cannot open the store {}", arguments.store.display());
    let mut driver = Driver::open(create_options(arguments)?).await.context(context)?;
    let mut adapter = JsonAdapter::default();
    let (basis_sender, printed_basis) = watch::channel(driver.get_basis());
    let mut lines = InputLines::start(printed_basis);
    let mut has_input = true;
    let mut printer = Printer::start(basis_sender);
    let mut refusal = None;
    // No line is read during a copy, so the responses keep their order.
    let (mut copy, mut is_copy_waiting) = (None::<FileCopy>, false);
    let is_terminated = loop {
        let mut output_lines = Vec::from_iter(refusal.take());
        while let Some(mut output) = driver.poll_output() {
            if let (true, Some(running), Output::Response(response)) =
                (is_copy_waiting, &mut copy, &output)
            {
                is_copy_waiting = false;
                let Some(response) = running.handle_response(response.clone()) else { continue };
                adapter.expect_response(running.id.take());
                (copy, output) = (None, Output::Response(response));
            }
            output_lines.extend(adapter.format_output(&output));
        }
        tokio::select! {
            biased;
            result = printer.print_lines(output_lines, driver.get_basis()) => result?,
            () = &mut termination => break true,
        }
        if !has_input && adapter.get_unanswered_count() == 0 {
            break false;
        }
        let accepts_request = has_input && !driver.is_busy() && copy.is_none();
        let can_copy = !is_copy_waiting && !driver.is_busy() && adapter.get_unanswered_count() == 0;
        tokio::select! {
            () = &mut termination => break true,
            input = driver.wait_for_input() => driver.handle_input(input).await,
            Some(running) = std::future::ready(copy.as_mut()), if can_copy => match running.create_request() {
                Ok(request) => {
                    is_copy_waiting = true;
                    driver.handle_request(request).await
                }
                Err(error) => refusal = copy.take().map(|item| format_error(&item.id, &error)),
            },
            line = lines.read_line(), if accepts_request => match line? {
                None => has_input = false,
                Some((line, _)) if line.trim_ascii().is_empty() => {}
                Some((line, basis)) => match FileCopy::parse(&line).ok_or_else(|| adapter.parse_request(&line)) {
                    Ok(started) => copy = Some(started),
                    Err(Ok(request)) => driver.handle_request(request.with_basis(basis)).await,
                    Err(Err(line)) => refusal = Some(line),
                },
            },
        }
    };
    driver.close().await;
    let deadline = async {
        if !is_terminated {
            termination.await;
        }
        tokio::time::sleep(PRINT_TIMEOUT).await
    };
    tokio::select! {
        result = printer.finish() => result,
        () = deadline => Ok(()),
    }
}

/// The error does not repeat `text`, as that of a clap parser would.
fn parse_key(text: String) -> anyhow::Result<EncryptionKey> {
    let bytes = hex::decode(text).ok().filter(|candidate| candidate.len() == 32);
    Ok(EncryptionKey::from_bytes(
        &bytes.context("an encryption key must be 64 hexadecimal digits")?,
    )?)
}

fn create_options(arguments: Arguments) -> anyhow::Result<Options> {
    let mut options = Options::new(arguments.store, arguments.urls, arguments.token);
    options.storage.result_row_count_max = arguments.result_row_count_max;
    options.storage.attachment_cache_size = u64::from(arguments.attachment_cache_mb) << 20;
    options.is_online = !arguments.offline;
    options.encryption_key = arguments.encryption_key.map(parse_key).transpose()?;
    options.previous_encryption_key =
        arguments.previous_encryption_key.map(parse_key).transpose()?;
    if let Some(path) = arguments.root_certificate {
        options.root_certificates = CertificateDer::pem_file_iter(&path)
            .and_then(Iterator::collect)
            .with_context(|| format!("cannot read certificates from {}", path.display()))?;
        anyhow::ensure!(
            !options.root_certificates.is_empty(),
            "{} contains no PEM certificate",
            path.display()
        );
    }
    if let Some(path) = arguments.catalog {
        let context = || format!("cannot read a catalog from {}", path.display());
        let json = std::fs::read(&path).with_context(context)?;
        options.catalog = Some(Catalog::from_json(&json).with_context(context)?);
    }
    Ok(options)
}

/// Writes to standard output on its own thread. A device that waited for a slow reader would let its
/// results become stale, and would then print each of them again.
struct Printer {
    sender: mpsc::Sender<(String, WriteBasis)>,
    /// The last one that `sender` has got.
    basis: WriteBasis,
    result: oneshot::Receiver<std::io::Result<()>>,
}

impl Printer {
    /// The device waits if the reader is this many calls of `print_lines` behind.
    const QUEUE_LENGTH: usize = 16;

    /// `printed_basis` changes before the lines are written, so that a write which answers them has it.
    fn start(printed_basis: watch::Sender<WriteBasis>) -> Self {
        let basis = *printed_basis.borrow();
        let (sender, mut receiver) = mpsc::channel::<(String, WriteBasis)>(Self::QUEUE_LENGTH);
        let (result_sender, result) = oneshot::channel();
        std::thread::spawn(move || {
            let mut texts = std::iter::from_fn(|| receiver.blocking_recv());
            result_sender.send(texts.try_for_each(|(text, basis)| {
                printed_basis.send_replace(basis);
                std::io::stdout().write_all(text.as_bytes())
            }))
        });
        Self { sender, basis, result }
    }

    async fn print_lines(
        &mut self,
        lines: Vec<serde_json::Value>,
        basis: WriteBasis,
    ) -> anyhow::Result<()> {
        let text: String = lines.iter().map(|line| muster_plan::format_json(line) + "\n").collect();
        if !text.is_empty() {
            self.sender
                .send((text, basis))
                .await
                .ok()
                .context("cannot write to standard output")?;
            self.basis = basis;
        } else if basis != self.basis && self.sender.capacity() == Self::QUEUE_LENGTH {
            // A basis without lines takes no room from a slow reader's, and the next call repeats it.
            self.basis = self.sender.try_send((text, basis)).map_or(self.basis, |()| basis);
        }
        Ok(())
    }

    async fn finish(self) -> anyhow::Result<()> {
        drop(self.sender);
        Ok(self.result.await??)
    }
}
