//! The command line as a whole, from which the help, the manual and the completions are made.

use std::ffi::OsString;

use clap::{CommandFactory, FromArgMatches};

use crate::{command, logs};

/// A parallel file system whose directories spread themselves over many servers.
#[derive(clap::Parser)]
#[command(name = "shoal", version, after_help = EXAMPLES)]
pub struct Cli {
    #[command(subcommand)]
    pub command: command::Command,
    #[command(flatten)]
    pub logs: logs::Options,
}

const EXAMPLES: &str = "\
Examples:
  shoal local up --dir /tmp/shoal --meta 4 --object 6 --mounts 2
  shoal bench checkpoint --config /tmp/shoal/client.toml --clients 200 --ranks 20000 --bytes 4096
  shoal local down --dir /tmp/shoal";

/// A command's verbs share its examples.
pub fn definition() -> clap::Command {
    Cli::command().mut_subcommands(|command| {
        let examples = command.get_after_help().cloned().unwrap_or_default();
        command.mut_subcommands(|verb| verb.after_help(examples.clone()))
    })
}

pub fn parse(words: impl IntoIterator<Item = OsString>) -> Result<Cli, clap::Error> {
    let (definition, mut words) = (definition(), Vec::from_iter(words));
    if words.get(1).is_some_and(|verb| verb == "find") {
        words = respell(definition.find_subcommand("find").expect("it is a command"), words);
    }
    Cli::from_arg_matches(&definition.try_get_matches_from(words)?)
}

/// Users of `find` and `lfs find` write `-name` for `--name`, and `!` before it for its opposite.
fn respell(find: &clap::Command, words: Vec<OsString>) -> Vec<OsString> {
    let option_named = |word: &OsString| {
        find.get_arguments().find_map(|option| {
            let long = option.get_long()?;
            let names = [format!("-{long}"), format!("--{long}")].into_iter();
            let mut names = names.chain(option.get_short().map(|it| format!("-{it}")));
            names.any(|name| *word == *name).then(|| (long, option.get_action().takes_values()))
        })
    };
    let (mut respelt, mut words) = (Vec::<OsString>::new(), words.into_iter().peekable());
    while let Some(word) = words.next() {
        let is_not = word == "!" || word == "-not";
        let negated = words.next_if(|next| is_not && option_named(next).is_some());
        let not = negated.as_ref().map_or("", |_| command::find::criteria::NOT);
        match option_named(negated.as_ref().unwrap_or(&word)) {
            Some((long, takes_value)) => {
                respelt.push(format!("--{not}{long}").into());
                respelt.extend(words.next_if(|_| takes_value));
            }
            None => respelt.push(word),
        }
    }
    respelt
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_command_has_examples_and_each_is_accepted() {
        let definition = definition();
        for command in definition.get_subcommands().chain([&definition]) {
            let help = command.get_after_help().unwrap().to_string().replace("\\\n", "");
            // Some arguments are looked up as they are parsed.
            let help = help.replace("login1:", "127.0.0.1:");
            let calls = help.split(['\n', '&', '|', '>', '(', ')']).map(str::trim);
            let calls: Vec<_> = calls.filter(|call| call.starts_with("shoal ")).collect();
            assert!(!calls.is_empty(), "{command} has no example");
            for call in calls {
                let refusal = parse(call.split_whitespace().map(OsString::from)).err();
                assert_eq!(refusal.map(|it| it.to_string()), None, "{call}");
            }
        }
    }
}
