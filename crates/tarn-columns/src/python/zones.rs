//! The offset of a Python time whose zone has a name.

use jiff::SignedDuration;
use jiff::tz::{AmbiguousOffset, TimeZone, TimeZoneDatabase};
use std::cell::RefCell;
use std::collections::BTreeMap;

/// Where `zoneinfo` looks, unless `PYTHONTZPATH` says otherwise.
const FOLDERS: &str = "/usr/share/zoneinfo:/usr/lib/zoneinfo:/usr/share/lib/zoneinfo:/etc/zoneinfo";

/// By which rules such a time is exported.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum NamedZones {
    /// As in stored format 23, where it did not fit.
    Unknown,
    /// As in stored format 24, by Tarn's own copy.
    Bundled,
    /// Before 1970, by the machine's. Copies of the database differ there: some give Copenhagen the history of Berlin.
    AsInPython,
}

/// Where clocks are changed, Python's `fold` chooses the offset from after the change.
pub(super) fn offset_us(zone: &str, reading_us: i64, is_folded: bool, zones: NamedZones) -> Option<i64> {
    let reading =
        jiff::civil::date(1970, 1, 1).at(0, 0, 0, 0).checked_add(SignedDuration::from_micros(reading_us)).ok()?;
    let bundled = TimeZoneDatabase::bundled().get(zone).ok().filter(|_| zones != NamedZones::Unknown)?;
    let own = (zones == NamedZones::AsInPython && reading_us < 0).then(|| of_machine(zone)).flatten();
    let offset = match own.unwrap_or(bundled).to_ambiguous_timestamp(reading).offset() {
        AmbiguousOffset::Unambiguous { offset } => offset,
        AmbiguousOffset::Gap { before, after } | AmbiguousOffset::Fold { before, after } => {
            if is_folded {
                after
            } else {
                before
            }
        }
    };
    Some(i64::from(offset.seconds()) * 1_000_000)
}

/// `zone` is known to be a zone's name, and so leads out of no folder.
fn of_machine(zone: &str) -> Option<TimeZone> {
    thread_local!(static READ: RefCell<BTreeMap<String, Option<TimeZone>>> = const { RefCell::new(BTreeMap::new()) });
    let read = || {
        let folders = std::env::var_os("PYTHONTZPATH").unwrap_or_else(|| FOLDERS.into());
        let file = std::env::split_paths(&folders).find_map(|folder| std::fs::read(folder.join(zone)).ok());
        TimeZone::tzif(zone, &file?).ok()
    };
    READ.with_borrow_mut(|all| all.entry(zone.to_owned()).or_insert_with(read).clone())
}
