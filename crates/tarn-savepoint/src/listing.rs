//! Which of a user's files a path means, for an import or a backfill.

use crate::place::Place;
use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

/// Each kind of table whose folder has files that are no part of it: the subfolder that marks it, and how a name in that ends.
const TABLES: [(&str, &str, &[&str]); 4] = [
    ("a Delta table", "_delta_log", &[""]),
    ("a Hudi table", ".hoodie", &[""]),
    ("an Iceberg table", "metadata", &[".metadata.json", ".metadata.json.gz", "-m0.avro", "version-hint.text"]),
    ("the output of a Spark stream", "_spark_metadata", &[""]),
];
const MARKS_LISTED_MAX: usize = 100;
/// A longer number in a name is a date or a time, and sorts as text.
const COUNTER_DIGITS: usize = 6;
const AS_A_SHELL: glob::MatchOptions =
    glob::MatchOptions { case_sensitive: true, require_literal_separator: true, require_literal_leading_dot: true };

/// What [`find_files`] has found.
pub struct Listing {
    /// In the order of their names, with `9` before `10`.
    pub files: Vec<FoundFile>,
    /// A sentence for each folder or Parquet file that was left out.
    pub passed_over: BTreeSet<String>,
}

/// One of a user's files.
pub struct FoundFile {
    /// What people call it.
    pub name: String,
    /// Where it is on this machine.
    pub path: PathBuf,
    /// The same by whatever links it was reached.
    pub address: String,
    /// Only its folder was named.
    pub is_in_folder: bool,
}

/// `url` is one file, a folder of them, or a pattern. Files in a bucket are downloaded to paths that start with `spare`.
pub fn find_files(url: &str, spare: &Path) -> Result<Listing> {
    tarn_state::check_address(url)?;
    let (mut listing, mut checked) = (Listing { files: Vec::new(), passed_over: BTreeSet::new() }, BTreeSet::new());
    for (name, path, is_in_folder) in matches_of(url, spare)? {
        let is_local = path.parent() != spare.parent();
        let address = if is_local { path.canonicalize()?.display().to_string() } else { name.clone() };
        let folders = address.rmatch_indices('/').map(|(end, _)| &address[..end]);
        for folder in folders.take_while(|it| !it.ends_with('/') && checked.insert(it.to_string())) {
            refuse_table(folder, is_local, url)?;
        }
        let is_unasked = |it: &&str| is_hidden(it) && !url.split('/').any(|own| own == *it);
        match name.rsplit('/').skip(usize::from(!is_in_folder)).filter(is_unasked).last() {
            Some("_temporary") => {
                bail!(
                    "{url} has a folder _temporary, so some of its files are unfinished or out of date; export it afresh"
                )
            }
            Some(hidden) => {
                let news = format!("in {url}, {hidden} is passed over, since its name starts with _");
                listing.passed_over.insert(news);
            }
            None => listing.files.push(FoundFile { name, path, address, is_in_folder }),
        }
    }
    if let Some(news) = listing.passed_over.first().filter(|_| listing.files.is_empty()) {
        bail!("{news}, and there is no other file; name that itself");
    }
    Ok(listing)
}

/// Spark and its kin keep their own notes under such names.
fn is_hidden(name: &str) -> bool {
    name.starts_with('_') && !name.contains('=')
}

