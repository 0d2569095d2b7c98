use muster_postgres::SolitaryMutation;

use crate::application::{Application, ApplicationArguments, describe_catalog};

/// Compile an application against a database, and change nothing.
///
/// Prints each refusal and warning with its file, line and fix, and then the lines that
/// access.conf may lack, and the mutations whose writes commit alone. The exit status is 1 if a definition is refused.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    application: ApplicationArguments,
    /// Also print who evaluates each definition, and what that costs.
    #[arg(long)]
    explain: bool,
}

fn print_solitary_mutation(mutation: &SolitaryMutation) {
    let SolitaryMutation { name, function_names, obstacles } = mutation;
    let reason = match obstacles.is_empty() {
        false => obstacles.join(", and "),
        true => format!(
            "a function could observe its transaction. If these tolerate a device's other writes in it, declare\n  \
             -- shared transaction: {}",
            Vec::from_iter(
                function_names.iter().map(|name| muster_catalog::format_identifier(name))
            )
            .join(", ")
        ),
    };
    eprintln!("note: each write of {name} commits alone, because {reason}");
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (Application { catalog, .. }, mut client) = arguments.application.compile().await?;
    if arguments.explain {
        print!("{}", muster_catalog::explain_catalog(&catalog));
    }
    match muster_postgres::list_solitary_mutations(&mut client, &catalog).await {
        Ok(mutations) => mutations.iter().for_each(print_solitary_mutation),
        Err(error) => eprintln!("note: cannot tell which mutations commit alone: {error}"),
    }
    println!("checked {}", describe_catalog(&catalog));
    Ok(())
}
