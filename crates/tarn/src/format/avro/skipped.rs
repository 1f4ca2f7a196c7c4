//! Whether a field that serde skips has the value of its default.
//!
//! Serde never shows that value. But if the datum is read back, and the type skips the field again, it takes the two as one.

use super::resolution::resolve;
use super::writer::Assumed;
use super::{Reader, serializer};
use crate::encoding::in_format;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(super) fn confirm<T: Serialize + DeserializeOwned>(
    assumed: &[Assumed],
    mut datum: &[u8],
    reader: &Reader,
) -> Result<(), String> {
    if assumed.is_empty() {
        return Ok(());
    }
    let own = reader.borrow_owner().root();
    let value = reader.borrow_dependent().read_value(&mut datum).map_err(|error| error.to_string())?;
    let resolved = resolve(value, own, own)?;
    let doubted = match in_format(|| serde_path_to_error::deserialize::<_, T>(resolved)) {
        Ok(record) => {
            let again = serializer::write(&record, own, &mut Vec::new())?;
            let mut again = again.iter();
            assumed.iter().find(|it| !again.any(|other| other.field == it.field))
        }
        // A type need not read all that it writes. Its default then passes if that is empty, and not itself the obstacle.
        Err(error) => {
            let obstacle = error.path().iter().next_back().map(ToString::to_string);
            assumed.iter().find(|it| !it.is_empty || Some(&it.field) == obstacle.as_ref())
        }
    };
    doubted.map_or(Ok(()), |Assumed { field, .. }| {
        Err(format!(
            "serde does not give its field {field:?}, whose value may not be the schema's default; have the type always \
             write that field, without skip_serializing_if"
        ))
    })
}
