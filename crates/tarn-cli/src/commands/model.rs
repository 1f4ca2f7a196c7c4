//! `tarn model set`.

use super::admin::repeat_with_body;
use crate::client::{Failure, Target};
use anyhow::{Context, Result, ensure};
use axum::http::StatusCode;
use bytes::Bytes;
use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use tarn_plan::models::{Digest, FILE_BYTES_MAX, PART_BYTES, SetRequest};
use tarn_runtime::status::Answer;

/// Each new leader must be sent the file again.
const UPLOADS_MAX: usize = 5;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Replace a model's file while the job runs. To go back, set the old file again
    Set {
        /// The name that the job's code gives the model
        name: String,
        /// The new file, on this machine
        file: PathBuf,
        #[command(flatten)]
        target: Target,
    },
}

pub async fn run(Command::Set { name, file: path, target }: Command) -> Result<()> {
    let file = read(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let shown = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
    let request = SetRequest { name, sha256: Digest::of(&file[..])?, file: shown };
    let mut uploads = 1..UPLOADS_MAX;
    loop {
        match upload_and_set(&target, &request, &file).await {
            Err(error)
                if matches!(error.downcast_ref(), Some(Failure::Refused(StatusCode::PRECONDITION_FAILED, _)))
                    && uploads.next().is_some() => {}
            answer => return Ok(writeln!(io::stdout(), "{}", answer?.message)?),
        }
    }
}

fn read(path: &Path) -> Result<Bytes> {
    let (file, mut bytes) = (File::open(path)?, Vec::new());
    let too_large = || format!("a model may have {} MiB at most", FILE_BYTES_MAX >> 20);
    ensure!(
        !file.metadata()?.is_dir(),
        "it is a folder, and a model is one file; pack it, and have the loader unpack it"
    );
    ensure!(file.metadata()?.len() <= FILE_BYTES_MAX, too_large());
    ensure!(file.take(FILE_BYTES_MAX + 1).read_to_end(&mut bytes)? as u64 <= FILE_BYTES_MAX, too_large());
    Ok(bytes.into())
}

async fn upload_and_set(target: &Target, request: &SetRequest, file: &Bytes) -> Result<Answer> {
    for offset in (0..file.len().max(1)).step_by(PART_BYTES) {
        let (path, part) =
            (format!("/admin/models/upload/{}/{offset}", request.sha256), offset..file.len().min(offset + PART_BYTES));
        repeat_with_body(target, path, file.slice(part), || None).await?;
    }
    repeat_with_body(target, "/admin/models/set".into(), serde_json::to_vec(request)?.into(), || None).await
}
