//! Which of a user's files a path means, for an import or a backfill.

use crate::marks;
use crate::place::Place;
use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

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
        let address = if is_in_bucket(url) { name.clone() } else { path.canonicalize()?.display().to_string() };
        // On a disk each file may be reached through links of its own.
        for folder in folders_above(&address).take_while(|it| !is_in_bucket(url) && checked.insert(it.to_string())) {
            marks::look_on_disk(folder, url)?;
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

fn is_in_bucket(url: &str) -> bool {
    url.split_once("://").is_some_and(|(scheme, _)| scheme != "file")
}

/// From the nearest on.
fn folders_above(address: &str) -> impl Iterator<Item = &str> {
    address.rmatch_indices('/').map(|(end, _)| &address[..end])
}

/// Spark and its kin keep their own notes under such names.
fn is_hidden(name: &str) -> bool {
    name.starts_with('_') && !name.contains('=')
}

/// Each file's name and path, and whether only its folder was named.
fn matches_of(url: &str, spare: &Path) -> Result<Vec<(String, PathBuf, bool)>> {
    let split = |at: usize| url[..at].rfind('/').map_or((".", url), |slash| (&url[..=slash], &url[slash + 1..]));
    let (folder, pattern) = url.find(['*', '?']).map_or((url, ""), split);
    // A bucket is looked at before any download, since credentials may not outlast those.
    if is_in_bucket(url) {
        let depth = Place::new(folder)?.depth();
        folders_above(folder.trim_end_matches('/')).take(depth).try_for_each(|it| marks::look_in_bucket(it, url))?;
    }
    if pattern.is_empty()
        && let Some(path) = Place::new(url)?.localize("", spare.into())?
    {
        return Ok(vec![(url.into(), path, false)]);
    }
    let (place, pattern) =
        (Place::new(folder)?, glob::Pattern::new(pattern).with_context(|| format!("{url} is no pattern"))?);
    let (fits, mut names) = (|name: &str| pattern.matches_with(name, AS_A_SHELL), Vec::new());
    let all = BTreeSet::from_iter(place.list(usize::MAX)?.into_iter().chain(broken_links(folder)));
    for name in all.iter().cloned() {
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
    let folders = BTreeSet::from_iter(names.iter().flat_map(|(name, _)| folders_above(name).chain([""])));
    folders.into_iter().try_for_each(|folder| marks::look_in_listing(&place, &all, folder, url))?;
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
