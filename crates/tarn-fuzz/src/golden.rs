//! Pinning the layout of types whose bytes another build of Tarn will read.
//!
//! Those bytes have no names in them, so a field that is added or moved changes their meaning without any error. A
//! layout has every field and variant, to any depth, and is kept as text in the crate's folder `golden`.

use serde::Deserialize;
use serde_reflection::{Samples, Tracer, TracerConfig};
use std::path::Path;

/// What a change to the pinned types needs.
pub enum Bytes {
    /// Those that outlive a process.
    Stored,
    /// Those that processes of one release send each other.
    Sent,
    /// Those of an earlier format, or that pass between releases.
    Frozen,
}

impl Bytes {
    fn remedy(&self) -> &'static str {
        match self {
            Bytes::Stored => {
                "Saved jobs have the old layout. Unless STORED_FORMAT has been raised since the last release, raise it. Add a \
                 step to tarn-runtime's `migration` if a stopped job has these bytes"
            }
            Bytes::Sent => "Unless LINK_VERSION has been raised since the last release, raise it",
            Bytes::Frozen => {
                "Other releases have the old layout, so keep it, if need be as a copy of the old types. \
                 Only a variant at the end of an enum may be added"
            }
        }
    }
}

/// Makes a test that fails when the layout of any of the types changes. An enum must be listed even if another type holds it.
///
/// With `; u64 = VALUE`, each `u64` is read as that, for a type that has more fields after some value.
#[macro_export]
macro_rules! golden {
    ($bytes:ident, $name:ident: $($type:ty),+ $(,)? $(; u64 = $word:expr)?) => {
        #[test]
        fn $name() {
            let mut layout = $crate::Layout::default()$(.reading_u64_as($word))?;
            $(layout.add::<$type>(stringify!($type));)+
            layout.assert_pinned($crate::Bytes::$bytes, env!("CARGO_MANIFEST_DIR"), stringify!($name));
        }
    };
}

/// See [`golden`].
pub struct Layout {
    tracer: Tracer,
    lines: Vec<String>,
}

impl Default for Layout {
    fn default() -> Layout {
        Layout { tracer: Tracer::new(TracerConfig::default()), lines: Vec::new() }
    }
}

impl Layout {
    /// Call it before any type is added.
    pub fn reading_u64_as(self, word: u64) -> Layout {
        Layout { tracer: Tracer::new(TracerConfig::default().default_u64_value(word)), ..self }
    }

    /// Adds a type, and all that it holds.
    pub fn add<T: Deserialize<'static>>(&mut self, name: &str) {
        let samples = Box::leak(Box::new(Samples::new()));
        let (format, _) = self.tracer.trace_type::<T>(samples).unwrap_or_else(|error| panic!("{name}: {error}"));
        self.lines.push(format!("{name} = {}\n", serde_json::to_string(&format).unwrap()));
    }

    /// Compares it with its file, or writes that if `TARN_PIN` is set.
    pub fn assert_pinned(mut self, bytes: Bytes, crate_folder: &str, name: &str) {
        let types = self.tracer.registry().unwrap_or_else(|error| panic!("{error}; list each of those enums too"));
        self.lines.extend(types.iter().map(|(name, it)| format!("{name}: {}\n", serde_json::to_string(it).unwrap())));
        let path =
            Path::new(crate_folder).join("golden").join(name.trim_start_matches("golden_")).with_extension("txt");
        if std::env::var_os("TARN_PIN").is_some() {
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(&path, self.lines.concat()).unwrap();
        }
        let pinned = std::fs::read_to_string(&path).unwrap_or_default();
        let new = String::from_iter(self.lines.iter().filter(|line| !pinned.contains(*line)).map(String::as_str));
        assert!(
            pinned == self.lines.concat(),
            "these types differ from {}:\n{new}\n{}. Then, or if only a name has changed, run `make pin`.",
            path.display(),
            bytes.remedy()
        );
    }
}
