//! Parses the command line, with the checks that apply to every command.

use std::path::{Path, PathBuf};

use clap::{
    Arg, Command, Parser, ValueHint,
    builder::{PathBufValueParser, TypedValueParser},
};
use coreguard_runtime::{check_expanded, mask_secrets};

use crate::output::print_progress;

/// As [`Parser::parse`], but it refuses unexpanded paths, and its errors quote no secret key.
pub fn parse_arguments<T: Parser>() -> T {
    let matches = add_path_checks(T::command()).try_get_matches();
    matches.and_then(|matches| T::from_arg_matches(&matches)).unwrap_or_else(|error| {
        if !error.use_stderr() {
            error.exit();
        }
        print_progress(mask_secrets(error.to_string().trim_end()));
        std::process::exit(error.exit_code())
    })
}

/// A shell does not expand `--dir=~/net`, and a service manager expands no `~` at all.
fn add_path_checks(command: Command) -> Command {
    let check_path = |path: PathBuf| check_expanded(Path::new(""), &path).map(|()| path);
    let add_check = |argument: Arg| match argument.get_value_hint() {
        ValueHint::AnyPath => argument.value_parser(PathBufValueParser::new().try_map(check_path)),
        _ => argument,
    };
    command.mut_args(add_check).mut_subcommands(add_path_checks)
}
