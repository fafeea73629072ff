//! `rivenhall completions`: prints a shell's completion script.

use anyhow::Result;
use clap::{Args, CommandFactory};
use clap_complete::Shell;

use crate::Cli;
use crate::output::print_line;

/// Print a completion script, as in: source <(rivenhall completions bash)
#[derive(Args)]
pub(crate) struct Arguments {
    shell: Shell,
}

pub(super) fn run(Arguments { shell }: Arguments) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Cli::command(), env!("CARGO_BIN_NAME"), &mut script);
    print_line(String::from_utf8(script)?.trim_end())
}
