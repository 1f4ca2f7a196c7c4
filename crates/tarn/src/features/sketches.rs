//! The sketches of busy keys. Each has a row of its own, so that a record neither reads nor moves those of old buckets.
//!
//! Both are stored in forms that other languages' libraries share, and that therefore do not change.

use super::amount::Amount;
use super::number::ToNumber;
use super::schema::Aggregate;
use crate::api::context::StateContext;
use crate::collections::MapState;
use crate::step::fault::{Fault, Result};
use bytes::Bytes;
use datasketches::ddsketch::{DdSketch, DdSketchBuilder, MappingKind, StoreKind};
use datasketches::hll::{HllSketch, HllType, HllUnion};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::LazyLock;

pub(crate) const SKETCHES_NAME: &str = "tarn-sketches";
pub(super) const SKETCHES: MapState<u64, Encoded> = MapState::new(SKETCHES_NAME);

/// 2,048 registers, for a standard error of 2.3%.
const LOG_REGISTERS: u8 = 11;
const RELATIVE_ERROR: f64 = 0.01;
/// Magnitudes are brought within these, so that a sketch is bounded and one absurd value blurs no other.
const MAGNITUDE_MIN: f64 = 1e-9;
const MAGNITUDE_MAX: f64 = 1e20;
/// More than those magnitudes need.
const BINS_MAX: usize = 8192;

/// The linear mapping takes no logarithm of a value, whose last bit could differ on a standby's host.
static NO_QUANTILES: LazyLock<DdSketch> = LazyLock::new(|| {
    let store = StoreKind::CollapsingLowestDense { max_num_bins: BINS_MAX };
    DdSketchBuilder::new(RELATIVE_ERROR).mapping(MappingKind::Linear).store(store).build().expect("these are valid")
});

/// Where a sketch is, and a checksum of which values have gone into it. That of a union is the sum of its parts'.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct SketchRef {
    pub id: u64,
    pub contents: u64,
}

pub(super) fn contents_of(sketches: &[SketchRef]) -> u64 {
    sketches.iter().fold(0, |sum, sketch| sum.wrapping_add(sketch.contents))
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Encoded {
    /// In the form of Apache DataSketches.
    Hll(Bytes),
    /// In Datadog's binary form.
    DdSketch(Bytes),
}

/// One key's sketches, by id.
pub(super) trait SketchRows {
    fn read(&mut self, id: u64) -> Option<Encoded>;
    fn write(&mut self, id: u64, sketch: Encoded);
    fn delete(&mut self, id: u64);
}

impl<K> SketchRows for StateContext<'_, K> {
    fn read(&mut self, id: u64) -> Option<Encoded> {
        self.map(SKETCHES).get(&id)
    }

    fn write(&mut self, id: u64, sketch: Encoded) {
        self.map(SKETCHES).insert(&id, &sketch);
    }

    fn delete(&mut self, id: u64) {
        self.map(SKETCHES).remove(&id);
    }
}

/// A copy, for `tarn state`, which may not write.
impl SketchRows for BTreeMap<u64, Encoded> {
    fn read(&mut self, id: u64) -> Option<Encoded> {
        self.get(&id).cloned()
    }

    fn write(&mut self, id: u64, sketch: Encoded) {
        self.insert(id, sketch);
    }

    fn delete(&mut self, id: u64) {
        self.remove(&id);
    }
}

#[derive(Clone, Debug)]
pub(super) enum Sketch {
    Distinct(HllUnion),
    Quantile(Box<DdSketch>, f64),
}

impl Sketch {
    pub fn union_of(parts: &[SketchRef], aggregate: Aggregate, rows: &mut dyn SketchRows) -> Result<Sketch> {
        let mut union = match aggregate {
            Aggregate::Quantile(rank) => Sketch::Quantile(Box::new(NO_QUANTILES.clone()), rank),
            _ => Sketch::Distinct(HllUnion::new(LOG_REGISTERS).expect("this is valid")),
        };
        for part in parts {
            match (&mut union, rows.read(part.id)) {
                (Sketch::Distinct(union), Some(Encoded::Hll(bytes))) => {
                    union.update(&HllSketch::deserialize(&bytes).map_err(damaged)?);
                }
                (Sketch::Quantile(union, _), Some(Encoded::DdSketch(bytes))) => {
                    union.merge_datadog_binary(&bytes).map_err(damaged)?;
                }
                _ => return Err(damaged("it is missing")),
            }
        }
        Ok(union)
    }

    pub fn extend(&mut self, values: &[f64]) {
        let bounded = |it: &f64| if it.abs() < MAGNITUDE_MIN { 0.0 } else { it.clamp(-MAGNITUDE_MAX, MAGNITUDE_MAX) };
        match self {
            Sketch::Distinct(sketch) => values.iter().for_each(|hash| sketch.update_value((*hash as u64).to_le())),
            Sketch::Quantile(sketch, _) => values.iter().for_each(|value| sketch.update(bounded(value))),
        }
    }

    pub fn encode(&self) -> Result<Encoded> {
        Ok(match self {
            Sketch::Distinct(sketch) => Encoded::Hll(sketch.serialize(HllType::Hll8).into()),
            Sketch::Quantile(it, _) => Encoded::DdSketch(it.serialize_datadog_binary().map_err(damaged)?.into()),
        })
    }

    pub fn answer(&self) -> Option<Amount> {
        match self {
            // The composite estimate does not depend on the order in which the values came.
            Sketch::Distinct(sketch) => (sketch.composite_estimate().round() as u64).to_amount(),
            Sketch::Quantile(sketch, rank) => sketch.quantile(*rank).expect("the rank was checked").to_amount(),
        }
    }
}

#[cold]
fn damaged(why: impl Display) -> Fault {
    Fault::new(format!(
        "a key's sketch cannot be read ({why}). If the stage's values were imported, import its map-{SKETCHES_NAME} too"
    ))
}
