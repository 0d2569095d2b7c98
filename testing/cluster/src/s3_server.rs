//! A private S3 server for one test: SeaweedFS, on the loopback interface.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::path::PathBuf;
use std::time::Duration;

use crate::cache::{get_cache_directory, lock_file};
use crate::error::{IoContext, Result};
use crate::tools::{create_conda_environment, install_once};
use crate::{PortReservation, ProcessOptions, SupervisedProcess, TemporaryDirectory, wait_until};

const VERSION: &str = "4.18";
const BUCKET: &str = "muster";
const ACCESS_KEY: &str = "muster-test-key";
const SECRET_KEY: &str = "muster-test-secret";
const START_TIMEOUT: Duration = Duration::from_secs(120);
/// Each has an HTTP port and a gRPC port.
const SERVICES: [&str; 4] = ["s3", "filer", "master", "volume"];

pub struct S3Server {
    process: SupervisedProcess,
    /// In the order of `SERVICES`.
    ports: Vec<[PortReservation; 2]>,
    _directory: TemporaryDirectory,
}

impl S3Server {
    /// Installs SeaweedFS from conda-forge into the cache directory, unless it is there.
    pub fn install() -> Result<PathBuf> {
        let tools = get_cache_directory("tools")?;
        let _lock = lock_file(&tools.join("seaweedfs.lock"))?;
        let directory = tools.join(format!("seaweedfs-{VERSION}"));
        install_once(&directory, || {
            create_conda_environment(&directory, &format!("seaweedfs={VERSION}"))
        })?;
        Ok(directory.join("bin/weed"))
    }

    pub fn start() -> Result<Self> {
        let directory = TemporaryDirectory::create()?;
        let path = directory.get_path().display();
        let identities = format!(
            r#"{{"identities": [{{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
                "credentials": [{{"accessKey": "{ACCESS_KEY}", "secretKey": "{SECRET_KEY}"}}]}}]}}"#
        );
        std::fs::write(format!("{path}/s3.json"), identities)
            .with_action(|| format!("write to {path}"))?;
        let fixed = "server -ip=127.0.0.1 -master.peers=none -master.telemetry=false -master.volumeSizeLimitMB=512
            -volume.max=32 -volume.minFreeSpace=0 -filer -s3 -s3.port.iceberg=0";
        let mut arguments = Vec::from_iter(fixed.split_whitespace().map(str::to_owned));
        arguments.extend([
            format!("-dir={path}"),
            format!("-s3.config={path}/s3.json"),
            format!("-s3.localSocket={path}/s3.sock"),
            format!("-filer.localSocket={path}/filer.sock"),
        ]);
        let mut ports = Vec::new();
        for service in SERVICES {
            let pair = [PortReservation::reserve()?, PortReservation::reserve()?];
            arguments.push(format!("-{service}.port={}", pair[0].get_port()));
            arguments.push(format!("-{service}.port.grpc={}", pair[1].get_port()));
            ports.push(pair);
        }
        let process = SupervisedProcess::start(ProcessOptions {
            name: "seaweedfs".into(),
            program: Self::install()?,
            arguments: arguments.iter().map(Into::into).collect(),
            log_path: directory.get_path().join("log"),
            ..ProcessOptions::default()
        })?;
        let mut server = Self { process, ports, _directory: directory };
        server.wait_until_ready()?;
        Ok(server)
    }

    pub fn get_port(&self) -> u16 {
        self.ports[0][0].get_port()
    }

    /// The URL of the bucket.
    pub fn get_url(&self) -> String {
        format!("s3://{BUCKET}")
    }

    /// The start of a command line that gives a client the server's credentials and no others, so
    /// that it asks no metadata service for any. `port` is the server's or that of a proxy.
    pub fn create_wrapper(&self, port: u16) -> Vec<String> {
        let inherited = std::env::vars_os().filter_map(|(name, _)| name.into_string().ok());
        let removals =
            inherited.filter(|name| name.starts_with("AWS_")).map(|name| format!("--unset={name}"));
        let variables = [
            format!("AWS_ENDPOINT=http://127.0.0.1:{port}"),
            format!("AWS_ACCESS_KEY_ID={ACCESS_KEY}"),
            format!("AWS_SECRET_ACCESS_KEY={SECRET_KEY}"),
            "AWS_ALLOW_HTTP=true".into(),
            "NO_PROXY=127.0.0.1".into(),
        ];
        ["env".into()].into_iter().chain(removals).chain(variables).collect()
    }

    /// Sends SIGKILL.
    pub fn kill(&mut self) -> Result<()> {
        self.process.kill()
    }

    pub fn restart(&mut self) -> Result<()> {
        self.process.restart()?;
        self.wait_until_ready()
    }

    /// `None` if the bucket has no object `name`.
    pub fn read_object(&self, name: &str) -> Option<Vec<u8>> {
        self.request_filer("GET", name).ok().flatten()
    }

    fn wait_until_ready(&mut self) -> Result<()> {
        // Writing an object also creates the bucket.
        wait_until("SeaweedFS accepts a write", START_TIMEOUT, || {
            self.process.check_running()?;
            let is_listening = TcpStream::connect((Ipv4Addr::LOCALHOST, self.get_port())).is_ok();
            Ok(is_listening && matches!(self.request_filer("PUT", "ready"), Ok(Some(_))))
        })
    }

    /// The body of a successful response. The filer needs no signature.
    fn request_filer(&self, method: &str, name: &str) -> std::io::Result<Option<Vec<u8>>> {
        let mut stream = TcpStream::connect((Ipv4Addr::LOCALHOST, self.ports[1][0].get_port()))?;
        stream.set_read_timeout(Some(START_TIMEOUT))?;
        let request =
            format!("{method} /buckets/{BUCKET}/{name} HTTP/1.0\r\nContent-Length: 1\r\n\r\n1");
        stream.write_all(request.as_bytes())?;
        let mut response = Vec::new();
        stream.read_to_end(&mut response)?;
        let header_end = response.windows(4).position(|bytes| bytes == b"\r\n\r\n");
        Ok(header_end
            .filter(|_| response.starts_with(b"HTTP/1.0 2"))
            .map(|end| response.split_off(end + 4)))
    }
}
