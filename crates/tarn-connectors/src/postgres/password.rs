//! Passwords in files. A file is read at each login, so its password or token can be rotated while the job runs.

use super::url::take_field;
use crate::{Error, Result};
use std::path::{Path, PathBuf};
use tokio_postgres::Config;
use tokio_postgres::config::Host;

const DEFAULT_PORT: u16 = 5432;

#[derive(Clone)]
pub(super) enum PasswordFile {
    /// It has nothing but the password, as a mounted secret does.
    Whole(PathBuf),
    /// It has lines of `HOST:PORT:DATABASE:USER:PASSWORD`, as libpq's `.pgpass` does.
    Table(PathBuf),
}

impl PasswordFile {
    fn path(&self) -> &Path {
        let (PasswordFile::Whole(path) | PasswordFile::Table(path)) = self;
        path
    }

    pub async fn read(&self, config: &Config) -> Result<String> {
        let text = tokio::fs::read_to_string(self.path()).await.map_err(|error| self.unusable(&error.to_string()))?;
        match self {
            PasswordFile::Whole(_) => Ok(text.trim_end_matches(['\r', '\n']).to_owned()),
            PasswordFile::Table(_) => find(&text, config).ok_or_else(|| self.unusable("no line matches the login")),
        }
    }

    /// The server and the file never change at the same moment, so the job waits for them to agree.
    pub fn unusable(&self, why: &str) -> Error {
        let path = self.path().display();
        Error::Unavailable(format!("cannot log in to PostgreSQL with {path} ({why}); renew that file, with no restart"))
    }
}

/// The password of the first line that matches the login at any of its hosts.
fn find(table: &str, config: &Config) -> Option<String> {
    let (user, ports) = (config.get_user().unwrap_or_default(), config.get_ports());
    let password_in = |mut line: &str, (index, host): (usize, &Host)| {
        let host = if let Host::Tcp(name) = host { name } else { "localhost" };
        let port = ports.get(index).or(ports.first()).unwrap_or(&DEFAULT_PORT).to_string();
        let mut next_field = || {
            let field;
            (field, line) = take_field(line, |it| it == ':');
            field
        };
        let login = [host, &port, config.get_dbname().unwrap_or(user), user];
        login.iter().all(|part| ["*", part].contains(&next_field().as_str())).then(next_field)
    };
    table.lines().find_map(|line| config.get_hosts().iter().enumerate().find_map(|host| password_in(line, host)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_line_that_matches_has_the_password() {
        let table = "# db:5432:sales:me:old\ndb:5432:sales:you:yours\n*:5432:*:me:a\\:b\\\\c\n*:*:*:me:last";
        let found = |url: &str| find(table, &url.parse().unwrap());
        assert_eq!(found("postgres://me@db/sales").unwrap(), r"a:b\c");
        assert_eq!(found("postgres://me@db:6432/sales").unwrap(), "last");
        assert_eq!(found("host=other,db user=you dbname=sales").unwrap(), "yours");
        assert_eq!(found("postgres://you@db/stock"), None);
    }
}
