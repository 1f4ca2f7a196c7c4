//! Settings as people gave them, still as text, so that a launcher can add to them and hand them on.

use super::Settings;
use anyhow::{Context, Result, anyhow, bail};
use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Args, Command, CommandFactory, FromArgMatches, Parser};
use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// The settings that were given by flag, variable or file. Flatten it into a command to accept them all.
#[derive(Clone, Default)]
pub struct Given {
    /// A file that has not been read yet.
    config: Option<PathBuf>,
    /// By name. The values of a repeated setting are joined by its delimiter.
    values: BTreeMap<String, OsString>,
}

impl Given {
    /// Fills in the defaults, and checks the result.
    pub fn resolve(&self) -> Result<Settings> {
        refuse_misspelt_variables()?;
        let given = self.clone().with_file()?;
        let mut settings = parse(&given.values)?;
        if !given.has("tick-interval") {
            // Each tick costs every worker a ledger write and a commit, and the stores serve them all. See `journal/tick-at-width.md`.
            let for_size = (Duration::from_micros(500) * settings.workers.min(50))
                .max(Duration::from_micros(80) * settings.workers.min(500));
            settings.tick_interval = settings.tick_interval.max(for_size.min(settings.silence / 8));
        }
        if !given.has("memory") {
            settings.memory_bytes = super::machine::lone_worker_memory_bytes();
        }
        settings.checked()
    }

    /// Adds what the `--config` file says about settings that no flag or variable gave.
    pub fn with_file(mut self) -> Result<Given> {
        if let Some(path) = self.config.take() {
            let file = read_file(&path).with_context(|| format!("in the settings file {}", path.display()))?;
            self.values = file.into_iter().chain(self.values).collect();
        }
        Ok(self)
    }

    /// Whether the setting called `name` was given.
    pub fn has(&self, name: &str) -> bool {
        self.values.contains_key(name)
    }

    /// Gives a setting, in place of any value that it had.
    pub fn set(&mut self, name: &str, value: impl Into<OsString>) {
        self.values.insert(name.into(), value.into());
    }

    /// Gives a setting, unless it was given already.
    pub fn set_default(&mut self, name: &str, value: impl Into<OsString>) {
        self.values.entry(name.into()).or_insert(value.into());
    }

    /// The variables that give another process the same settings.
    pub fn variables(&self) -> impl Iterator<Item = (String, &OsStr)> {
        self.values.iter().map(|(name, value)| (variable_of(name), value.as_os_str()))
    }
}

impl Args for Given {
    fn augment_args(command: Command) -> Command {
        let config = Arg::new("config").long("config").value_name("FILE").value_parser(super::path_parser());
        let config = config.help("A TOML file of settings; variables and flags win over it");
        command.args(std::iter::once(config).chain(settings()).map(|flag| {
            let variable = variable_of(name_of(&flag));
            flag.env(variable).hide_env(true).help_heading("Settings (also as TARN_* variables)")
        }))
    }

    fn augment_args_for_update(command: Command) -> Command {
        Given::augment_args(command)
    }
}

impl FromArgMatches for Given {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Given, clap::Error> {
        let mut given = Given::default();
        given.update_from_arg_matches(matches)?;
        Ok(given)
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        self.config = matches.get_one("config").cloned();
        for setting in settings() {
            let id = setting.get_id().as_str();
            if let Some(values) = matches.get_raw(id)
                && matches.value_source(id) != Some(ValueSource::DefaultValue)
            {
                self.set(name_of(&setting), values.collect::<Vec<_>>().join(OsStr::new(&delimiter_of(&setting))));
            }
        }
        Ok(())
    }
}

/// Names only, since a value may be a password.
impl std::fmt::Debug for Given {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_set().entries(self.values.keys()).finish()
    }
}

fn settings() -> Vec<Arg> {
    Settings::command().get_arguments().cloned().collect()
}

fn name_of(setting: &Arg) -> &str {
    setting.get_long().expect("every setting is a long flag")
}

fn delimiter_of(setting: &Arg) -> String {
    setting.get_value_delimiter().unwrap_or(',').to_string()
}

fn variable_of(name: &str) -> String {
    format!("TARN_{}", name.to_uppercase().replace('-', "_"))
}

fn parse(values: &BTreeMap<String, OsString>) -> Result<Settings> {
    let flags = values.iter().map(|(name, value)| [OsStr::new(&format!("--{name}")), value].join(OsStr::new("=")));
    Settings::try_parse_from(std::iter::once("tarn".into()).chain(flags)).map_err(|error| {
        // What follows the first paragraph is advice about a command line, and this was not one.
        let text = super::without_passwords(error).to_string();
        anyhow!("{}", text.split("\n\n").next().unwrap_or_default().trim_start_matches("error: "))
    })
}

fn read_file(path: &Path) -> Result<BTreeMap<String, OsString>> {
    let settings = settings();
    let mut values = BTreeMap::new();
    for (name, value) in parse_toml(&std::fs::read_to_string(path)?)? {
        let Some(setting) = settings.iter().find(|setting| name_of(setting) == name) else {
            let nearest = settings.iter().map(name_of).min_by_key(|known| strsim::osa_distance(known, &name));
            bail!("there is no setting called {name:?}; the nearest is {:?}", nearest.unwrap_or_default());
        };
        values.insert(name, text_of(&value, &delimiter_of(setting)).into());
    }
    parse(&values)?;
    Ok(values)
}

/// The parser's own error quotes the line, which may hold a password.
fn parse_toml(text: &str) -> Result<toml::Table> {
    text.parse().map_err(|error: toml::de::Error| {
        let before = text.bytes().take(error.span().map_or(0, |span| span.start));
        anyhow!("line {}: {}", before.filter(|byte| *byte == b'\n').count() + 1, error.message())
    })
}

/// A TOML value as it would be written after a flag. A table stands for a list of `KEY=VALUE`.
fn text_of(value: &toml::Value, delimiter: &str) -> String {
    let parts: Vec<String> = match value {
        toml::Value::String(text) => return text.clone(),
        toml::Value::Array(items) => items.iter().map(|item| text_of(item, delimiter)).collect(),
        toml::Value::Table(table) => table.iter().map(|(key, value)| pair_of(key, value, delimiter)).collect(),
        other => return other.to_string(),
    };
    parts.join(delimiter)
}

/// TOML reads the dotted key in `security.protocol = "SSL"` as nested tables, so this puts the dots back.
fn pair_of(key: &str, value: &toml::Value, delimiter: &str) -> String {
    let toml::Value::Table(table) = value else { return format!("{key}={}", text_of(value, ",")) };
    let pairs = table.iter().map(|(rest, value)| pair_of(&format!("{key}.{rest}"), value, delimiter));
    pairs.collect::<Vec<_>>().join(delimiter)
}

/// Only near misses are refused, because others use the prefix too: Kubernetes sets `TARN_PORT` for a service.
fn refuse_misspelt_variables() -> Result<()> {
    let known: Vec<String> = settings().iter().map(|setting| variable_of(name_of(setting))).collect();
    for (variable, _) in std::env::vars_os() {
        let Some(variable) = variable.to_str().filter(|variable| variable.starts_with("TARN_")) else { continue };
        let is_near = |known: &&String| (1..=1 + known.len() / 16).contains(&strsim::osa_distance(known, variable));
        if let Some(meant) = known.iter().find(is_near) {
            bail!("there is no setting called {variable}; did you mean {meant}?");
        }
    }
    Ok(())
}
