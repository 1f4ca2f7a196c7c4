//! Why a value in a user's file cannot become state.

use std::fmt::Display;

const NULL: &str = "it is null, but the state needs a value there";

/// A reason, and the path of the field that it concerns. It is boxed, since every cell's reader may give one.
#[derive(Debug)]
pub struct Misfit(Box<(Vec<String>, String)>);

impl Misfit {
    /// For a whole value.
    #[cold]
    pub fn new(reason: impl Display) -> Misfit {
        Misfit(Box::new((Vec::new(), reason.to_string())))
    }

    pub(crate) fn null() -> Misfit {
        Misfit::new(NULL)
    }

    pub(crate) fn is_null(&self) -> bool {
        self.0.1 == NULL
    }

    /// The same, as seen from whatever has the value as its `field`.
    #[cold]
    pub fn within(mut self, field: impl Display) -> Misfit {
        self.0.0.insert(0, field.to_string());
        self
    }

    /// Rows are counted from 0 here, and from 1 for people.
    pub fn in_file(self, file: &str, row: u64) -> anyhow::Error {
        let (path, reason) = *self.0;
        anyhow::anyhow!("{file}, row {}, field `{}`: {reason}", row + 1, path.join("."))
    }
}
