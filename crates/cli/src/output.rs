//! Reports for a terminal or for a script.

use std::io::{self, Write};

use tabwriter::TabWriter;

#[derive(clap::Args)]
pub struct OutputArguments {
    /// Print the report as JSON.
    #[arg(long)]
    json: bool,
}

impl OutputArguments {
    /// `write_text` separates the columns of a table with tabs.
    pub fn print_report<T: serde::Serialize>(
        &self,
        report: &T,
        write_text: impl FnOnce(&mut dyn Write, &T) -> io::Result<()>,
    ) -> io::Result<()> {
        if self.json {
            return writeln!(io::stdout(), "{:#}", serde_json::json!(report));
        }
        let mut output = TabWriter::new(io::stdout());
        write_text(&mut output, report)?;
        output.flush()
    }
}
