//! Finds the fields of a JSON object in one pass. It takes plain text and integers itself, and leaves any other value to
//! `serde_json`. That library's own way looks at each value twice, and took half of a filter's time; see journal/sql.md.

use serde_json::value::RawValue;
use std::borrow::Cow;

/// No more digits than this can overflow.
const DIGITS_MAX: usize = 18;

/// One value of an object.
#[derive(Clone, Copy)]
pub struct Token<'a> {
    /// As it is written.
    pub json: &'a str,
    pub form: Form,
}

#[derive(Clone, Copy)]
pub enum Form {
    /// A string with no escapes.
    PlainText,
    Integer(i64),
    Null,
    Other,
}

/// What is left of a document. Its methods give `None` for one that is not valid.
pub struct Scanner<'a>(&'a str);

/// Where the first quote, backslash or control character is, which a string cannot have as it is.
#[inline]
pub fn first_special(text: &[u8]) -> Option<usize> {
    const ONES: u64 = u64::MAX / 0xff;
    // Each byte below `limit` gets its high bit. A borrow can only mark others after the first.
    let below = |word: u64, limit: u8| word.wrapping_sub(ONES * u64::from(limit)) & !word & (ONES << 7);
    let (words, rest) = text.as_chunks::<8>();
    for (index, word) in words.iter().enumerate() {
        let word = u64::from_le_bytes(*word);
        let marks = below(word, 0x20) | below(word ^ (ONES * 0x22), 1) | below(word ^ (ONES * 0x5c), 1);
        if marks != 0 {
            return Some(8 * index + marks.trailing_zeros() as usize / 8);
        }
    }
    rest.iter().position(|byte| matches!(byte, ..0x20 | b'"' | b'\\')).map(|place| 8 * words.len() + place)
}

impl<'a> Token<'a> {
    /// A string's text, or any other value's JSON.
    #[inline]
    pub fn text(self) -> serde_json::Result<Cow<'a, str>> {
        match self.form {
            Form::PlainText => Ok(self.json[1..self.json.len() - 1].into()),
            Form::Other if self.json.starts_with('"') => serde_json::from_str(self.json).map(Cow::Owned),
            _ => Ok(self.json.into()),
        }
    }
}

impl<'a> Scanner<'a> {
    /// Has `field` take each of the object's names and its value.
    #[inline]
    pub fn object(json: &'a str, mut field: impl FnMut(&mut Scanner<'a>) -> Option<()>) -> Option<()> {
        let mut scanner = Scanner(json);
        scanner.mark(b'{')?;
        if scanner.mark(b'}').is_none() {
            loop {
                scanner.skip_space();
                field(&mut scanner)?;
                if scanner.mark(b',').is_none() {
                    break scanner.mark(b'}')?;
                }
            }
        }
        scanner.skip_space();
        scanner.0.is_empty().then_some(())
    }

    /// Takes a name and its colon, if they are written just so.
    #[inline]
    pub fn takes(&mut self, written: &str) -> bool {
        self.0.strip_prefix(written).map(|rest| self.0 = rest).is_some()
    }

    /// Takes any name, and its colon.
    pub fn name(&mut self) -> Option<Cow<'a, str>> {
        let name = self.value().filter(|it| it.json.starts_with('"'))?;
        self.mark(b':').and(name.text().ok())
    }

    #[inline]
    pub fn value(&mut self) -> Option<Token<'a>> {
        self.skip_space();
        let (length, form) = match self.0.as_bytes() {
            [b'"', rest @ ..] if let Some(end) = first_special(rest).filter(|end| rest[*end] == b'"') => {
                (end + 2, Form::PlainText)
            }
            all @ [b'-' | b'0'..=b'9', ..] if let Some((length, number)) = integer(all) => {
                (length, Form::Integer(number))
            }
            [b'n', b'u', b'l', b'l', ..] => (4, Form::Null),
            _ => (self.length_of_other()?, Form::Other),
        };
        let json;
        (json, self.0) = self.0.split_at(length);
        Some(Token { json, form })
    }

    fn length_of_other(&self) -> Option<usize> {
        Some(serde_json::Deserializer::from_str(self.0).into_iter::<&RawValue>().next()?.ok()?.get().len())
    }

    #[inline]
    fn mark(&mut self, mark: u8) -> Option<()> {
        self.skip_space();
        (self.0.as_bytes().first() == Some(&mark)).then(|| self.0 = &self.0[1..])
    }

    #[inline]
    fn skip_space(&mut self) {
        while let [b' ' | b'\t' | b'\n' | b'\r', ..] = self.0.as_bytes() {
            self.0 = &self.0[1..];
        }
    }
}

/// The length and the value of the number that `json` starts with, if that is an integer and not too long.
#[inline]
fn integer(json: &[u8]) -> Option<(usize, i64)> {
    let start = usize::from(json[0] == b'-');
    let (mut end, mut number) = (start, 0i64);
    while let Some(digit @ b'0'..=b'9') = json.get(end) {
        (end, number) = (end + 1, number.wrapping_mul(10).wrapping_add((digit - b'0').into()));
    }
    let is_valid = end == start + 1 || (start + 2..=start + DIGITS_MAX).contains(&end) && json[start] != b'0';
    (is_valid && !matches!(json.get(end), Some(b'.' | b'e' | b'E')))
        .then(|| (end, if start == 1 { -number } else { number }))
}
