//! The line numbers in a dead letter's traceback. An edit that only moves lines must not make a replay differ.

/// The width that a letter is padded to for each.
const DIGITS: usize = 5;

/// If `reason` has a traceback: the rest of it, and the padding that gives its letter the same size whatever they are.
pub(crate) fn without_line_numbers(reason: &str) -> Option<(String, usize)> {
    let mut parts = reason.contains("\nTraceback").then(|| reason.split(", line "))?;
    let (mut rest, mut padding) = (parts.next()?.to_owned(), 0);
    for part in parts {
        let after = part.trim_start_matches(|it: char| it.is_ascii_digit());
        padding += DIGITS.saturating_sub(part.len() - after.len());
        rest.push_str(after);
    }
    Some((rest, padding))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_may_move_however_far_but_not_change() {
        let compared = |number: u32, code: &str| {
            let reason = format!(
                "Error (job.py, line {number})\nTraceback:\n  File \"job.py\", line {number}, in f\n    {code}"
            );
            without_line_numbers(&reason).map(|(rest, padding)| (rest, reason.len() + padding)).unwrap()
        };
        assert_eq!(compared(9, "1 // 0"), compared(1000, "1 // 0"));
        assert_ne!(compared(9, "1 // 0"), compared(9, "2 // 0"));
        assert_eq!(without_line_numbers("it panicked, line 3"), None);
    }
}
