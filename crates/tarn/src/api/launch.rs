//! The `main` of a job's binary: `JOB-BINARY [job's arguments] worker|coordinator|describe [settings]`.

use crate::Error;
use crate::api::job::Job;
use clap::error::ErrorKind;
use clap::{Arg, ArgMatches, Args, FromArgMatches, Parser, Subcommand};
use std::ffi::OsString;
use std::process::ExitCode;
use std::sync::Arc;
use tarn_plan::program::Program;
use tarn_runtime::settings::Start;
use tarn_runtime::{Arguments, Command, Processes};

/// A Tarn job
#[derive(Parser)]
pub struct NoArguments;

/// Parses the command line, has `describe` make the job, and runs the process that was asked for.
///
/// `A` holds the job's own arguments, or is [`NoArguments`]. A process with another binary or other values than the
/// running job is refused, but for the arguments that [`Job::per_process_argument`] names.
///
/// ```no_run
/// use tarn::{Job, format::Raw};
///
/// /// Copies a stream.
/// #[derive(clap::Parser)]
/// struct Arguments {
///     #[arg(long)]
///     from: String,
/// }
///
/// fn main() -> std::process::ExitCode {
///     tarn::main(|arguments: Arguments| {
///         let job = Job::new("copy");
///         job.source::<Vec<u8>>("read", &arguments.from, Raw).sink("copy", Raw);
///         job
///     })
/// }
/// ```
pub fn main<A: Parser + Args>(describe: impl FnOnce(A) -> Job) -> ExitCode {
    try_main(|arguments| Ok(describe(arguments)))
}

/// Like [`main`], for a description that may fail, as reading a schema or a variable may. The error is printed.
pub fn try_main<A: Parser + Args>(describe: impl FnOnce(A) -> Result<Job, Error>) -> ExitCode {
    let (arguments, command, matches) = parse(std::env::args_os().collect()).unwrap_or_else(|error| error.exit());
    let job = match describe(arguments) {
        Ok(job) => job,
        Err(error) => return tarn_runtime::exit_code(Err(anyhow::Error::from_boxed(error))),
    };
    run(job, command, A::command(), matches)
}

fn run(job: Job, command: Command, own: clap::Command, matches: ArgMatches) -> ExitCode {
    let shared = job.shared_arguments(&own, &matches);
    job.follow(&command);
    match job.build() {
        Ok(program) => run_process(command, program, shared),
        Err(error) => tarn_runtime::exit_code(Err(error.into())),
    }
}

/// Makes this process what `command` says.
pub fn run_process(command: Command, program: Arc<dyn Program>, arguments: Arguments) -> ExitCode {
    let processes = Processes { worker: tarn_worker::run, coordinator: tarn_coordinator::run };
    tarn_runtime::run(command, program, arguments, processes)
}

impl Job {
    /// Lets the job's processes differ in the argument `flag`, such as `"--service"` for the address of the nearest
    /// replica. The argument must change no output and no state, except through the answers to lookups.
    pub fn per_process_argument(&self, flag: &str) {
        self.graph.borrow_mut().per_process_arguments.push(flag.into());
    }

    /// The arguments on which all the job's processes must agree, whether given by flag, by variable or by default.
    fn shared_arguments(&self, own: &clap::Command, matches: &ArgMatches) -> Arguments {
        let name_of = |it: &Arg| it.get_long().map_or_else(|| it.get_id().to_string(), |long| format!("--{long}"));
        let (graph, mut shared) = (&mut *self.graph.borrow_mut(), Arguments::default());
        for argument in own.get_arguments().filter(|it| !graph.per_process_arguments.contains(&name_of(it))) {
            shared.add(name_of(argument), matches.get_raw(argument.get_id().as_str()).into_iter().flatten());
        }
        for model in &graph.models {
            shared.add(format!("model {}", model.name), [model.own.to_string().as_ref()]);
        }
        for flag in graph.per_process_arguments.iter().filter(|it| own.get_arguments().all(|own| name_of(own) != **it))
        {
            graph
                .mistakes
                .push(format!("it has no argument \"{flag}\" to be per-process; write the flag with its dashes"));
        }
        shared
    }
}

fn parse<A: Parser + Args>(words: Vec<OsString>) -> Result<(A, Command, ArgMatches), clap::Error> {
    let (command, matches) =
        match_words(words, A::command(), A::augment_args).map_err(tarn_runtime::settings::without_passwords)?;
    Ok((A::from_arg_matches(&matches)?, command, matches))
}

