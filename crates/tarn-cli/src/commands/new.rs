//! `tarn new`.

use anyhow::{Context, Result, ensure};
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

const MANIFEST: &str = include_str!("../../template/Cargo.toml.in");
const MAIN: &str = include_str!("../../template/main.rs");
const PYTHON_FILES: [(&str, &str); 3] = [
    ("job.py", include_str!("../../template/python/job.py")),
    ("test_job.py", include_str!("../../template/python/test_job.py")),
    (".gitignore", "/tarn-data\n__pycache__\n"),
];
/// What the template is called in itself, so that it builds as it is.
const PLACEHOLDER: &str = "my-job";

#[derive(clap::Args)]
pub struct Options {
    /// The folder to make, whose name becomes the job's
    name: PathBuf,
    /// Write the job in Python, and not in Rust
    #[arg(long)]
    python: bool,
    /// The checkout of Tarn that the project depends on; by default the one that this command was built from
    #[arg(long, value_name = "DIR", default_value = concat!(env!("CARGO_MANIFEST_DIR"), "/../.."))]
    #[arg(hide_default_value = true)]
    tarn: PathBuf,
}

pub fn run(Options { name: dir, python, tarn }: Options) -> Result<()> {
    let name = dir.file_name().and_then(|name| name.to_str()).unwrap_or_default();
    ensure!(
        name.starts_with(|first: char| first.is_ascii_alphabetic())
            && name.chars().all(|letter| letter.is_ascii_alphanumeric() || "-_".contains(letter))
            && name != "tarn",
        "{name:?} cannot name a job; start with a letter, use only letters, digits, - and _, and do not call it tarn"
    );
    if python {
        return make_python(&dir, name);
    }
    let library = tarn.join("crates/tarn").canonicalize();
    let library =
        library.with_context(|| format!("{} is no checkout of Tarn; name one with --tarn", tarn.display()))?;
    let library = serde_json::to_string(&library).context("the path of Tarn's checkout is not text")?;

    let write = || {
        fs::create_dir(&dir)?;
        fs::create_dir(dir.join("src"))?;
        fs::write(dir.join("Cargo.toml"), MANIFEST.replace(PLACEHOLDER, name).replace("TARN_PATH", &library))?;
        fs::write(dir.join("src/main.rs"), MAIN.replace(PLACEHOLDER, name))?;
        fs::write(dir.join(".gitignore"), "/target\n/tarn-data\n")?;
        // Cargo then starts from the versions that Tarn is tested with.
        fs::copy(tarn.join("Cargo.lock"), dir.join("Cargo.lock"))
    };
    write().with_context(|| format!("cannot make {}; choose a folder that does not exist yet", dir.display()))?;
    Ok(writeln!(
        io::stdout(),
        "made {dir}. To run it (the first build takes a few minutes):\n\n  cd {dir}\n  \
         cargo build --release\n  tarn run -- target/release/{name}\n\nAnd in another terminal:\n\n  \
         echo '{{\"page\": \"home\"}}' | tarn send visits\n  tarn tail counts",
        dir = dir.display()
    )?)
}

fn make_python(dir: &Path, name: &str) -> Result<()> {
    let write = |(file, text): &(&str, &str)| fs::write(dir.join(file), text.replace(PLACEHOLDER, name));
    let made = fs::create_dir(dir).and_then(|()| PYTHON_FILES.iter().try_for_each(write));
    made.with_context(|| format!("cannot make {}; choose a folder that does not exist yet", dir.display()))?;
    Ok(writeln!(
        io::stdout(),
        "made {dir}. To test it and run it:\n\n  cd {dir}\n  pip install pytest && pytest\n  tarn run -- python job.py\n\n\
         And in another terminal:\n\n  echo '{{\"page\": \"home\"}}' | tarn send visits\n  tarn tail counts",
        dir = dir.display()
    )?)
}
