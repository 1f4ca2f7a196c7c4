//! Regular expressions. DuckDB's are RE2's, whose syntax is nearly that of the crate `regex`.

use super::texts;
use crate::refusal::{Refusal, Result, refuse};
use datafusion_expr::Expr;
use regex::Regex;
use regex_syntax::ast::{self, AssertionKind, Ast, ClassPerl, ClassPerlKind, ClassSetBinaryOp, ClassSetItem, Span};

/// What to put in place of the parts of a pattern that would have another meaning, in their order.
#[derive(Default)]
struct Edits(Vec<(Span, &'static str)>);

/// A pattern for `regex` that means what `written` does in DuckDB.
pub fn translated(written: &str) -> Result<String> {
    let tree = ast::parse::Parser::new().parse(written).map_err(Refusal::new)?;
    let mut pattern = written.to_owned();
    for (Span { start, end }, text) in ast::visit(&tree, Edits::default())?.into_iter().rev() {
        pattern.replace_range(start.offset..end.offset, text);
    }
    Regex::new(&pattern).map_err(Refusal::new)?;
    Ok(pattern)
}

impl Edits {
    fn note_class(&mut self, class: &ClassPerl) {
        if class.kind == ClassPerlKind::Space {
            self.0.push((class.span, if class.negated { r"[^\t\n\f\r\x20]" } else { r"[\t\n\f\r\x20]" }));
        }
    }
}

impl ast::Visitor for Edits {
    type Output = Vec<(Span, &'static str)>;
    type Err = Refusal;

    fn finish(self) -> Result<Self::Output> {
        Ok(self.0)
    }

    fn visit_pre(&mut self, part: &Ast) -> Result<()> {
        match part {
            Ast::ClassPerl(class) => self.note_class(class),
            Ast::Assertion(it) => match it.kind {
                AssertionKind::WordBoundaryStartAngle => self.0.push((it.span, r"\x3c")),
                AssertionKind::WordBoundaryEndAngle => self.0.push((it.span, r"\x3e")),
                AssertionKind::WordBoundaryStart
                | AssertionKind::WordBoundaryEnd
                | AssertionKind::WordBoundaryStartHalf
                | AssertionKind::WordBoundaryEndHalf => refuse!(r"braces after \b are not supported in a pattern"),
                _ => {}
            },
            _ => {}
        }
        Ok(())
    }

    fn visit_class_set_item_pre(&mut self, item: &ClassSetItem) -> Result<()> {
        match item {
            ClassSetItem::Perl(class) => self.note_class(class),
            ClassSetItem::Bracketed(_) => refuse!(r"[ within a pattern's brackets is not supported; write \["),
            _ => {}
        }
        Ok(())
    }

    fn visit_class_set_binary_op_pre(&mut self, _: &ClassSetBinaryOp) -> Result<()> {
        refuse!("&&, -- and ~~ within a pattern's brackets are not supported; put a backslash before each sign")
    }
}

/// The text of this group in the first match, which is empty if there is none. DataFusion's own gives a list, which leaves
/// out the groups that have not matched.
pub fn extracted(subject: Expr, pattern: &str, group: usize) -> Result<Expr> {
    let regex = Regex::new(pattern).map_err(Refusal::new)?;
    Ok(texts::apply(&format!("group {group} of {pattern}"), subject, move |texts| {
        let mut groups = regex.capture_locations();
        let mut find = |text| regex.captures_read(&mut groups, text).and_then(|_| groups.get(group));
        Ok(texts.iter().map(|text| text.map(|it| find(it).map_or("", |(start, end)| &it[start..end]))).collect())
    }))
}
