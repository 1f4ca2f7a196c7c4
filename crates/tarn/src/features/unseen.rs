//! Features whose functions Tarn cannot compare between versions, so that the job's author must.

use tarn_plan::program::Plan;

/// A feature that has a function, and no meaning.
#[derive(Clone)]
pub(crate) struct Unseen {
    pub stage: String,
    pub feature: String,
    /// See [`Features::unchanged_in`](super::Features::unchanged_in).
    pub unchanged_in: u32,
}

impl Unseen {
    /// Whether `version` may go on with the history that `former` has of it.
    pub fn check(&self, version: u32, former: &Plan) -> Result<(), String> {
        let Unseen { stage, feature, unchanged_in } = self;
        let has_history = former.shape(stage, &format!("feature {feature:?}")).is_some();
        if !has_history || version <= former.version || version == *unchanged_in {
            return Ok(());
        }
        Err(format!(
            "in stage \"{stage}\" feature {feature:?} has no meaning, so Tarn cannot tell whether its functions take from a \
             record what they took in version {}. If all the stage's do, say Features::unchanged_in({version}). Give \
             any that does not another name, under which it starts empty",
            former.version
        ))
    }
}
