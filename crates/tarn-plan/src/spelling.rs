//! When two names are those of one field. A job's readers and its gateways must agree on that.

/// Whether two names differ only in case, spaces and punctuation.
pub fn is_spelling_of(one: &str, other: &str) -> bool {
    // A reader asks this of each field that it ignores, and most differ at once.
    if let ([first, ..], [others, ..]) = (one.as_bytes(), other.as_bytes())
        && first.is_ascii_alphanumeric()
        && others.is_ascii_alphanumeric()
        && !first.eq_ignore_ascii_case(others)
    {
        return false;
    }
    let is_letter = |it: &char| !it.is_whitespace() && !matches!(it, '_' | '-');
    if one.is_ascii() && other.is_ascii() {
        let [one, other] =
            [one, other].map(|name| name.bytes().map(|it| char::from(it.to_ascii_uppercase())).filter(is_letter));
        return one.eq(other);
    }
    // Capitals have fewer forms: ß and ss are both SS.
    let [one, other] = [one, other].map(|name| name.chars().filter(is_letter).flat_map(char::to_uppercase));
    one.eq(other)
}

/// The first of `names` that is nearest to `name`: the same, or else so but for its case, or else a spelling of it.
pub fn nearest<'a>(name: &str, names: impl Iterator<Item = &'a str>) -> Option<&'a str> {
    names.filter(|it| is_spelling_of(it, name)).min_by_key(|it| (*it != name, !it.eq_ignore_ascii_case(name)))
}
