use crate::application::{ApplicationArguments, describe_catalog};

/// Compile an application against a database, and change nothing.
///
/// Prints each refusal and warning with its file, line and fix, and then the lines that
/// access.conf may lack. The exit status is 1 if a definition is refused.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    application: ApplicationArguments,
    /// Also print who evaluates each definition, and what that costs.
    #[arg(long)]
    explain: bool,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let catalog = arguments.application.compile().await?.0.catalog;
    if arguments.explain {
        print!("{}", muster_catalog::explain_catalog(&catalog));
    }
    println!("checked {}", describe_catalog(&catalog));
    Ok(())
}