/// Each file's name and path, and whether only its folder was named.
fn matches_of(url: &str, spare: &Path) -> Result<Vec<(String, PathBuf, bool)>> {
    let (folder, pattern) = match url.find(['*', '?']) {
        Some(at) => url[..at].rfind('/').map_or((".", url), |slash| (&url[..=slash], &url[slash + 1..])),
        None if let Some(path) = Place::new(url)?.localize("", spare.into())? => {
            return Ok(vec![(url.into(), path, false)]);
        }
        None => (url, ""),
    };
    let (place, pattern) =
        (Place::new(folder)?, glob::Pattern::new(pattern).with_context(|| format!("{url} is no pattern"))?);
    let (fits, mut names) = (|name: &str| pattern.matches_with(name, AS_A_SHELL), Vec::new());
    for name in place.list(usize::MAX)?.into_iter().chain(broken_links(folder)) {
        let splits = name.match_indices('/').map(|(at, _)| (&name[..at], &name[at + 1..]));
        if fits(&name) {
            names.push((name, false));
        } else if let Some((folder, rest)) =
            splits.chain(pattern.as_str().is_empty().then_some(("", &*name))).find(|it| fits(it.0))
            && !pattern.as_str().contains("**")
            && !rest.split('/').any(|part| part.starts_with('.'))
            && !rest.rsplit('/').take(1).any(|file| file.starts_with('_') && !file.ends_with(".parquet"))
        {
            // A folder that is called like a file, such as `march.parquet`, has that file's parts.
            ensure!(
                !url.ends_with('*') || name.split('/').any(is_hidden),
                "{url} fits the folder {folder}, whose files may or may not be meant; end the pattern in /**/* to read \
                 subfolders, or like *.csv to leave them out"
            );
            names.push((name, true));
        }
    }
    sort(&mut names);
    let localize = |(number, (name, is_in_folder)): (usize, &(String, bool))| {
        let path = place.localize(name, spare.with_extension(number.to_string()))?;
        let path =
            path.with_context(|| format!("{} is a link to nothing, or has just been removed", place.address(name)))?;
        Ok((place.address(name), path, *is_in_folder))
    };
    names.par_iter().enumerate().map(localize).collect()
}

/// Sorts names as bytes, but with `9` before `10` where they show a counter: parts that differ only in their numbers, and in
/// length. Names of one width, as in hexadecimal, were made to sort as they are.
fn sort(names: &mut [(String, bool)]) {
    let without_digits = |part: &str| part.replace(|it: char| it.is_ascii_digit(), "");
    let mut lengths = BTreeMap::<_, BTreeSet<usize>>::new();
    for (depth, part) in names.iter().flat_map(|(name, _)| name.split('/').enumerate()) {
        lengths.entry((depth, without_digits(part))).or_default().insert(part.len());
    }
    names.sort_by_cached_key(|(name, _)| {
        let mut padded = Vec::<u8>::new();
        for (depth, part) in name.split('/').enumerate() {
            let has_counter = lengths[&(depth, without_digits(part))].len() > 1;
            padded.push(b'/');
            for run in part.as_bytes().chunk_by(|one, next| one.is_ascii_digit() == next.is_ascii_digit()) {
                let width = if has_counter && run[0].is_ascii_digit() { COUNTER_DIGITS } else { 0 };
                padded.extend(std::iter::repeat_n(&b'0', width.saturating_sub(run.len())).chain(run));
            }
        }
        (padded, name.clone())
    });
}

/// A store's own listing leaves these out.
fn broken_links(folder: &str) -> impl Iterator<Item = String> {
    let folder = folder.strip_prefix("file://").unwrap_or(folder);
    let errors = walkdir::WalkDir::new(folder).follow_links(true).into_iter().filter_map(Result::err);
    errors.filter(|error| error.io_error().is_some()).filter_map(move |error| {
        Some(error.path().filter(|path| path.is_symlink())?.strip_prefix(folder).ok()?.to_str()?.to_owned())
    })
}

/// A folder above the files may be closed to the user, and is then no table of theirs.
fn refuse_table(folder: &str, is_local: bool, url: &str) -> Result<()> {
    // A partition is no table, and in a bucket each look is a request.
    if !is_local && folder.rsplit('/').take(1).any(|name| name.contains('=')) {
        return Ok(());
    }
    for (kind, mark, endings) in TABLES {
        let mark = format!("{folder}/{mark}");
        if is_local && !Path::new(&mark).is_dir() {
            continue;
        }
        let mut names = Place::new(&mark).and_then(|place| place.list(MARKS_LISTED_MAX)).unwrap_or_default();
        // On a disk a folder may be empty.
        names.extend(is_local.then(String::new));
        ensure!(
            !names.iter().any(|name| endings.iter().any(|ending| name.ends_with(ending))),
            "{url} has files of {kind}, as {mark} shows, and some of those may be unfinished or out of date; export its \
             rows to another folder"
        );
    }
    Ok(())
}
