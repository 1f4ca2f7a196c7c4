//! The calendar of a Parquet file. Spark 2, and Spark 3 in its legacy mode, count early days by the Julian calendar, and
//! early times by the offsets of Java's old zones. Read as Parquet says, those would be days or minutes off.

use anyhow::{Result, ensure};
use arrow_array::cast::AsArray;
use arrow_array::types::{Date32Type, TimestampMicrosecondType, TimestampMillisecondType, TimestampNanosecondType};
use arrow_array::{Array, RecordBatch};
use arrow_schema::{DataType, TimeUnit};
use parquet::file::metadata::FileMetaData;

/// 1582-10-15, in days since 1970.
const GREGORIAN_FROM: i32 = -141_427;
/// The start of 1900, in seconds since 1970.
const ZONES_AGREE_FROM_S: i64 = -2_208_988_800;

/// Which of a file's types its footer marks as having the old calendar.
#[derive(Clone, Copy, Default)]
pub struct Calendar {
    is_old: bool,
    is_old_in_int96: bool,
}

impl Calendar {
    /// What to call a value that is [in doubt](Self::doubts).
    pub const DOUBT: &str = "a date before 1582-10-15 or a time before 1900 in Spark's old calendar (write the file \
                             again with Spark 3.1 or later, and its rebase modes set to CORRECTED)";

    /// The calendar of the file that has this footer.
    pub fn of(footer: &FileMetaData) -> Calendar {
        let note = |name| {
            footer.key_value_metadata()?.iter().find(|it| it.key.strip_prefix("org.apache.spark.") == Some(name))
        };
        let version = note("version").and_then(|note| {
            let mut numbers = note.value.as_ref()?.split('.').map(str::parse::<u32>);
            Some((numbers.next()?.ok()?, numbers.next()?.ok()?))
        });
        // Spark has noted its version only since 2.4, and its own schema always.
        let version = version.or(note("sql.parquet.row.metadata").map(|_| (0, 0)));
        let is_before = |first| version.is_some_and(|it| it < first);
        Calendar {
            is_old: note("legacyDateTime").is_some() || is_before((3, 0)),
            is_old_in_int96: note("legacyINT96").is_some() || is_before((3, 1)),
        }
    }

    /// Whether a column of this physical type has the old calendar.
    pub fn is_old(self, is_int96: bool) -> bool {
        if is_int96 { self.is_old_in_int96 } else { self.is_old }
    }

    /// Whether this value of a column that has the old calendar may stand for another day or time than it counts.
    pub fn doubts(array: &dyn Array, index: usize) -> bool {
        let is_early = |count: i64, in_a_second: i64| count < ZONES_AGREE_FROM_S * in_a_second;
        match array.data_type() {
            _ if array.is_null(index) => false,
            DataType::Date32 => array.as_primitive::<Date32Type>().value(index) < GREGORIAN_FROM,
            DataType::Timestamp(TimeUnit::Millisecond, _) => {
                is_early(array.as_primitive::<TimestampMillisecondType>().value(index), 1000)
            }
            DataType::Timestamp(TimeUnit::Microsecond, _) => {
                is_early(array.as_primitive::<TimestampMicrosecondType>().value(index), 1_000_000)
            }
            DataType::Timestamp(TimeUnit::Nanosecond, _) => {
                is_early(array.as_primitive::<TimestampNanosecondType>().value(index), 1_000_000_000)
            }
            _ => false,
        }
    }

    /// Refuses a batch that has a value in doubt.
    pub(crate) fn check(self, batch: &RecordBatch) -> Result<()> {
        for (field, column) in batch.schema_ref().fields().iter().zip(batch.columns()) {
            ensure!(!self.doubts_any(column), "its column {} has {}", field.name(), Calendar::DOUBT);
        }
        Ok(())
    }

    fn doubts_any(self, array: &dyn Array) -> bool {
        match array.data_type() {
            DataType::Struct(_) => array.as_struct().columns().iter().any(|it| self.doubts_any(it)),
            DataType::List(_) => self.doubts_any(array.as_list::<i32>().values()),
            DataType::Map(..) => self.doubts_any(array.as_map().entries()),
            // Only as INT96 does Spark write nanoseconds.
            kind => {
                self.is_old(matches!(kind, DataType::Timestamp(TimeUnit::Nanosecond, _)))
                    && (0..array.len()).any(|index| Calendar::doubts(array, index))
            }
        }
    }
}
