//! One module per subcommand. The doc comment of each `Arguments` is its help text.

mod device;
mod serve;
mod token;

#[derive(clap::Subcommand)]
pub enum Command {
    Device(device::Arguments),
    Serve(serve::Arguments),
    Token(token::Arguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Device(arguments) => block_on(device::run(arguments)),
            Self::Serve(arguments) => block_on(serve::run(arguments)),
            Self::Token(arguments) => token::run(arguments),
        }
    }
}

/// Runs a command on a multi-threaded runtime, and does not wait for its blocking tasks afterwards.
fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(command);
    runtime.shutdown_background();
    result
}
