//! Passwords in addresses. Addresses appear in logs and errors, so one that holds a password is refused before it is used.

use crate::error::{Error, Result};

pub(super) const ADDRESS: &str = "the address of an object store";

/// Whether an address, or any in a list with commas between, holds a password, a user or a query.
///
/// A password may hold any character, so the text is not split at a slash or a comma as a parser would split it.
/// Instead, each of a list's addresses is checked together with all that follows it.
pub fn holds_password(list: &str) -> bool {
    let mut starts = std::iter::once(0).chain(list.match_indices(',').map(|(comma, _)| comma + 1));
    starts.any(|start| begins_with_password(&list[start..]))
}

fn begins_with_password(address: &str) -> bool {
    let address = address.to_ascii_lowercase();
    let is_folder = address.starts_with(['/', '.']) || address.starts_with("file://");
    let is_url = address.contains("://");
    let rest = ["s3://", "gs://", "az://", "http://", "https://"]
        .iter()
        .find_map(|scheme| address.strip_prefix(scheme))
        .unwrap_or(&address);
    // A lone token may stand where a URL has its user. Further on, `@` is just a character of the path.
    let has_user =
        rest.rsplit_once('@').is_some_and(|(before, _)| before.contains(':') || is_url && !before.contains('/'));
    // In a pattern of files, `?` stands for any character.
    let has_query = is_url && rest.split('/').filter_map(|part| part.split_once('?')).any(|(_, it)| it.contains('='));
    let has_option = ["password=", "secret="].iter().any(|name| address.contains(name));
    !is_folder && (has_user || has_query || has_option)
}

/// Refuses a password in an object store's address, or in a variable that says where that store's server is.
pub fn check_address(urls: &str) -> Result<()> {
    if holds_password(urls) {
        return Err(Error::Password(ADDRESS.into()));
    }
    let stores = [("s3://", "AWS_"), ("http", "AWS_"), ("gs://", "GOOGLE_"), ("az://", "AZURE_")];
    let used = stores.iter().filter(|(scheme, _)| urls.split(',').any(|url| url.starts_with(scheme)));
    for (name, value) in std::env::vars_os() {
        let name = name.to_string_lossy();
        let is_address = ["ENDPOINT", "BASE_URL", "AUTHORITY_HOST"].iter().any(|kind| name.contains(kind));
        let is_used = used.clone().any(|(_, prefix)| name.starts_with(prefix));
        if is_address && is_used && holds_password(&value.to_string_lossy()) {
            return Err(Error::Password(name.into()));
        }
    }
    Ok(())
}
