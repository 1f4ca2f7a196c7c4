//! What the words of `tarn upgrade -- ...` mean where they were typed.
//!
//! The launcher runs them in its own folder, on which the job's settings depend, and has other variables. Left as they are,
//! they could name the old code there.

use super::job::locate;
use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use std::env;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::{self, Path, PathBuf};

/// The variables by which programs and Python's modules are found. Others may be secrets, which an order must not hold.
const SEARCH_PATHS: [&str; 2] = ["PATH", "PYTHONPATH"];

/// Where a command was typed.
#[derive(Clone, Serialize, Deserialize)]
pub struct Shell {
    folder: OsString,
    /// Each of the [`SEARCH_PATHS`] that is set, with its folders made absolute.
    search_paths: Vec<(String, OsString)>,
}

impl Shell {
    pub fn of_this_process() -> Result<Shell> {
        let (folder, mut search_paths) = (env::current_dir()?, Vec::new());
        for (name, value) in SEARCH_PATHS.into_iter().filter_map(|name| Some((name, env::var_os(name)?))) {
            let folders = env::split_paths(&value).filter(|_| !value.is_empty()).map(|it| folder.join(it));
            search_paths.push((name.to_owned(), env::join_paths(folders)?));
        }
        Ok(Shell { folder: folder.into(), search_paths })
    }

    /// Names the program by its full path, which the launcher of any release understands.
    pub fn find_program(words: &mut [OsString]) -> Result<()> {
        if let Some(file) = words.first_mut().filter(|it| super::sql::is_sql(it.as_ref())) {
            *file = path::absolute(&file)?.into();
        }
        // A name that is not found here is for the launcher to find.
        if let Some(found) = words.first().map(|it| locate(it.as_ref())).filter(|it| *it != Path::new("")) {
            words[0] = path::absolute(found)?.into();
        }
        Ok(())
    }

    pub(super) fn search_paths(&self) -> Vec<(String, OsString)> {
        self.search_paths.clone()
    }

    /// Has an argument that was typed there name the same file in the job's folder, `home`. One that only may be a path
    /// cannot be changed, and so is refused.
    pub(super) fn translate(&self, argument: &OsStr, home: &Path) -> Result<OsString> {
        let bytes = argument.as_bytes();
        let flag_bytes = bytes.iter().position(|it| *it == b'=').filter(|_| bytes.starts_with(b"-"));
        let (flag, word) = bytes.split_at(flag_bytes.map_or(0, |at| at + 1));
        let (folder, path) = (Path::new(&self.folder), Path::new(OsStr::from_bytes(word)));
        let differs = |path: &Path| {
            folder.join(path).canonicalize().is_ok_and(|it| Some(it) != home.join(path).canonicalize().ok())
        };
        if (word.starts_with(b"./") || word.starts_with(b"../") || word.ends_with(b".py")) && differs(path) {
            return Ok(OsString::from_iter([OsStr::from_bytes(flag), path::absolute(folder.join(path))?.as_os_str()]));
        }
        // As `python -m` would read it.
        let module = PathBuf::from(path.to_string_lossy().replace('.', "/"));
        ensure!(
            word.is_empty() || ![path, &module, &module.with_extension("py")].into_iter().any(differs),
            "the job runs on, because {path:?} names a file in {}, but the job runs in {}, where it does not name the same. \
             Begin a path with ./ or /, or run `tarn upgrade` in the job's folder, with a module's folder in PYTHONPATH",
            folder.display(),
            home.display()
        );
        Ok(argument.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_is_made_absolute_and_a_word_that_may_be_one_is_refused() {
        let dir = tempfile::tempdir().unwrap();
        ["job.py", "model.onnx"].iter().for_each(|name| std::fs::write(dir.path().join(name), "").unwrap());
        let shell = Shell { folder: dir.path().into(), search_paths: Vec::new() };
        let translate = |word: &str| {
            Some(shell.translate(word.as_ref(), Path::new(".")).ok()?.to_str()?.replace(dir.path().to_str()?, "THERE"))
        };
        assert_eq!(translate("job.py").unwrap(), "THERE/job.py");
        assert_eq!(translate("--model=./model.onnx").unwrap(), "--model=THERE/model.onnx");
        assert_eq!(["model.onnx", "--model=model.onnx", "job"].map(translate), [None, None, None]);
        for word in ["", "--model", "--name=", "0.5", "other.py", "/etc"] {
            assert_eq!(translate(word).unwrap(), word);
        }
    }
}