/// `own` has the job's arguments, and `add_own` adds them to a subcommand.
fn match_words(
    mut words: Vec<OsString>,
    own: clap::Command,
    add_own: fn(clap::Command) -> clap::Command,
) -> Result<(Command, ArgMatches), clap::Error> {
    let binary = words.first().map_or("JOB-BINARY".into(), |binary| binary.to_string_lossy());
    let advice = format!("This is a Tarn job. To run it on this machine:\n\n  tarn run -- {binary} [job's arguments]");
    let is_own = |flag: &str| own.get_arguments().any(|argument| argument.get_long() == Some(flag));
    // A job's own `--zone` is likely to be a time zone, and its `--rollout` a share of the traffic. The other settings
    // came after jobs could have had them.
    let later = ["zone", "rollout", "lenders", "hand-back-after", "second-standby"];
    let yields = |flag: &&str| Start::YIELDING_FLAGS.contains(flag) || later.contains(flag);
    let give_way = |setting: Arg| match setting.get_long().filter(|it| yields(it) && is_own(it)) {
        Some(flag) => setting.clone().long(format!("tarn-{flag}")),
        None => setting,
    };
    let mut whole = Command::augment_subcommands(own.clone()).about(own.get_about().cloned().unwrap_or_default());
    whole = whole.long_about(None).after_help(&advice);

    let Some(position) = find_subcommand(&own, &words) else {
        // Help and mistyped arguments come first.
        whole.clone().mut_args(|argument| argument.required(false)).try_get_matches_from(&words)?;
        return Err(clap::Error::raw(ErrorKind::MissingSubcommand, format!("no command was given\n\n{advice}\n")));
    };
    // With the subcommand in front, it makes no difference on which side of it the job's arguments were.
    words[1..=position].rotate_right(1);
    let settings = whole.find_subcommand(&words[1]).expect("it was found by its name").clone().mut_args(give_way);
    if let Some(name) = own.get_arguments().find_map(|argument| clash(argument, &settings)) {
        let message = format!("the job's argument \"{name}\" is also one of Tarn's settings; rename it in the job\n");
        return Err(clap::Error::raw(ErrorKind::ArgumentConflict, message));
    }
    let about = settings.get_about().cloned().unwrap_or_default();
    let subcommand = add_own(settings.next_help_heading("The job's arguments")).about(about).long_about(None);
    let matches = clap::Command::new(own.get_name().to_owned()).subcommand(subcommand).try_get_matches_from(words)?;
    let (_, arguments) = matches.subcommand().expect("the subcommand is the first word");
    Ok((Command::from_arg_matches(&matches)?, arguments.clone()))
}

/// The first word that names a subcommand and is not the value of one of the job's options.
fn find_subcommand(own: &clap::Command, words: &[OsString]) -> Option<usize> {
    let wants_value = |word: &OsString| {
        own.get_arguments().filter(|option| option.get_action().takes_values()).any(|option| {
            option.get_long().is_some_and(|long| *word == *format!("--{long}"))
                || option.get_short().is_some_and(|short| *word == *format!("-{short}"))
        })
    };
    (1..words.len()).find(|&at| words[at].to_str().is_some_and(Command::has_subcommand) && !wants_value(&words[at - 1]))
}

fn clash<'a>(argument: &'a Arg, settings: &clap::Command) -> Option<&'a str> {
    let same_flag = |setting: &Arg| argument.get_long().is_some() && setting.get_long() == argument.get_long();
    let clashes = settings.get_arguments().any(|setting| setting.get_id() == argument.get_id() || same_flag(setting));
    clashes.then(|| argument.get_id().as_str())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, Parser)]
    struct Arguments {
        #[arg(long)]
        prefix: String,
    }

    fn parse_line<A: Parser + Args>(line: &str) -> Result<(A, Command), clap::Error> {
        parse(line.split(' ').map(OsString::from).collect()).map(|(arguments, command, _)| (arguments, command))
    }

    #[test]
    fn the_jobs_arguments_may_stand_on_either_side_of_the_subcommand() {
        for line in ["job --prefix worker describe --parallelism 2", "job describe --parallelism 2 --prefix worker"] {
            let (arguments, command) = parse_line::<Arguments>(line).unwrap();
            assert_eq!(arguments.prefix, "worker");
            assert!(matches!(command, Command::Describe(_)));
        }
    }

    #[test]
    fn without_a_subcommand_it_says_how_to_run_the_job() {
        for line in ["./job", "./job --prefix a", "./job --help"] {
            assert!(parse_line::<Arguments>(line).unwrap_err().to_string().contains("tarn run -- ./job"));
        }
    }

    #[test]
    fn a_job_may_have_arguments_named_like_those_of_savepoints() {
        #[derive(Debug, Parser)]
        struct Copying {
            #[arg(long)]
            from: String,
        }
        let (arguments, command) = parse_line::<Copying>("job --from a worker --tarn-from b").unwrap();
        assert_eq!((&*arguments.from, command.start().unwrap().from.as_deref()), ("a", Some("b")));
    }

    #[test]
    fn a_job_keeps_its_arguments_when_a_release_adds_such_settings() {
        #[derive(Debug, Parser)]
        struct Lending {
            #[arg(long)]
            lenders: String,
            #[arg(long)]
            hand_back_after: Option<String>,
            #[arg(long)]
            second_standby: bool,
        }
        let (arguments, _) = parse_line::<Lending>("job --lenders north worker --tarn-lenders 3").unwrap();
        assert_eq!(arguments.lenders, "north");
    }

    #[test]
    fn an_argument_that_is_also_a_setting_is_refused() {
        #[derive(Debug, Parser)]
        struct Clashing {
            #[arg(long)]
            dir: Option<String>,
        }
        assert!(parse_line::<Clashing>("job worker").unwrap_err().to_string().contains("\"dir\""));
    }
}
