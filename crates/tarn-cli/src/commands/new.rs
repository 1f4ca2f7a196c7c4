//! `tarn new`. A project names nothing outside its own folder but a git URL, so it builds on any machine and in an image.

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

/// What the template is called in itself, so that it builds as it is.
const PLACEHOLDER: &str = "my-job";
const IGNORED: &str = "/target\n/tarn-data\n/certs\n/.venv\n**/__pycache__\n";
const TRY_IT: &str = "And in another terminal:\n\n  echo '{\"page\": \"home\"}' | tarn send visits\n  tarn tail counts";

#[derive(clap::Args)]
pub struct Options {
    /// The folder to make, whose name becomes the job's
    name: PathBuf,
    /// Write the job in Python, and not in Rust
    #[arg(long)]
    python: bool,
    /// The checkout of Tarn that is copied into the project; by default the one that this command was built from
    #[arg(long, value_name = "DIR", default_value = concat!(env!("CARGO_MANIFEST_DIR"), "/../.."))]
    #[arg(hide_default_value = true)]
    tarn: PathBuf,
    /// Depend on Tarn in this git repository, and copy nothing
    #[arg(long, value_name = "URL", conflicts_with_all = ["python", "tarn"], value_parser = git_url)]
    git: Option<String>,
    /// The commit or tag of that repository; by default its latest commit
    #[arg(long, requires = "git")]
    rev: Option<String>,
    /// The wheel of Tarn that is copied into a Python project; by default the one that this command was installed from
    #[arg(long, value_name = "FILE", requires = "python")]
    wheel: Option<PathBuf>,
}

fn git_url(text: &str) -> Result<String, &'static str> {
    let url = url::Url::parse(text).ok().filter(|url| url.has_authority());
    url.map(String::from).ok_or("write a whole URL, which starts with https://, ssh:// or file://")
}

pub fn run(options: Options) -> Result<()> {
    let name = options.name.file_name().and_then(|name| name.to_str()).unwrap_or_default();
    ensure!(
        name.starts_with(|first: char| first.is_ascii_alphabetic())
            && name.chars().all(|letter| letter.is_ascii_alphanumeric() || "-_".contains(letter))
            && name != "tarn",
        "{name:?} cannot name a job; start with a letter, use only letters, digits, - and _, and do not call it tarn"
    );
    let advice = if options.python { make_python(&options, name) } else { make_rust(&options, name) }?;
    Ok(writeln!(io::stdout(), "made {}. {advice}", options.name.display())?)
}

fn make_rust(Options { name: dir, tarn, git, rev, .. }: &Options, name: &str) -> Result<String> {
    ensure!(
        git.is_some() || tarn.join("crates/tarn").is_dir(),
        "{} is no checkout of Tarn; name one with --tarn, or its repository with --git",
        tarn.display()
    );
    let path = git.is_none().then(|| "vendor/tarn/crates/tarn".to_owned());
    let source = [("path", &path), ("git", git), ("rev", rev)];
    let source = Vec::from_iter(source.into_iter().filter_map(|(key, value)| Some((key, json!(value.as_ref()?)))));
    let dependency = Vec::from_iter(source.iter().map(|(key, value)| format!("{key} = {value}"))).join(", ");
    let install = "RUN cargo install --locked --root /out";
    let install = match &path {
        Some(library) => format!("COPY vendor vendor\n{install} --path {library}-cli --target-dir /tmp/tarn"),
        None => {
            source.iter().fold(format!("{install} tarn-cli"), |line, (key, value)| format!("{line} --{key} {value}"))
        }
    };
    let named = |template: &str| template.replace(PLACEHOLDER, name);
    let dockerfile = named(include_str!("../../template/Dockerfile.in"));
    let dockerfile =
        dockerfile.replace("RUST_VERSION", env!("CARGO_PKG_RUST_VERSION")).replace("INSTALL_TARN", &install);
    let files = [
        ("Cargo.toml", &*named(include_str!("../../template/Cargo.toml.in")).replace("TARN_SOURCE", &dependency)),
        // Cargo then starts from the versions that Tarn is tested with.
        ("Cargo.lock", include_str!("../../../../Cargo.lock")),
        ("src/main.rs", &named(include_str!("../../template/main.rs"))),
        ("Dockerfile", &dockerfile),
    ];
    make_folder(dir, &files)?;
    if git.is_none() {
        copy_source(tarn, &dir.join("vendor/tarn")).with_context(|| format!("cannot copy {}", tarn.display()))?;
    }
    Ok(format!(
        "To run it (the first build takes a few minutes):\n\n  cd {}\n  cargo build --release\n  \
         tarn run -- target/release/{name}\n\n{TRY_IT}",
        dir.display()
    ))
}

