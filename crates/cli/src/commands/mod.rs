//! One module per subcommand. The doc comment of each `Arguments` is its help text.

mod check;
mod definitions;
mod deploy;
mod dev;
mod device;
mod devices;
mod generate;
mod grants;
mod inspect;
mod reject;
mod restore;
mod retire;
mod revocations;
mod revoke;
mod serve;
mod shards;
mod status;
mod token;
mod uninstall;
mod verify;
mod waiting;

#[derive(clap::Subcommand)]
pub enum Command {
    Check(check::Arguments),
    Generate(generate::Arguments),
    Definitions(definitions::Arguments),
    Deploy(deploy::Arguments),
    Dev(dev::Arguments),
    Device(device::Arguments),
    Devices(devices::Arguments),
    Grants(grants::Arguments),
    Inspect(inspect::Arguments),
    Reject(reject::Arguments),
    Restore(restore::Arguments),
    Retire(retire::Arguments),
    Revocations(revocations::Arguments),
    Revoke(revoke::Arguments),
    Serve(serve::Arguments),
    Shards(shards::Arguments),
    Status(status::Arguments),
    Token(token::Arguments),
    Uninstall(uninstall::Arguments),
    Verify(verify::Arguments),
    Waiting(waiting::Arguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Check(arguments) => block_on(check::run(arguments)),
            Self::Generate(arguments) => block_on(generate::run(arguments)),
            Self::Definitions(arguments) => block_on(definitions::run(arguments)),
            Self::Deploy(arguments) => block_on(deploy::run(arguments)),
            Self::Dev(arguments) => block_on(dev::run(arguments)),
            Self::Device(arguments) => block_on(device::run(arguments)),
            Self::Devices(arguments) => block_on(devices::run(arguments)),
            Self::Grants(arguments) => block_on(grants::run(arguments)),
            Self::Inspect(arguments) => block_on(inspect::run(arguments)),
            Self::Reject(arguments) => block_on(reject::run(arguments)),
            Self::Restore(arguments) => block_on(restore::run(arguments)),
            Self::Retire(arguments) => block_on(retire::run(arguments)),
            Self::Revocations(arguments) => block_on(revocations::run(arguments)),
            Self::Revoke(arguments) => block_on(revoke::run(arguments)),
            Self::Serve(arguments) => block_on(serve::run(arguments)),
            Self::Shards(arguments) => block_on(shards::run(arguments)),
            Self::Status(arguments) => block_on(status::run(arguments)),
            Self::Token(arguments) => token::run(arguments),
            Self::Uninstall(arguments) => block_on(uninstall::run(arguments)),
            Self::Verify(arguments) => block_on(verify::run(arguments)),
            Self::Waiting(arguments) => block_on(waiting::run(arguments)),
        }
    }
}

/// Runs a command on a multi-threaded runtime, and does not wait for its blocking tasks afterwards.
fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(command);
    muster_server::shut_down_runtime(runtime);
    result
}
