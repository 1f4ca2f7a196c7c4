//! Whose fault an error of the server's is, and whether it will pass.
//!
//! Only the errors that are listed here pass. Any other is a record's if the same statement works without that record,
//! and otherwise fails the job.

use crate::Error;
use tokio_postgres::error::{DbError, SqlState};

/// The connection, a standby that is read-only, an idle transaction, a conflict with another, the server's resources, a
/// lock, a timeout or shutdown, the server's disk, and an old snapshot.
const PASSING: &str = "08000 08001 08003 08004 08006 08007 08P01  25006  25P03 25P04  40000 40001 40003 40P01 \
    53000 53100 53200 53300 53400  55006 55P03  57014 57P01 57P02 57P03 57P04 57P05  58000 58030  72000";
/// Those of them by which a trigger can ask for another try: a lost connection, a read-only spell, a conflict, a full disk,
/// a lock, a timeout, and a server that is not ready. With any other it refuses its record.
const TRY_AGAIN: &str = "08006  25006  40001 40P01  53100  55P03  57014 57P03";
const RAISE: &str = "exec_stmt_raise";
/// A missing right, table, column, function, setting, schema, file or replica identity, a statement that is wrong in
/// itself, a sequence that has run out, and damage. A trigger or a default shows these only when it is given a row, but
/// would show them for every row.
const OF_THE_DATABASE: &str = "42501 42P01 42703 42883 42704 3F000 58P01 55000 \
    0A000 2F005 42702 42725 42803 42804 42809 42846 428C9 42P10 42P17  2200H  XX001 XX002";
/// The server's routines that judge a row under any code: PL/pgSQL's `RAISE`, and the check of a policy.
const VERDICTS: [&str; 2] = [RAISE, "ExecWithCheckOptions"];

fn is_among(codes: &str, error: &DbError) -> bool {
    codes.split_ascii_whitespace().any(|code| code == error.code().code())
}

/// Why a statement has failed.
pub(super) enum Failure {
    /// It would be refused again.
    Refused(Refusal),
    /// The server has ended it to break a deadlock.
    Deadlock(Error),
    Other(Error),
}

pub(super) struct Refusal {
    pub why: String,
    /// Whether it says that the database lacks something. That is a record's fault only if a value names the thing.
    pub blames_database: bool,
    /// Whether a foreign key has found no row.
    pub lacks_parent: bool,
    /// The table whose constraint has been broken.
    pub table: Option<String>,
}

impl Failure {
    pub fn of_record(why: String) -> Failure {
        Failure::Refused(Refusal { why, blames_database: false, lacks_parent: false, table: None })
    }
}

impl From<tokio_postgres::Error> for Failure {
    fn from(error: tokio_postgres::Error) -> Failure {
        let is_raised = |it: &DbError| it.routine() == Some(RAISE);
        match error.as_db_error().filter(|it| is_raised(it) || !is_among(PASSING, it)) {
            Some(it) if is_among(TRY_AGAIN, it) => Failure::Other(Error::Unavailable(format!(
                "a trigger asks for another try, by raising SQLSTATE {}: {}; to refuse its record, raise another code",
                it.code().code(),
                it.message()
            ))),
            Some(it) => Failure::Refused(Refusal {
                why: format!("PostgreSQL refuses: {}", it.message()),
                blames_database: is_among(OF_THE_DATABASE, it) && !VERDICTS.contains(&it.routine().unwrap_or_default()),
                lacks_parent: *it.code() == SqlState::FOREIGN_KEY_VIOLATION,
                table: it.table().map(str::to_owned),
            }),
            None if error.code() == Some(&SqlState::T_R_DEADLOCK_DETECTED) => Failure::Deadlock(unavailable(error)),
            None => Failure::Other(unavailable(error)),
        }
    }
}

pub(super) fn unavailable(error: tokio_postgres::Error) -> Error {
    Error::Unavailable(format!("PostgreSQL is unavailable: {:#}", anyhow::Error::from(error)))
}

impl From<Error> for Failure {
    fn from(error: Error) -> Failure {
        Failure::Other(error)
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Error {
        match failure {
            Failure::Refused(Refusal { why, .. }) => {
                Error::fatal(format!("{why}; put the table or --postgres right, and start again"))
            }
            Failure::Deadlock(error) | Failure::Other(error) => error,
        }
    }
}

impl From<tokio_postgres::Error> for Error {
    fn from(error: tokio_postgres::Error) -> Error {
        Failure::from(error).into()
    }
}