/// Copies what the library and the command are built from.
fn copy_source(checkout: &Path, copy: &Path) -> Result<()> {
    for part in ["crates", "console", "Cargo.lock", "LICENSE", "rustfmt.toml"] {
        let is_needed = |entry: &walkdir::DirEntry| entry.depth() != 2 || entry.file_name() != "tests";
        // They are listed first, since the project may be inside the checkout.
        for entry in Vec::from_iter(walkdir::WalkDir::new(checkout.join(part)).into_iter().filter_entry(is_needed)) {
            let path = entry?.into_path();
            if path.is_file() {
                write(&copy.join(path.strip_prefix(checkout)?), fs::read(&path)?)?;
            }
        }
    }
    let manifest = fs::read_to_string(checkout.join("Cargo.toml"))?;
    let members = manifest.lines().find(|line| line.starts_with("members = ")).context("it has no workspace")?;
    Ok(write(&copy.join("Cargo.toml"), manifest.replace(members, r#"members = ["crates/*"]"#))?)
}

fn make_python(Options { name: dir, tarn, wheel, .. }: &Options, name: &str) -> Result<String> {
    if let Some(wheel) = wheel {
        ensure!(is_wheel(wheel), "{} is no wheel of Tarn; `make wheel` leaves one in dist/", wheel.display());
    }
    let built = fs::read_dir(tarn.join("dist")).into_iter().flatten().flatten().map(|entry| entry.path());
    let wheel = wheel.clone().into_iter().chain(installed_wheel()).chain(built).find(|path| is_wheel(path));
    let files = [
        ("job.py", &*include_str!("../../template/python/job.py").replace(PLACEHOLDER, name)),
        ("test_job.py", &include_str!("../../template/python/test_job.py").replace(PLACEHOLDER, name)),
        ("Dockerfile", include_str!("../../template/python/Dockerfile")),
        (
            "requirements.txt",
            "# The job's other packages. Tarn is not on PyPI: `pip install vendor/*.whl` installs it.\n",
        ),
    ];
    make_folder(dir, &files)?;
    fs::create_dir(dir.join("vendor"))?;
    let note = match wheel {
        Some(wheel) => {
            fs::copy(&wheel, dir.join("vendor").join(wheel.file_name().expect("it is a file"))).map(|_| "")?
        }
        None => "\n\nTarn's wheel was not found. Copy it into vendor/ before you build the image, or move the project.",
    };
    Ok(format!(
        "To test it and run it:\n\n  cd {}\n  pip install pytest && pytest\n  tarn run -- python job.py\n\n{TRY_IT}{note}",
        dir.display()
    ))
}

fn is_wheel(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    path.is_file() && name.starts_with("tarn-") && name.ends_with(".whl")
}

/// The file that this command came from, as its installer has noted (PEP 610).
fn installed_wheel() -> Option<PathBuf> {
    const NOTE: &str = concat!("site-packages/tarn-", env!("CARGO_PKG_VERSION"), ".dist-info/direct_url.json");
    let mut pythons = fs::read_dir(std::env::current_exe().ok()?.parent()?.join("../lib")).ok()?.flatten();
    let note: Value =
        serde_json::from_slice(&pythons.find_map(|python| fs::read(python.path().join(NOTE)).ok())?).ok()?;
    url::Url::parse(note["url"].as_str()?).ok()?.to_file_path().ok()
}

fn make_folder(dir: &Path, files: &[(&str, &str)]) -> Result<()> {
    fs::create_dir(dir)
        .with_context(|| format!("cannot make {}; choose a folder that does not exist yet", dir.display()))?;
    let ignoring = [(".gitignore", IGNORED), (".dockerignore", &format!("/.git\n{IGNORED}"))];
    let mut files = files.iter().chain(&ignoring);
    files.try_for_each(|(file, text)| write(&dir.join(file), text).with_context(|| format!("cannot write {file}")))
}

fn write(path: &Path, content: impl AsRef<[u8]>) -> io::Result<()> {
    fs::create_dir_all(path.parent().expect("it is in the project"))?;
    fs::write(path, content)
}
